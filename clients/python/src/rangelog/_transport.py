"""HTTP requests to the brokers, with failover between them."""

import logging
import random
import re
import ssl
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from os import PathLike
from typing import Any, TypeVar
from urllib.parse import quote, urlencode

import httpcore
import httpx

from rangelog._pools import ConnectionPools
from rangelog._process import ProcessLocal
from rangelog._responses import CLUSTER_ID_HEADER, MESSAGE_PACK_TYPE, decode_response
from rangelog._returns import ReturnSchedule
from rangelog._trust import TrustStore
from rangelog.errors import AccessError, RangelogError, UnavailableError

T = TypeVar("T")

LOGGER = logging.getLogger("rangelog")

# A paused broker never answers. The timeout doubles with each slow attempt, because an outage of
# some keys can delay a valid response for a minute.
FIRST_RESPONSE_TIMEOUT = 5.0
_MAX_RESPONSE_TIMEOUT = 80.0
_MAX_BACKOFF = 1.0
# After a slow attempt, a broker must first answer a probe, so that a lost rack does not use up the
# deadline with long timeouts. A slow network needs longer probes, so their timeout doubles too.
_FIRST_PROBE_TIMEOUT = 2.0
_MAX_PROBE_COUNT_PER_TIMEOUT = 8
_MAX_URL_LENGTH = 60_000
# An older httpcore ignores the extension, and would send the request without its parameters.
_SUPPORTS_TARGET = (
    httpcore.Request("GET", "http://localhost/", extensions={"target": b"/a"}).url.target == b"/a"
)
# One broker's refusal with such a code is not the cluster's answer.
BROKER_REFUSAL_CODES = {"TLS_FAILED", "UNAUTHENTICATED", "WRONG_CLUSTER"}
_CONCLUSIVE_ACCESS_REFUSAL_COUNT = 3


def format_duration(seconds: float) -> str:
    return f"{round(seconds * 1000)}ms"


def format_path(*segments: str) -> str:
    """Escapes dots too, because a segment ".." would otherwise remove the previous one."""
    return "".join("/" + quote(segment, safe="").replace(".", "%2E") for segment in segments)


def _is_untrusted_certificate(error: BaseException | None) -> bool:
    while error is not None and not isinstance(error, ssl.SSLCertVerificationError):
        error = error.__cause__ or error.__context__
    return error is not None


class Transport:
    """The connections of one client, to the configured cluster or the first that answers.

    Thread-safe. After a fork, the child opens connections of its own.
    """

    def __init__(
        self,
        urls: Sequence[str],
        token: str | None,
        ca_file: str | PathLike[str] | None,
        retry_timeout: float,
        compression: bool,
        cluster_id: str | None,
    ) -> None:
        token = token.strip() if token else None
        schemes = ("https://",) if token else ("https://", "http://")
        if not urls or not all(url.startswith(schemes) for url in urls):
            raise ValueError(
                f"urls must start with https://, or without a token with http://, but are {urls}"
            )
        if token and not all("!" <= character <= "~" for character in token):
            raise ValueError("token must have only printable ASCII characters, and no whitespace")
        if cluster_id is not None and not re.fullmatch("[0-9a-fA-F]{16}", cluster_id):
            raise ValueError(f"cluster_id must be 16 hexadecimal digits, but is {cluster_id!r}")
        self.retry_timeout = retry_timeout
        # The first entry counts. An append needs no lock, which a signal handler could interrupt.
        self._cluster_ids = [cluster_id.lower()] if cluster_id else []
        self._urls = [url.rstrip("/") for url in random.sample(urls, len(urls))]
        self._url_index = 0
        self._return_schedule = ReturnSchedule()
        trust_store = TrustStore(ca_file)

        def create_pool(tls_context: ssl.SSLContext) -> httpx.Client:
            return httpx.Client(
                headers={
                    "Accept": f"{MESSAGE_PACK_TYPE}, application/json",
                    "Accept-Encoding": "gzip" if compression else "identity",
                    # Asks for interim responses while a quota delays a request.
                    "Prefer": "processing",
                    **({"Authorization": f"Bearer {token}"} if token else {}),
                },
                verify=tls_context,
                # A heartbeat must never wait for the connection of a long poll.
                limits=httpx.Limits(max_connections=None, max_keepalive_connections=None),
                trust_env=False,
            )

        self._pools = ProcessLocal(lambda: ConnectionPools(create_pool, trust_store.get_context))

    def send_request(
        self,
        method: str,
        url: str,
        timeout: float,
        *,
        query: Mapping[str, Any] | None = None,
        body: Mapping[str, Any] | bytes | None = None,
    ) -> Any:
        """Returns the decoded response. Omits the entries of `query` and `body` that are None."""
        query = {"clusterId": self._get_cluster_id(), **(query or {})}
        response = self._fetch_response(
            method,
            url,
            **_encode_query(url, _omit_none(query)),
            content=body if isinstance(body, bytes) else None,
            json=_omit_none(body) if isinstance(body, Mapping) else None,
            timeout=timeout,
        )
        self._bind_cluster(url, response.headers.get(CLUSTER_ID_HEADER))
        return decode_response(response, f"{method} {url}")

    def run_with_failover(
        self,
        attempt: Callable[[str, float], T],
        deadline: float | None = None,
        read_clock: Callable[[], float] = time.monotonic,
    ) -> T:
        """Calls `attempt(api_url, timeout)` with each broker in turn while it is unavailable or
        refuses the client, until `read_clock()` reaches `deadline`. Raises a refusal once it
        counts as the cluster's answer."""
        deadline = deadline or read_clock() + self.retry_timeout
        timeout, backoff = FIRST_RESPONSE_TIMEOUT, 0.02
        errors_by_index: dict[int, RangelogError] = {}
        failed_probe_count = 0
        if self._return_schedule.is_probe_due(self._url_index != 0, time.monotonic()):
            self._start_return()
        while True:
            url_index = self._url_index
            start_time = None
            try:
                if timeout > FIRST_RESPONSE_TIMEOUT:
                    self._probe_broker(url_index, failed_probe_count, timeout)
                start_time = time.monotonic()
                remaining_timeout = max(FIRST_RESPONSE_TIMEOUT, deadline - read_clock())
                return attempt(self._urls[url_index] + "/v1", min(timeout, remaining_timeout))
            except RangelogError as error:
                if not (error.code in BROKER_REFUSAL_CODES or isinstance(error, UnavailableError)):
                    raise
                errors_by_index[url_index] = error
                self._url_index = (url_index + 1) % len(self._urls)
                is_expired = read_clock() + backoff >= deadline
                refusal = self._find_conclusive_refusal(list(errors_by_index.values()), is_expired)
                if refusal is not None:
                    error_type = AccessError if isinstance(refusal, AccessError) else RangelogError
                    raise error_type(refusal.code, refusal.message, refusal.fields) from refusal
                if is_expired:
                    raise UnavailableError(error.code, error.message, error.fields) from error
                LOGGER.info("Retrying after %s", error)
            if start_time is None:
                failed_probe_count += 1
            elif time.monotonic() - start_time >= _FIRST_PROBE_TIMEOUT:
                timeout = min(2 * timeout, _MAX_RESPONSE_TIMEOUT)
            time.sleep(random.uniform(backoff / 2, backoff))
            backoff = min(2 * backoff, _MAX_BACKOFF)

    def send_to_any_broker(
        self,
        method: str,
        path: str,
        *,
        query: Mapping[str, Any] | None = None,
        body: Mapping[str, Any] | None = None,
        poll_timeout: float = 0,
    ) -> Any:
        """The request must be safe to repeat."""

        def send_once(api_url: str, timeout: float) -> Any:
            url = api_url + path
            return self.send_request(method, url, timeout + poll_timeout, query=query, body=body)

        return self.run_with_failover(send_once)

    def close(self) -> None:
        self._pools.get_value().close()

    def _start_return(self) -> None:
        """Returns to the first URL if its broker is ready. No request waits for that."""

        def probe_first_broker() -> None:
            with suppress(RangelogError):
                url = f"{self._urls[0]}/readyz"
                if self._fetch_response("GET", url, timeout=_FIRST_PROBE_TIMEOUT).is_success:
                    self._url_index = 0
                    self._return_schedule.record_return(time.monotonic())

        # No thread can start during the interpreter's shutdown.
        with suppress(RuntimeError):
            threading.Thread(target=probe_first_broker, name="rangelog-return", daemon=True).start()

    def _probe_broker(self, url_index: int, failed_probe_count: int, max_timeout: float) -> None:
        """Raises an error unless the broker sends any response."""
        exponent = failed_probe_count // min(len(self._urls), _MAX_PROBE_COUNT_PER_TIMEOUT)
        timeout = min(_FIRST_PROBE_TIMEOUT * 2 ** min(exponent, 6), max_timeout)
        self._fetch_response("GET", f"{self._urls[url_index]}/healthz", timeout=timeout)

    def _fetch_response(self, method: str, url: str, **arguments: Any) -> httpx.Response:
        pools = self._pools.get_value()
        try:
            with pools.borrow_pool() as pool:
                if not pools.is_closed:
                    return pool.request(method, url, **arguments)
        except httpx.RequestError as error:
            if _is_untrusted_certificate(error):
                raise AccessError("TLS_FAILED", f"{method} {url}: {error}") from error
            raise UnavailableError("NO_RESPONSE", f"{method} {url}: {error!r}") from error
        except RuntimeError:
            # httpx raises it if another thread has just closed the pool.
            if not pools.is_closed:
                raise
        raise RangelogError("CLOSED", "the client is closed")

    def _find_conclusive_refusal(
        self, errors: list[RangelogError], is_expired: bool
    ) -> RangelogError | None:
        """`errors` has the latest error of each URL that was tried.

        All URLs or three access refusals are conclusive. If no other URL responds, so are the
        access refusals of a majority, and a single one once the deadline `is_expired`.
        """
        refusals = [error for error in errors if error.code in BROKER_REFUSAL_CODES]
        access_refusals = [error for error in refusals if isinstance(error, AccessError)]
        silent_count = sum(error.code == "NO_RESPONSE" for error in errors)
        required_count = _CONCLUSIVE_ACCESS_REFUSAL_COUNT
        if len(refusals) + silent_count == len(self._urls):
            required_count = 1 if is_expired else min(required_count, len(self._urls) // 2 + 1)
        if len(refusals) == len(self._urls) or len(access_refusals) >= required_count:
            return (access_refusals or refusals)[-1]
        return None

    def _bind_cluster(self, url: str, cluster_id: str | None) -> None:
        """Only a request that began before the first response can reach another cluster."""
        if cluster_id and not self._cluster_ids:
            self._cluster_ids.append(cluster_id)
        if cluster_id not in (None, self._get_cluster_id()):
            raise UnavailableError(
                "WRONG_CLUSTER", f"{url} does not belong to cluster {self._get_cluster_id()}"
            )

    def _get_cluster_id(self) -> str | None:
        return self._cluster_ids[0] if self._cluster_ids else None


def _encode_query(url: str, query: Mapping[str, Any]) -> dict[str, Any]:
    """Returns arguments for httpx, which refuses a URL of over 64 KiB, but not such a target."""
    text = urlencode(query, doseq=True)
    if len(url) + len(text) < _MAX_URL_LENGTH or not _SUPPORTS_TARGET:
        return {"params": query}
    return {"extensions": {"target": httpx.URL(url).raw_path + b"?" + text.encode()}}


def _omit_none(fields: Mapping[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if value is not None}
