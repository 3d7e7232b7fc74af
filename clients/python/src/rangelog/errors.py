"""The exceptions of the client."""

from collections.abc import Mapping
from typing import Any, Literal


class RangelogError(Exception):
    """A failure with a `code` of the HTTP API. `fields` holds the whole error response."""

    def __init__(self, code: str, message: str, fields: Mapping[str, Any] | None = None) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message
        self.fields = fields or {}

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class InvalidArgumentError(RangelogError):
    """The broker refused an argument."""


class AccessError(RangelogError):
    """The token is unknown or lacks a right, or the broker's certificate is not trusted."""


class NotFoundError(RangelogError):
    """The topic or group does not exist."""


class CursorError(RangelogError):
    """The cursor is damaged, has expired, or belongs to another topic."""


class UnavailableError(RangelogError):
    """No broker completed the request in time. The call may be repeated."""


class DataLostError(RangelogError):
    """An operator has accepted the possible loss of the next records."""

    @property
    def resume_cursor(self) -> str:
        """The cursor from which a new consumer continues after the loss. A lookup has none."""
        return str(self.fields["resumeCursor"])


class SendError(RangelogError):
    """A record was not acknowledged."""

    @property
    def outcome(self) -> Literal["NOT_STORED", "UNKNOWN"]:
        """UNKNOWN means that the record is stored once or not at all."""
        return "NOT_STORED" if self.fields["outcome"] == "NOT_STORED" else "UNKNOWN"


_TYPES_BY_CODE: dict[str, type[RangelogError]] = {
    "INVALID_ARGUMENT": InvalidArgumentError,
    "UNAUTHENTICATED": AccessError,
    "PERMISSION_DENIED": AccessError,
    "TOPIC_NOT_FOUND": NotFoundError,
    "GROUP_NOT_FOUND": NotFoundError,
    "CURSOR_DAMAGED": CursorError,
    "CURSOR_DIVERGED": CursorError,
    "CURSOR_EXPIRED": CursorError,
    "CURSOR_TOPIC_DELETED": CursorError,
    "CURSOR_WRONG_TOPIC": CursorError,
    "DATA_LOST": DataLostError,
    "CLOSED": UnavailableError,
    "INTERNAL": UnavailableError,
    "OVERLOADED": UnavailableError,
    "RESOURCE_EXHAUSTED": UnavailableError,
    "TIMEOUT": UnavailableError,
    "TOPIC_REPLACED": UnavailableError,
    "WRONG_CLUSTER": UnavailableError,
    # These have a status from 500, with which an unlisted code counts as a proxy's, and is retried.
    "ARCHIVE_DAMAGED": RangelogError,
    "DATA_LOSS_NOT_ACCEPTED": RangelogError,
    "INSUFFICIENT_REDUNDANCY": RangelogError,
    "MALFORMED_HEADERS": RangelogError,
    "TOO_MANY_PRODUCERS": RangelogError,
    "UNSUPPORTED_VERSION": RangelogError,
}


def has_error_type(code: str) -> bool:
    return code in _TYPES_BY_CODE


def create_error(response: Mapping[str, Any]) -> RangelogError:
    error_type = _TYPES_BY_CODE.get(response["code"], RangelogError)
    return error_type(response["code"], response["message"], response)
