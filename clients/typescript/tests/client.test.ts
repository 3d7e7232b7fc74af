// clients/tests/test_typescript.py starts the servers that the environment variables name.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { afterEach, beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import pg from "pg";
import {
  AccessError,
  Client,
  type ConsumerOptions,
  type ConsumerRecord,
  CursorError,
  type GroupBatch,
  NotFoundError,
  PostgresStore,
  UnavailableError,
} from "rangelog";
import { type Request, Transport } from "../src/transport.js";

const { RANGELOG_URLS = "", RANGELOG_TOKEN, RANGELOG_TLS_CA = "", POSTGRES_URL } = process.env;
// A token that is read from a file ends with a newline.
const SECURITY = { token: `${RANGELOG_TOKEN}\n`, ca: readFileSync(RANGELOG_TLS_CA) };
const PAIRS = Array.from({ length: 200 }, (_, index) => ({
  key: `parcel-${index % 17}`,
  value: `${index}`,
}));

let admin: Transport;
let client: Client;
let topic: string;

beforeEach(async () => {
  admin = new Transport(RANGELOG_URLS.split(","), SECURITY);
  client = new Client(RANGELOG_URLS, { ...SECURITY, compression: true });
  topic = `node-${randomUUID()}`;
  await admin.sendToAnyBroker({
    method: "POST",
    path: ["topics"],
    body: { name: topic, ranges: 4 },
  });
});

afterEach(() => Promise.all([client.close(), admin.close()]));

/** The sort is stable, so equal results have the same order within each key. */
function assertExactPairs(records: readonly { key: unknown; value: unknown }[]): void {
  const sortByKey = (pairs: typeof records) =>
    pairs
      .map(({ key, value }) => ({ key: `${key}`, value: `${value}` }))
      .sort((a, b) => a.key.localeCompare(b.key));
  assert.deepEqual(sortByKey(records), sortByKey(PAIRS));
}

function producePairs(): Promise<void> {
  const producer = client.createProducer(topic);
  for (const { key, value } of PAIRS) {
    producer.send(key, value, { headers: { index: value } });
  }
  return producer.close();
}

async function readRecords(options: ConsumerOptions = {}): Promise<ConsumerRecord[]> {
  const records = [];
  for await (const batch of await client.createConsumer(topic, { ...options, stopAtEnd: true })) {
    records.push(...batch.records);
  }
  return records;
}

async function pollSeveralRecords(worker: AsyncIterable<GroupBatch>): Promise<GroupBatch> {
  for await (const batch of worker) {
    if (batch.records.length > 3) {
      return batch;
    }
  }
  throw new Error("the worker was closed");
}

test("bytes, text and headers are preserved", async () => {
  const bytes = Buffer.from(Array.from({ length: 256 }, (_, index) => index));
  const headers = [
    ['é"', bytes],
    ['é"', Buffer.alloc(0)],
  ] as const;
  await client.createProducer(topic).send(bytes, "📦", { headers });
  const records = (await readRecords()).map((record) => [record.key, record.value, record.headers]);
  assert.deepEqual(records, [[bytes, Buffer.from("📦"), headers]]);
});

test("a retry after a lost response stores nothing twice", async (context) => {
  const sendRequest = Transport.prototype.sendRequest;
  async function loseResponse(this: Transport, origin: string, request: Request): Promise<never> {
    await sendRequest.call(this, origin, request, 60_000);
    throw new UnavailableError({ code: "NO_RESPONSE", message: "planted" });
  }
  const method = context.mock.method(Transport.prototype, "sendRequest", loseResponse, {
    times: 1,
  });
  await producePairs();
  assert.equal(method.mock.callCount(), 1);
  assertExactPairs(await readRecords());
});

test("a named producer is deduplicated across restarts", async () => {
  for (const expected of ["APPENDED", "DUPLICATE"]) {
    const producer = client.createProducer(topic, { producerId: "outbox" });
    assert.equal(await producer.send("k", "v", { sequence: 2n ** 62n }), expected);
    assert.throws(() => producer.send("k", "v", { sequence: 2 ** 62 }), RangeError);
  }
});

test("only a refused record fails, and flush reports it although its promise is ignored", async () => {
  const producer = client.createProducer(topic);
  producer.send("k".repeat(1025), "");
  assert.equal(await producer.send("a", ""), "APPENDED");
  await assert.rejects(producer.flush(), { code: "RECORD_TOO_LARGE", outcome: "NOT_STORED" });
});

test("a full buffer refuses a send, and its batches keep their order", async () => {
  const producer = client.createProducer(topic);
  const sendRecord = (index: number) => producer.send("k", Buffer.alloc(400_000, index));
  const indexes = Array.from({ length: 64 }, (_, index) => index);
  indexes.forEach(sendRecord);
  assert.throws(() => sendRecord(64), { code: "BUFFER_FULL" });
  await producer.waitForSpace();
  await sendRecord(64);
  assert.deepEqual(
    (await readRecords()).map((record) => record.value[0]),
    [...indexes, 64],
  );
});

test("slices resume exactly after a merge", async () => {
  const cursors = await client.splitCursor(await client.resolveCursor(topic, "latest"), 3);
  await producePairs();
  const batches = await Promise.all(
    cursors.map(async (cursor) =>
      (await client.createConsumer(topic, { cursor })).poll({ maxRecords: 5 }),
    ),
  );
  const cursor = await client.mergeCursors(batches.map((batch) => batch.cursor));
  assertExactPairs([
    ...batches.flatMap((batch) => batch.records),
    ...(await readRecords({ cursor })),
  ]);
});

test("a key and filters select records", async () => {
  await producePairs();
  const records = await readRecords({ key: "parcel-1", filters: ["index=1*", "index=18*,35"] });
  assert.deepEqual(
    records.map((record) => `${record.value}`),
    ["18", "188"],
  );
});

test("errors have types, and a token is never sent without TLS", async () => {
  await assert.rejects(readRecords({ cursor: "AAAA" }), CursorError);
  await assert.rejects(client.createConsumer("missing"), NotFoundError);
  for (const options of [{ token: "x" }, { ca: undefined }]) {
    const refusedClient = new Client(RANGELOG_URLS, { ...SECURITY, ...options });
    await assert.rejects(refusedClient.createConsumer(topic), AccessError);
    await refusedClient.close();
  }
  assert.throws(() => new Client("http://127.0.0.1", { token: "t" }), /https/);
});

test("heartbeats keep a slow worker, and it commits a part of its batch", async () => {
  await producePairs();
  const worker = await client.joinGroup(topic, "billing", { sessionTimeoutMillis: 2000 });
  const firstBatch = await pollSeveralRecords(worker);
  await sleep(2500);
  assert.equal(await worker.commit(firstBatch, 3), true);
  const records = firstBatch.records.slice(0, 3);
  for await (const batch of worker) {
    await worker.commit(batch);
    if (records.push(...batch.records) >= PAIRS.length) {
      await worker.close();
    }
  }
  assertExactPairs(records);
});

test("failed, repeated and partial transactions resume at the stored cursor", async (context) => {
  const pool = new pg.Pool({ connectionString: POSTGRES_URL });
  context.after(() => pool.end());
  const store = new PostgresStore<pg.PoolClient>(pool, 60_000);
  await Promise.all([store.createTables(), store.createTables(), producePairs()]);
  await pool.query("CREATE TABLE output (id SERIAL, key BYTEA, value BYTEA)");
  const readOutput = async () => (await pool.query("SELECT * FROM output ORDER BY id")).rows;
  async function insertRecords(connection: pg.PoolClient, records: ConsumerRecord[]) {
    for (const { key, value } of records) {
      await connection.query("INSERT INTO output (key, value) VALUES ($1, $2)", [key, value]);
    }
  }

  const worker = await client.joinGroup(topic, "billing", { store });
  const batch = await pollSeveralRecords(worker);
  for (const statement of [
    "SELECT 1 / 0",
    "ROLLBACK",
    "SELECT pg_terminate_backend(pg_backend_pid())",
  ]) {
    const commit = worker.commit(batch, async (connection, records) => {
      await insertRecords(connection, records);
      await connection.query(statement).catch(() => {});
    });
    await assert.rejects(commit);
  }
  assert.equal(await worker.commit(batch, insertRecords, 3), true);
  assert.equal(await worker.commit(batch, insertRecords), false);
  assert.equal((await readOutput()).length, 3);
  while ((await readOutput()).length < PAIRS.length) {
    await worker.commit(await worker.poll(), insertRecords);
  }
  assertExactPairs(await readOutput());
});
