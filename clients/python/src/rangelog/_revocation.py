"""Applies the revocation lists of a CA file.

OpenSSL's own check would refuse every broker of a CA that has no list, or an overdue one.
"""

import re
import ssl
from typing import Any

from cryptography import x509

# It also matches an incomplete list, which must not be ignored.
_PEM_LIST = re.compile(rb"-----BEGIN X509 CRL-----[^-]*(?:-----END X509 CRL-----)?")
# A list that is appended to a comment without a final newline starts in that comment's line.
_COMMENT_LINE = re.compile(
    rb"^(?:\xef\xbb\xbf)?[ \t]*#(?![^\r\n]*BEGIN X509 CRL-----[ \t]*\r?\n[ \t]*\w)[^\r\n]*",
    re.MULTILINE,
)


def apply_revocation_lists(context: ssl.SSLContext, ca_text: bytes) -> None:
    """Makes each handshake fail if any certificate of the server's chain is revoked."""
    pem_lists = _PEM_LIST.findall(_COMMENT_LINE.sub(b"", ca_text))
    revoked_ids = {
        (revocation_list.issuer, entry.serial_number)
        for revocation_list in map(x509.load_pem_x509_crl, pem_lists)
        for entry in revocation_list
    }

    class CheckedSocket(ssl.SSLSocket):
        # SSLSocket has get_verified_chain only from Python 3.13.
        _sslobj: Any

        def do_handshake(self, block: bool = False) -> None:
            super().do_handshake(block)
            for element in self._sslobj.get_verified_chain():
                certificate = x509.load_pem_x509_certificate(element.public_bytes().encode())
                if (certificate.issuer, certificate.serial_number) in revoked_ids:
                    name = certificate.subject.rfc4514_string()
                    raise ssl.SSLCertVerificationError(f"{name} is revoked")

    context.sslsocket_class = CheckedSocket
    # A chain that ends at an intermediate of the file would omit a revoked one above it.
    context.verify_flags &= ~ssl.VERIFY_X509_PARTIAL_CHAIN
