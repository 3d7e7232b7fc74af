"""Stores each suspicious claim exactly once. Start any number of copies:

    python3 fraud.py http://127.0.0.1:8400,http://127.0.0.1:8401 postgresql://localhost/fraud

The database needs: CREATE TABLE suspicious_claims (id BIGSERIAL, parcel TEXT, cents BIGINT)
A copy exits if the database fails, and can be started again at any time.
"""

import json
import logging
import os
import sys
from collections.abc import Sequence

import rangelog
from rangelog.postgres import Connection, PostgresStore

SUSPICIOUS_CENTS = 50_000


def store_suspicious_claims(connection: Connection, records: Sequence[rangelog.Record]) -> None:
    with connection.cursor().copy("COPY suspicious_claims (parcel, cents) FROM STDIN") as copy:
        for record in records:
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
