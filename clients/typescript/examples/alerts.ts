// Queues one alert for each claim with the header priority=high, exactly once. Start any number of
// copies. A copy exits if the database fails, and can be started again at any time.
//
//   node alerts.js http://127.0.0.1:8400,http://127.0.0.1:8401 postgresql://localhost/alerts
//
// The database needs: CREATE TABLE alerts (id BIGSERIAL, parcel TEXT, cents BIGINT)

import { readFileSync } from "node:fs";
import pg from "pg";
import { Client, type ConsumerRecord, PostgresStore } from "rangelog";

const [urls = "", connectionString] = process.argv.slice(2);
const { RANGELOG_TOKEN: token, RANGELOG_TLS_CA: caFile } = process.env;

function queueAlerts(connection: pg.PoolClient, records: ConsumerRecord[]) {
  return connection.query(
    "INSERT INTO alerts (parcel, cents) SELECT * FROM unnest($1::text[], $2::bigint[])",
    [
      records.map((record) => record.key.toString()),
      records.map((record) => JSON.parse(record.value.toString()).cents),
    ],
  );
}

const store = new PostgresStore<pg.PoolClient>(new pg.Pool({ connectionString }));
await store.createTables();
const client = new Client(urls, { token, ca: caFile && readFileSync(caFile) });
const worker = await client.joinGroup("claims", "alerts", {
  store,
  filters: ["priority=high"],
  onDataLost: console.error,
});
for await (const batch of worker) {
  await worker.commit(batch, queueAlerts);
}
