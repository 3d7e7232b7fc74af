"""A producer on the unmodified shared library of librdkafka. The variable LIBRDKAFKA selects another file than the system's."""
import collections
import ctypes
import os
import time
from ctypes import (
    POINTER,
    c_char_p,
    c_int,
    c_int32,
    c_int64,
    c_size_t,
    c_void_p,
)

LIBRARY = ctypes.CDLL(os.environ.get("LIBRDKAFKA", "librdkafka.so.1"))
UNASSIGNED_PARTITION, COPY_PAYLOAD_FLAG = -1, 2
Delivery = collections.namedtuple("Delivery", "key value error offset time")


class Message(ctypes.Structure):
    _fields_ = [
        ("error", c_int),
        ("topic", c_void_p),
        ("partition", c_int32),
        ("payload", c_void_p),
        ("payload_size", c_size_t),
        ("key", c_void_p),
        ("key_size", c_size_t),
        ("offset", c_int64),
        ("opaque", c_void_p),
    ]


DeliveryCallback = ctypes.CFUNCTYPE(None, c_void_p, POINTER(Message), c_void_p)
for name, result_type, argument_types in [
    ("version_str", c_char_p, []),
    ("err2name", c_char_p, [c_int]),
    ("last_error", c_int, []),
    ("conf_new", c_void_p, []),
    ("conf_set", c_int, [c_void_p, c_char_p, c_char_p, c_char_p, c_size_t]),
    ("conf_set_dr_msg_cb", None, [c_void_p, DeliveryCallback]),
    ("new", c_void_p, [c_int, c_void_p, c_char_p, c_size_t]),
    ("topic_new", c_void_p, [c_void_p, c_char_p, c_void_p]),
    ("poll", c_int, [c_void_p, c_int]),
    ("flush", c_int, [c_void_p, c_int]),
    ("outq_len", c_int, [c_void_p]),
    (
        "produce",
        c_int,
        [c_void_p, c_int32, c_int, c_char_p, c_size_t, c_char_p, c_size_t, c_void_p],
    ),
]:
    function = getattr(LIBRARY, f"rd_kafka_{name}")
    function.restype, function.argtypes = result_type, argument_types
VERSION = LIBRARY.rd_kafka_version_str().decode()


class Producer:
    """An idempotent producer. deliveries has one entry per finished record, whose error is None after an acknowledgement."""

    def __init__(self, bootstrap, settings=None):
        self.deliveries, self.topic_handles = [], {}
        config, error_text = LIBRARY.rd_kafka_conf_new(), ctypes.create_string_buffer(512)
        for name, value in {
            "bootstrap.servers": bootstrap,
            "enable.idempotence": "true",
            **(settings or {}),
        }.items():
            assert (
                LIBRARY.rd_kafka_conf_set(
                    config, name.encode(), str(value).encode(), error_text, 512
                )
                == 0
            ), error_text.value
        self.callback = DeliveryCallback(self.record_delivery)
        LIBRARY.rd_kafka_conf_set_dr_msg_cb(config, self.callback)
        self.handle = LIBRARY.rd_kafka_new(0, config, error_text, 512)
        assert self.handle, error_text.value

    def record_delivery(self, handle, pointer, opaque):
        message = pointer.contents
        error = LIBRARY.rd_kafka_err2name(message.error).decode() if message.error else None
        self.deliveries.append(
            Delivery(
                ctypes.string_at(message.key, message.key_size).decode(),
                ctypes.string_at(message.payload, message.payload_size).decode(),
                error,
                message.offset,
                time.monotonic(),
            )
        )

    def send_record(self, topic, key, value):
        """Returns None, or the name of the error with which librdkafka refuses to queue the record."""
        if topic not in self.topic_handles:
            self.topic_handles[topic] = LIBRARY.rd_kafka_topic_new(
                self.handle, topic.encode(), None
            )
        key_bytes, value_bytes = key.encode(), value.encode()
        if LIBRARY.rd_kafka_produce(
            self.topic_handles[topic],
            UNASSIGNED_PARTITION,
            COPY_PAYLOAD_FLAG,
            value_bytes,
            len(value_bytes),
            key_bytes,
            len(key_bytes),
            None,
        ):
            return LIBRARY.rd_kafka_err2name(LIBRARY.rd_kafka_last_error()).decode()
        return None

    def poll_deliveries(self, timeout_seconds=0):
        LIBRARY.rd_kafka_poll(self.handle, int(timeout_seconds * 1000))

    def flush_records(self, timeout_seconds):
        """Returns whether every record has its outcome."""
        return LIBRARY.rd_kafka_flush(self.handle, int(timeout_seconds * 1000)) == 0

    def list_acknowledged_values(self):
        return [delivery.value for delivery in self.deliveries if delivery.error is None]
