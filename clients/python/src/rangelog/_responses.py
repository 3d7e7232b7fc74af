"""Decodes a response, and refuses one that a broker cannot have sent."""

import json
from typing import Any

import httpx
import msgpack

from rangelog.errors import RangelogError, UnavailableError, create_error, has_error_type

MESSAGE_PACK_TYPE = "application/vnd.msgpack"
CLUSTER_ID_HEADER = "Rangelog-Cluster-Id"


class _Fields(dict[str, Any]):
    def __missing__(self, name: str) -> Any:
        raise RangelogError("UNEXPECTED_RESPONSE", f"the response lacks the field {name!r}")


def decode_response(response: httpx.Response, target: str) -> dict[str, Any]:
    """Returns the fields of a success, or raises the error. `target` names the request."""
    media_type = response.headers.get("Content-Type", "").partition(";")[0].strip().lower()
    fields = _decode_body(media_type, response.content)
    if fields is not None and response.is_success:
        if "records" in fields and media_type != MESSAGE_PACK_TYPE:
            raise RangelogError(
                "UNEXPECTED_RESPONSE",
                f"{target}: records are not MessagePack; proxies must forward the header Accept",
            )
        return _Fields(fields)
    if fields is None or not _is_broker_error(response, fields):
        raise UnavailableError(
            "NO_RESPONSE", f"{target}: status {response.status_code}, not from a broker"
        )
    raise create_error(fields)


def _decode_body(media_type: str, content: bytes) -> dict[str, Any] | None:
    try:
        if media_type == MESSAGE_PACK_TYPE:
            body = msgpack.unpackb(content, use_list=False)
        else:
            body = json.loads(content) if media_type == "application/json" else None
    except ValueError:
        return None
    return body if isinstance(body, dict) else None


def _is_broker_error(response: httpx.Response, fields: dict[str, Any]) -> bool:
    """A proxy's own errors may have a code and a message too."""
    code = fields.get("code")
    return (
        isinstance(code, str)
        and isinstance(fields.get("message"), str)
        and (not response.is_server_error or has_error_type(code) or "failures" in fields)
    )
