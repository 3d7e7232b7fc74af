"""HTTP requests to the brokers, with failover between them."""

import logging
import random
import re
import ssl
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from os import PathLike
from typing import Any, TypeVar
from urllib.parse import quote

import httpx
import msgpack

from rangelog.errors import AccessError, RangelogError, UnavailableError, create_error

T = TypeVar("T")

LOGGER = logging.getLogger("rangelog")

# A paused broker never answers. The timeout doubles with each attempt, because an outage of some
# keys can delay a valid response for a minute.
FIRST_RESPONSE_TIMEOUT = 5.0
_MAX_RESPONSE_TIMEOUT = 80.0
_MAX_BACKOFF = 1.0
_MESSAGE_PACK_TYPE = "application/vnd.msgpack"
_CLUSTER_ID_HEADER = "Rangelog-Cluster-Id"
# How a broker of release 0.3 refuses the first parameter of a request that names its cluster.
_OLD_BROKER_MESSAGE = "unknown parameter 'clusterId'"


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

    Thread-safe.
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
        self._binding_lock = threading.Lock()
        self._urls = [url.rstrip("/") for url in random.sample(urls, len(urls))]
        self._url_index = 0
        self._http = httpx.Client(
            headers={
                "Accept": f"{_MESSAGE_PACK_TYPE}, application/json",
                "Accept-Encoding": "gzip" if compression else "identity",
                **({"Authorization": f"Bearer {token}"} if token else {}),
            },
            verify=ssl.create_default_context(cafile=ca_file),
            # A heartbeat must never wait for the connection of a long poll.
            limits=httpx.Limits(max_connections=None, max_keepalive_connections=None),
            trust_env=False,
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
            response = self._http.request(
                method,
                url,
                params=_omit_none({"clusterId": self._cluster_id, **(query or {})}),
                content=body if isinstance(body, bytes) else None,
                json=_omit_none(body) if isinstance(body, Mapping) else None,
                timeout=timeout,
            )
        except httpx.TransportError as error:
            if _is_untrusted_certificate(error):
                raise AccessError("TLS_FAILED", f"{method} {url}: {error}") from error
            raise UnavailableError("NO_RESPONSE", f"{method} {url}: {error!r}") from error
        self._bind_cluster(url, response.headers.get(_CLUSTER_ID_HEADER))
        content_type = response.headers.get("Content-Type")
        if content_type == _MESSAGE_PACK_TYPE:
            return msgpack.unpackb(response.content, use_list=False)
        result = response.json() if content_type == "application/json" else None
        if isinstance(result, dict) and response.is_success:
            return result
        if isinstance(result, dict) and {"code", "message"} <= result.keys():
            if str(result["message"]).startswith(_OLD_BROKER_MESSAGE):
                raise UnavailableError(
                    "UNSUPPORTED_VERSION", f"{method} {url}: the broker is older than release 0.4"
                )
            raise create_error(result)
        raise UnavailableError(
            "NO_RESPONSE", f"{method} {url}: status {response.status_code}, not from a broker"
        )

    def run_with_failover(
        self, attempt: Callable[[str, float], T], deadline: float | None = None
    ) -> T:
        """Calls `attempt(api_url, timeout)` with each broker in turn while it raises
        UnavailableError, until the monotonic time `deadline`. Raises WRONG_CLUSTER once all URLs
        belong to other clusters."""
        deadline = deadline or time.monotonic() + self.retry_timeout
        timeout, backoff = FIRST_RESPONSE_TIMEOUT, 0.02
        foreign_indexes: set[int] = set()
        while True:
            url_index = self._url_index
            try:
                return attempt(self._urls[url_index] + "/v1", timeout)
            except UnavailableError as error:
                self._url_index = (url_index + 1) % len(self._urls)
                if error.code == "WRONG_CLUSTER":
                    foreign_indexes.add(url_index)
                else:
                    foreign_indexes.discard(url_index)
                if len(foreign_indexes) == len(self._urls):
                    raise RangelogError(error.code, error.message, error.fields) from error
                if time.monotonic() + backoff >= deadline:
                    raise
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
        self._http.close()

    def _bind_cluster(self, url: str, cluster_id: str | None) -> None:
        """Only a request that began before the first response can reach another cluster."""
        with self._binding_lock:
            self._cluster_id = self._cluster_id or cluster_id
        if cluster_id not in (None, self._cluster_id):
            raise UnavailableError(
                "WRONG_CLUSTER", f"{url} does not belong to cluster {self._cluster_id}"
            )


def _omit_none(fields: Mapping[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if value is not None}
