"""Combines the responses to the repeats of one produce request."""

from collections.abc import Mapping
from typing import Any

from rangelog.errors import RangelogError, SendError, UnavailableError

# A line that has failed with one of these codes may succeed in a repeat.
_TEMPORARY_CODES = {"BUFFER_FULL", "CLOSED", "INTERNAL", "KEY_UNAVAILABLE", "TIMEOUT"}


def find_temporary_failure(response: Mapping[str, Any]) -> Mapping[str, Any] | None:
    return next((each for each in response["failures"] if each["code"] in _TEMPORARY_CODES), None)


class BatchAttempts:
    """A line is stored once any response says so. Line numbers count from 1."""

    def __init__(self, line_count: int) -> None:
        self.duplicate_lines: set[int] = set()
        # Set by an attempt that may have stored any line, without a response that says which.
        self.has_unknown_attempt = False
        self.has_response = False
        self._all_lines = range(1, line_count + 1)
        self._failures_by_line: dict[int, Mapping[str, Any]] = {}
        self._unknown_lines: set[int] = set()

    def add_response(self, response: Mapping[str, Any]) -> None:
        """Raises UnavailableError if the request should be repeated."""
        duplicates, entries = response["duplicateLines"], response["failures"]
        pending = self._failures_by_line if self.has_response else self._all_lines
        self.duplicate_lines.update(line for line in duplicates if line in pending)
        self._failures_by_line = {
            line: entry for entry in entries for line in entry["lines"] if line in pending
        }
        self.has_response = True
        self._unknown_lines.update(
            line for entry in entries if entry["outcome"] != "NOT_STORED" for line in entry["lines"]
        )
        # The repeat of a stored line can fail too, and then stops the later lines of its key.
        if self._failures_by_line and (temporary := find_temporary_failure(response)):
            raise UnavailableError(temporary["code"], temporary["message"], response)

    def add_final_error(self, error: RangelogError) -> None:
        """Fails the lines that are not stored, unless `error` is that of `add_response`."""
        if not (self.has_response and "failures" in error.fields):
            pending = self._failures_by_line if self.has_response else self._all_lines
            entry = {"code": error.code, "message": error.message}
            self._failures_by_line = dict.fromkeys(pending, entry)

    def create_errors(self) -> dict[int, SendError]:
        errors_by_cause: dict[tuple[str, bool], SendError] = {}
        errors_by_line = {}
        for line, entry in self._failures_by_line.items():
            is_unknown = self.has_unknown_attempt or line in self._unknown_lines
            cause = (entry["code"], is_unknown)
            if cause not in errors_by_cause:
                fields = {"outcome": "UNKNOWN" if is_unknown else "NOT_STORED"}
                errors_by_cause[cause] = SendError(entry["code"], entry["message"], fields)
            errors_by_line[line] = errors_by_cause[cause]
        return errors_by_line
