"""The Python client of Rangelog. The PostgreSQL checkpoint store is in `rangelog.postgres`."""

from rangelog.checkpoints import Checkpoint, CheckpointChanges, CheckpointStore, GroupId
from rangelog.client import Client
from rangelog.consumer import Batch, Consumer
from rangelog.errors import (
    AccessError,
    CursorError,
    DataLostError,
    InvalidArgumentError,
    NotFoundError,
    RangelogError,
    SendError,
    UnavailableError,
)
from rangelog.producer import Delivery, Producer
from rangelog.records import Record
from rangelog.worker import GroupBatch, TransactionalWorker, Worker

__all__ = [
    "AccessError",
    "Batch",
    "Checkpoint",
    "CheckpointChanges",
    "CheckpointStore",
    "Client",
    "Consumer",
    "CursorError",
    "DataLostError",
    "Delivery",
    "GroupBatch",
    "GroupId",
    "InvalidArgumentError",
    "NotFoundError",
    "Producer",
    "RangelogError",
    "Record",
    "SendError",
    "TransactionalWorker",
    "UnavailableError",
    "Worker",
]
