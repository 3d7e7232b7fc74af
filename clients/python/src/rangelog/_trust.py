"""The TLS context of a client, which follows its CA file."""

import logging
import ssl
import time
from os import PathLike
from pathlib import Path

_CHECK_INTERVAL = 1.0


def _create_context(ca_file: Path, contents: bytes) -> ssl.SSLContext:
    # The file may have changed since it was read, but then the next check loads it again.
    context = ssl.create_default_context(cafile=ca_file)
    # From Python 3.13, it would refuse a CA without a key usage, which brokers accept.
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    if b"-----BEGIN X509 CRL-----" in contents:
        # Most CA files have no list, and need not load its library.
        from rangelog._revocation import apply_revocation_lists

        apply_revocation_lists(context, contents)
    return context


class TrustStore:
    """Reloads the CA file before a request, so it needs no thread. Thread-safe."""

    def __init__(self, ca_file: str | PathLike[str] | None) -> None:
        self._file = Path(ca_file).absolute() if ca_file else None
        # A pipe can be read only once.
        contents = self._file.read_bytes() if self._file and self._file.is_file() else b""
        context = (
            _create_context(self._file, contents) if self._file else ssl.create_default_context()
        )
        # One attribute, so that concurrent reloads leave a matching pair.
        self._loaded = (contents, context)
        self._previous_contents = contents
        self._has_warned = False
        self._check_time = time.monotonic()

    def get_context(self) -> ssl.SSLContext:
        """Returns another object after each change. An invalid file changes nothing."""
        if self._file and time.monotonic() - self._check_time >= _CHECK_INTERVAL:
            try:
                self._reload_file(self._file)
                self._has_warned = False
            except (OSError, ValueError) as error:
                if not self._has_warned:
                    logging.getLogger("rangelog").warning(
                        "The previous contents of %s stay in use: %s", self._file, error
                    )
                self._has_warned = True
            self._check_time = time.monotonic()
        return self._loaded[1]

    def _reload_file(self, file: Path) -> None:
        if not file.is_file():
            # An application may delete it after the start.
            return
        contents = file.read_bytes()
        # A file that is still being written may lack a revocation list.
        is_complete = (
            contents == self._previous_contents
            or time.time() - file.stat().st_mtime >= _CHECK_INTERVAL
        )
        self._previous_contents = contents
        if is_complete and contents != self._loaded[0]:
            self._loaded = (contents, _create_context(file, contents))
