"""Encodes the few Kafka requests that the cases need, in versions without tagged fields."""
import gzip
import socket
import struct

PRODUCE_API_KEY, METADATA_API_KEY, CREATE_TOPICS_API_KEY = 0, 3, 19


def build_crc32c_table():
    table = []
    for value in range(256):
        for _ in range(8):
            value = (value >> 1) ^ (0x82F63B78 if value & 1 else 0)
        table.append(value)
    return table


CRC32C_TABLE = build_crc32c_table()


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum = CRC32C_TABLE[(checksum ^ byte) & 0xFF] ^ (checksum >> 8)
    return checksum ^ 0xFFFFFFFF


def encode_varint(value):
    value, output = (value << 1) ^ (value >> 63), bytearray()
    while value > 127:
        output.append(value & 127 | 128)
        value >>= 7
    return bytes(output + bytes([value]))


def encode_nullable_bytes(data):
    return encode_varint(-1) if data is None else encode_varint(len(data)) + data


def encode_string(text):
    return struct.pack(">h", len(text)) + text.encode()


def encode_array(elements):
    return struct.pack(">i", len(elements)) + b"".join(elements)


def encode_record(key, value, headers=()):
    body = (
        b"\0\0\0"
        + encode_nullable_bytes(key)
        + encode_nullable_bytes(value)
        + encode_varint(len(headers))
    )
    body += b"".join(
        encode_nullable_bytes(name) + encode_nullable_bytes(header_value)
        for name, header_value in headers
    )
    return encode_varint(len(body)) + body


def encode_batch(records, is_compressed=False, producer_id=-1, base_sequence=-1):
    payload = gzip.compress(b"".join(records)) if is_compressed else b"".join(records)
    checked = (
        struct.pack(
            ">hiqqqhii",
            int(is_compressed),
            len(records) - 1,
            0,
            0,
            producer_id,
            0 if producer_id >= 0 else -1,
            base_sequence,
            len(records),
        )
        + payload
    )
    return struct.pack(">qiibI", 0, len(checked) + 9, -1, 2, compute_crc32c(checked)) + checked


def encode_request(api_key, version, body):
    frame = struct.pack(">hhi", api_key, version, 1) + encode_string("limits") + body
    return struct.pack(">i", len(frame)) + frame


def encode_produce_request(batches_by_topic):
    """Each topic gets its batches as the partitions 0, 1 and so on."""
    topics = [
        encode_string(topic)
        + encode_array(
            [struct.pack(">ii", index, len(batch)) + batch for index, batch in enumerate(batches)]
        )
        for topic, batches in batches_by_topic.items()
    ]
    return encode_request(
        PRODUCE_API_KEY, 8, struct.pack(">hhi", -1, -1, 30_000) + encode_array(topics)
    )


def encode_metadata_request(topics=None):
    """None asks for all topics, as `kcat -L` and Admin.listTopics do."""
    names = (
        struct.pack(">i", -1)
        if topics is None
        else encode_array([encode_string(topic) for topic in topics])
    )
    return encode_request(METADATA_API_KEY, 8, names + b"\0\0\0")


def encode_create_topics_request(topics, partition_count):
    entries = [
        encode_string(topic) + struct.pack(">ihii", partition_count, 3, 0, 0) for topic in topics
    ]
    return encode_request(
        CREATE_TOPICS_API_KEY, 4, encode_array(entries) + struct.pack(">ib", 60_000, 0)
    )


def open_connection(host, port, timeout_seconds=60):
    return socket.create_connection((host, port), timeout_seconds)


def read_exactly(connection, size_bytes, keeps_bytes=True):
    parts = []
    while size_bytes > 0:
        part = connection.recv(min(size_bytes, 1 << 18))
        if not part:
            raise ConnectionError("the listener closed the connection")
        size_bytes -= len(part)
        if keeps_bytes:
            parts.append(part)
    return b"".join(parts)


def read_response(connection):
    """Returns the body, without the correlation ID."""
    return read_exactly(connection, struct.unpack(">i", read_exactly(connection, 4))[0])[4:]


def skip_response(connection):
    """Reads a response without keeping it, and returns its size."""
    size_bytes = struct.unpack(">i", read_exactly(connection, 4))[0]
    read_exactly(connection, size_bytes, keeps_bytes=False)
    return size_bytes


def parse_first_produce_error(body):
    """Returns the error code of the first partition of a Produce response."""
    name_length = struct.unpack_from(">h", body, 4)[0]
    return struct.unpack_from(">h", body, 6 + name_length + 8)[0]
