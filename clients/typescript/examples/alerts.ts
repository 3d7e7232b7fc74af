// Queues one alert for each claim with the header priority=high, exactly once. Start any number of
// copies. A copy exits if the database fails, and can be started again at any time.
//
//   node alerts.js http://127.0.0.1:8400,http://127.0.0.1:8401 postgresql://localhost/alerts
//
// A claim that is resent after a restore of the cluster is recognized by its header "event-id".
// The database needs:
//
//   CREATE TABLE alerts (id BIGSERIAL, parcel TEXT, cents BIGINT);
//   CREATE TABLE alert_event_ids (id BYTEA, EXCLUDE USING hash (id WITH =));

import pg from "pg";
import { Client, type ConsumerRecord, PostgresStore } from "rangelog";

const [urls = "", connectionString] = process.argv.slice(2);
const { RANGELOG_TOKEN: token, RANGELOG_TLS_CA: caFile } = process.env;

/** An empty ID counts as absent, because it would make all such records equal. */
function findEventId(record: ConsumerRecord) {
  const id = record.headers?.find(([name]) => name === "event-id")?.[1];
  return id?.length ? id : undefined;
}

/** Stores the event IDs of `records`, and returns the records whose ID is new or absent. */
async function selectNewRecords(connection: pg.PoolClient, records: ConsumerRecord[]) {
  const ids = records.map(findEventId);
  const presentIds = ids.filter((id) => id !== undefined);
  if (presentIds.length === 0) {
    return records;
  }
  const { rows } = await connection.query<{ id: Buffer }>(
    "INSERT INTO alert_event_ids SELECT unnest($1::bytea[]) ON CONFLICT DO NOTHING RETURNING id",
    [presentIds],
  );
  const newIds = new Set(rows.map((row) => row.id.toString("hex")));
  return records.filter((_, index) => {
    const id = ids[index];
    return id === undefined || newIds.delete(id.toString("hex"));
  });
}

async function queueAlerts(connection: pg.PoolClient, batch: ConsumerRecord[]) {
  const records = await selectNewRecords(connection, batch);
  await connection.query(
    "INSERT INTO alerts (parcel, cents) SELECT * FROM unnest($1::text[], $2::bigint[])",
    [
      records.map((record) => record.key.toString()),
      records.map((record) => JSON.parse(record.value.toString()).cents),
    ],
  );
}

const store = new PostgresStore<pg.PoolClient>(new pg.Pool({ connectionString }));
await store.createTables();
const client = new Client(urls, { token, caFile });
const worker = await client.joinGroup("claims", "alerts", {
  store,
  filters: ["priority=high"],
  onDataLost: console.error,
});
for await (const batch of worker) {
  await worker.commit(batch, queueAlerts);
}
