"""HTTP requests to the brokers, with failover between them."""

import logging
import random
import re
import ssl
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from os import PathLike
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import quote

import httpx

from rangelog._process import ProcessLocal
from rangelog._responses import CLUSTER_ID_HEADER, MESSAGE_PACK_TYPE, decode_response
from rangelog.errors import AccessError, RangelogError, UnavailableError

T = TypeVar("T")

LOGGER = logging.getLogger("rangelog")

# A paused broker never answers. The timeout doubles with each attempt, because an outage of some
# keys can delay a valid response for a minute.
FIRST_RESPONSE_TIMEOUT = 5.0
_MAX_RESPONSE_TIMEOUT = 80.0
_MAX_BACKOFF = 1.0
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


def _create_tls_context(ca_file: str | PathLike[str] | None) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=ca_file)
    if ca_file is not None and context.cert_store_stats()["crl"] > 0:
        # Most CA files have no list, and need not load its library.
        from rangelog._revocation import apply_revocation_lists

        apply_revocation_lists(context, Path(ca_file).read_bytes())
    return context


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
        self._cluster_id = cluster_id and cluster_id.lower()
        self._binding_lock = ProcessLocal(threading.Lock)
        self._urls = [url.rstrip("/") for url in random.sample(urls, len(urls))]
        self._url_index = 0
        tls_context = _create_tls_context(ca_file)
        self._http = ProcessLocal(
            lambda: httpx.Client(
                headers={
                    "Accept": f"{MESSAGE_PACK_TYPE}, application/json",
                    "Accept-Encoding": "gzip" if compression else "identity",
                    **({"Authorization": f"Bearer {token}"} if token else {}),
                },
                verify=tls_context,
                # A heartbeat must never wait for the connection of a long poll.
                limits=httpx.Limits(max_connections=None, max_keepalive_connections=None),
                trust_env=False,
            )
        )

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
        try:
            response = self._http.get_value().request(
                method,
                url,
                params=_omit_none({"clusterId": self._cluster_id, **(query or {})}),
                content=body if isinstance(body, bytes) else None,
                json=_omit_none(body) if isinstance(body, Mapping) else None,
                timeout=timeout,
            )
        except httpx.RequestError as error:
            if _is_untrusted_certificate(error):
                raise AccessError("TLS_FAILED", f"{method} {url}: {error}") from error
            raise UnavailableError("NO_RESPONSE", f"{method} {url}: {error!r}") from error
        self._bind_cluster(url, response.headers.get(CLUSTER_ID_HEADER))
        return decode_response(response, f"{method} {url}")

    def run_with_failover(
        self, attempt: Callable[[str, float], T], deadline: float | None = None
    ) -> T:
        """Calls `attempt(api_url, timeout)` with each broker in turn while it is unavailable or
        refuses the client, until the monotonic time `deadline`. Raises a refusal once all URLs have
        given one, or three have refused the client's access."""
        deadline = deadline or time.monotonic() + self.retry_timeout
        timeout, backoff = FIRST_RESPONSE_TIMEOUT, 0.02
        refusals_by_index: dict[int, RangelogError] = {}
        while True:
            url_index = self._url_index
            try:
                return attempt(self._urls[url_index] + "/v1", timeout)
            except RangelogError as error:
                if error.code in BROKER_REFUSAL_CODES:
                    refusals_by_index[url_index] = error
                elif isinstance(error, UnavailableError):
                    refusals_by_index.pop(url_index, None)
                else:
                    raise
                self._url_index = (url_index + 1) % len(self._urls)
                if self._is_conclusive(list(refusals_by_index.values())):
                    error_type = AccessError if isinstance(error, AccessError) else RangelogError
                    raise error_type(error.code, error.message, error.fields) from error
                if time.monotonic() + backoff >= deadline:
                    raise UnavailableError(error.code, error.message, error.fields) from error
                LOGGER.info("Retrying after %s", error)
            time.sleep(random.uniform(backoff / 2, backoff))
            remaining_timeout = max(FIRST_RESPONSE_TIMEOUT, deadline - time.monotonic())
            timeout = min(2 * timeout, _MAX_RESPONSE_TIMEOUT, remaining_timeout)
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
        self._http.get_value().close()

    def _is_conclusive(self, refusals: list[RangelogError]) -> bool:
        access_count = sum(isinstance(refusal, AccessError) for refusal in refusals)
        return len(refusals) == len(self._urls) or access_count >= _CONCLUSIVE_ACCESS_REFUSAL_COUNT

    def _bind_cluster(self, url: str, cluster_id: str | None) -> None:
        """Only a request that began before the first response can reach another cluster."""
        with self._binding_lock.get_value():
            self._cluster_id = self._cluster_id or cluster_id
        if cluster_id not in (None, self._cluster_id):
            raise UnavailableError(
                "WRONG_CLUSTER", f"{url} does not belong to cluster {self._cluster_id}"
            )


def _omit_none(fields: Mapping[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if value is not None}
