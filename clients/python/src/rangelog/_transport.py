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
from rangelog.errors import AccessError, InvalidArgumentError, RangelogError, UnavailableError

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
# How a broker of release 0.3 refuses a request that names its cluster, topic or group by ID.
_UNKNOWN_ID_PATTERN = re.compile(r"unknown (parameter|field) .(clusterId|topicId|groupId)\b")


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
        """Returns the decoded response. Omits the entries of `query` and `body` that are None.

        A broker of release 0.3 refuses IDs. It gets the request again without them, once its
        status has shown that it belongs to the cluster.
        """
        query = {"clusterId": self._cluster_id, **(query or {})}
        try:
            return self._send_once(method, url, timeout, query, body)
        except InvalidArgumentError as error:
            if not _UNKNOWN_ID_PATTERN.match(error.message):
                raise
        base_url = next(base for base in self._urls if url.startswith(f"{base}/v1/"))
        status = self._send_once("GET", f"{base_url}/v1/cluster", timeout, {}, None)
        self._bind_cluster(url, status["clusterId"])
        query = {**query, "clusterId": None, "topicId": None}
        if isinstance(body, Mapping):
            body = {**body, "groupId": None, "generation": None}
        return self._send_once(method, url, timeout, query, body)

    def run_with_failover(
        self, attempt: Callable[[str, float], T], deadline: float | None = None
    ) -> T:
        """Calls `attempt(api_url, timeout)` with each broker in turn while it is unavailable or
        refuses the client, until the monotonic time `deadline`. Raises a refusal once it counts
        as the cluster's answer."""
        deadline = deadline or time.monotonic() + self.retry_timeout
        timeout, backoff = FIRST_RESPONSE_TIMEOUT, 0.02
        errors_by_index: dict[int, RangelogError] = {}
        while True:
            url_index = self._url_index
            try:
                return attempt(self._urls[url_index] + "/v1", timeout)
            except RangelogError as error:
                if not (error.code in BROKER_REFUSAL_CODES or isinstance(error, UnavailableError)):
                    raise
                errors_by_index[url_index] = error
                self._url_index = (url_index + 1) % len(self._urls)
                is_expired = time.monotonic() + backoff >= deadline
                refusal = self._find_conclusive_refusal(list(errors_by_index.values()), is_expired)
                if refusal is not None:
                    error_type = AccessError if isinstance(refusal, AccessError) else RangelogError
                    raise error_type(refusal.code, refusal.message, refusal.fields) from refusal
                if is_expired:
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

    def _send_once(
        self,
        method: str,
        url: str,
        timeout: float,
        query: Mapping[str, Any],
        body: Mapping[str, Any] | bytes | None,
    ) -> Any:
        try:
            response = self._http.get_value().request(
                method,
                url,
                params=_omit_none(query),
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
        with self._binding_lock.get_value():
            self._cluster_id = self._cluster_id or cluster_id
        if cluster_id not in (None, self._cluster_id):
            raise UnavailableError(
                "WRONG_CLUSTER", f"{url} does not belong to cluster {self._cluster_id}"
            )


def _omit_none(fields: Mapping[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if value is not None}
