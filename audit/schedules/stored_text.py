"""Finds the text of records in a broker's files, in plain and in compressed blocks."""

import ctypes
import re

ZSTD_MAGIC = bytes.fromhex("28b52ffd")
MAX_PAGE_BYTES = 2 << 20

zstd = ctypes.CDLL("libzstd.so.1")
zstd.ZSTD_findFrameCompressedSize.restype = ctypes.c_ssize_t
zstd.ZSTD_findFrameCompressedSize.argtypes = [ctypes.c_void_p, ctypes.c_size_t]
zstd.ZSTD_decompress.restype = ctypes.c_ssize_t
zstd.ZSTD_decompress.argtypes = [ctypes.c_void_p, ctypes.c_size_t] * 2


def decompress_pages(data):
    """Yields the offset of the middle of each intact page in data, and the page's records."""
    source = ctypes.create_string_buffer(data)
    page = ctypes.create_string_buffer(MAX_PAGE_BYTES)
    for match in re.finditer(re.escape(ZSTD_MAGIC), data):
        frame = ctypes.byref(source, match.start())
        # Both functions return a negative number for an invalid frame.
        frame_bytes = zstd.ZSTD_findFrameCompressedSize(frame, len(data) - match.start())
        page_bytes = zstd.ZSTD_decompress(page, MAX_PAGE_BYTES, frame, max(0, frame_bytes))
        if page_bytes > 0:
            yield match.start() + frame_bytes // 2, ctypes.string_at(page, page_bytes)


def read_content(path):
    """Returns the bytes of a file, followed by the records of its pages."""
    data = path.read_bytes()
    return b"".join([data, *(records for _, records in decompress_pages(data))])


def list_offsets(data, text):
    """Returns the sorted offsets of the bytes text in data, and the middle of each page with it."""
    offsets = [match.start() for match in re.finditer(re.escape(text), data)]
    return sorted(offsets + [offset for offset, page in decompress_pages(data) if text in page])
