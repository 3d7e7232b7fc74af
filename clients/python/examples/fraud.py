"""Stores each suspicious claim exactly once. Start any number of copies:

    python3 fraud.py http://127.0.0.1:8400,http://127.0.0.1:8401 postgresql://localhost/fraud

The database needs:

    CREATE TABLE suspicious_claims (id BIGSERIAL, parcel TEXT, cents BIGINT);
    CREATE TABLE fraud_event_ids (id BYTEA, EXCLUDE USING hash (id WITH =));

A copy exits if the database fails, and can be started again at any time. A claim that is resent
after a restore of the cluster is recognized by its header "event-id".
"""

import json
import logging
import os
import sys
from collections.abc import Sequence

import rangelog
from rangelog.postgres import Connection, PostgresStore

SUSPICIOUS_CENTS = 50_000
INSERT_EVENT_IDS = (
    "INSERT INTO fraud_event_ids SELECT unnest(%s::bytea[]) ON CONFLICT DO NOTHING RETURNING id"
)


def find_event_id(record: rangelog.Record) -> bytes | None:
    """An empty ID counts as absent, because it would make all such records equal."""
    return next((value for name, value in record.headers or () if name == "event-id"), None) or None


def select_new_records(
    connection: Connection, records: Sequence[rangelog.Record]
) -> list[rangelog.Record]:
    """Stores the event IDs of `records`, and returns the records whose ID is new or absent."""
    ids = [find_event_id(record) for record in records]
    new_ids = set()
    if present_ids := [event_id for event_id in ids if event_id is not None]:
        new_ids = {row[0] for row in connection.execute(INSERT_EVENT_IDS, [present_ids])}
    new_records = []
    for record, event_id in zip(records, ids, strict=True):
        if event_id is None or event_id in new_ids:
            new_ids.discard(event_id)
            new_records.append(record)
    return new_records


def store_suspicious_claims(connection: Connection, records: Sequence[rangelog.Record]) -> None:
    new_records = select_new_records(connection, records)
    with connection.cursor().copy("COPY suspicious_claims (parcel, cents) FROM STDIN") as copy:
        for record in new_records:
            if (cents := json.loads(record.value)["cents"]) >= SUSPICIOUS_CENTS:
                copy.write_row((record.key.decode(), cents))


urls, conninfo = sys.argv[1:]
client = rangelog.Client(
    urls, token=os.getenv("RANGELOG_TOKEN"), ca_file=os.getenv("RANGELOG_TLS_CA")
)
with client, PostgresStore(conninfo) as store:
    store.create_tables()
    worker = client.join_group("claims", "fraud", store=store, on_data_lost=logging.error)
    for batch in worker:
        worker.commit(batch, store_suspicious_claims)
