// clients/tests/test_typescript.py starts the servers that the environment variables name.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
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

async function recreateTopic(): Promise<void> {
  await admin.sendToAnyBroker({ method: "DELETE", path: ["topics", topic] });
  await admin.sendToAnyBroker({ method: "POST", path: ["topics"], body: { name: topic } });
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

test("getLatest returns a key's last record, and nothing for an absent key", async () => {
  await producePairs();
  const record = await client.getLatest(topic, "parcel-12");
  assert.equal(`${record?.value}`, "199");
  assert.deepEqual(record?.headers, [["index", Buffer.from("199")]]);
  assert.equal(await client.getLatest(topic, Uint8Array.of(0xff)), undefined);
  await assert.rejects(client.getLatest(`${topic}-absent`, "parcel-12"), NotFoundError);
});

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
  const method = context.mock.method(Transport.prototype, "sendRequest");
  // The first request only learns the topic's ID.
  method.mock.mockImplementationOnce(loseResponse, 1);
  await producePairs();
  assert.equal(method.mock.callCount(), 3);
  assertExactPairs(await readRecords());
});

test("a key that has no exact encoding is refused", () => {
  const producer = client.createProducer(topic);
  assert.throws(() => producer.send("\ud800", "v"), TypeError);
  assert.throws(() => producer.send(new Uint16Array([256]) as never, "v"), TypeError);
});

test("a client of another cluster stores and joins nothing", async () => {
  const foreignClient = new Client(RANGELOG_URLS, { ...SECURITY, clusterId: "1".repeat(16) });
  const send = foreignClient.createProducer(topic).send("k", "v");
  await assert.rejects(send, { code: "WRONG_CLUSTER", outcome: "NOT_STORED" });
  await assert.rejects(foreignClient.joinGroup(topic, "billing"), {
    name: "RangelogError",
    code: "WRONG_CLUSTER",
  });
  await foreignClient.close().catch(() => {});
  assert.deepEqual(await readRecords(), []);
});

test("a client keeps its first cluster when another one takes the address", async (context) => {
  let clusterId = "1".repeat(16);
  let lineCount = 0;
  const server = createServer(async (request, response) => {
    const expectedId = new URL(`${request.url}`, "http://broker").searchParams.get("clusterId");
    const isForeign = expectedId !== null && expectedId !== clusterId;
    lineCount += isForeign ? 0 : (await text(request)).split("\n").length - 1;
    const headers = { "content-type": "application/json", "rangelog-cluster-id": clusterId };
    const body = isForeign
      ? { code: "WRONG_CLUSTER", message: "" }
      : { topicId: clusterId, duplicateLines: [], failures: [] };
    response.writeHead(isForeign ? 421 : 200, headers).end(JSON.stringify(body));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const boundClient = new Client(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  context.after(() =>
    boundClient
      .close()
      .catch(() => {})
      .then(() => server.close()),
  );
  const producer = boundClient.createProducer(topic);
  await producer.send("k", "first");

  clusterId = "2".repeat(16);

  await assert.rejects(producer.send("k", "second"), { code: "WRONG_CLUSTER" });
  assert.equal(lineCount, 1);
});

test("a producer of a deleted topic does not write to its successor", async () => {
  const producer = client.createProducer(topic);
  await producer.send("k", "old");
  await recreateTopic();

  producer.send("k", "late");

  await assert.rejects(producer.flush(), { code: "TOPIC_NOT_FOUND" });
  assert.deepEqual(await readRecords(), []);
});

test("a replaced worker joins only its own group, and reports its generation", async (context) => {
  const method = context.mock.method(Transport.prototype, "sendRequest");
  const worker = await client.joinGroup(topic, "billing");
  const listJoins = () =>
    method.mock.calls.filter((call) => call.arguments[1].path.at(-1) === "workers");
  async function removeWorker(): Promise<void> {
    const join = listJoins().at(-1) ?? assert.fail("no join was sent");
    const [origin, { path }] = join.arguments;
    const { workerId } = (await join.result) as { workerId: string };
    await admin.sendRequest(origin, { method: "DELETE", path: [...path, workerId] }, 60_000);
  }
  const { generation } = await worker.poll({ timeoutMillis: 0 });
  await removeWorker();
  await worker.poll({ timeoutMillis: 0 });
  const rejoin = listJoins().at(-1)?.arguments[1].body as { generationToken: string };
  assert.equal(rejoin.generationToken.split("-")[0], `${generation}`);
  await removeWorker();

  await admin.sendToAnyBroker({ method: "DELETE", path: ["topics", topic, "groups", "billing"] });
  await assert.rejects(worker.poll({ timeoutMillis: 0 }), { code: "GROUP_NOT_FOUND" });
  await client.joinGroup(topic, "billing");
  await assert.rejects(worker.poll({ timeoutMillis: 0 }), { code: "GROUP_NOT_FOUND" });
  await recreateTopic();
  await assert.rejects(worker.poll({ timeoutMillis: 0 }), { code: "TOPIC_NOT_FOUND" });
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

test("a reset is applied once among 50,000 markers", async (context) => {
  const pool = new pg.Pool({ connectionString: POSTGRES_URL });
  context.after(() => pool.end());
  const store = new PostgresStore<pg.PoolClient>(pool, 60_000);
  await Promise.all([store.createTables(), producePairs()]);
  const output: ConsumerRecord[] = [];
  async function runWorker(recordCount: number) {
    const worker = await client.joinGroup(topic, "billing", { store });
    while (output.length < recordCount) {
      const batch = await worker.poll({ maxRecords: 50 });
      output.push(...((await worker.commit(batch, async () => {})) ? batch.records : []));
    }
    await worker.close();
  }
  await runWorker(PAIRS.length);
  output.length = 0;
  await pool.query(
    `INSERT INTO rangelog_checkpoints
    SELECT topic, group_name, -4000000000000000000 - index, cursor_text
    FROM rangelog_checkpoints, generate_series(1, 50000) AS index WHERE topic = $1`,
    [topic],
  );
  const path = ["topics", topic, "groups", "billing", "reset"];
  await admin.sendToAnyBroker({ method: "POST", path, body: { to: "earliest" } });

  await runWorker(1);
  await runWorker(PAIRS.length);

  assertExactPairs(output);
  const markers = "SELECT FROM rangelog_checkpoints WHERE topic = $1 AND generation < 0";
  assert.equal((await pool.query(markers, [topic])).rowCount, 50_001);
});

test("a client returns to its first broker once that is ready", async (context) => {
  let firstIndex: number | undefined;
  let isFirstReady = false;
  let probeCount = 0;
  const servers = [0, 1].map((index) =>
    createServer((request, response) => {
      firstIndex ??= index;
      probeCount += request.url === "/readyz" ? 1 : 0;
      const isFirst = index === firstIndex;
      response.writeHead(isFirst && !isFirstReady ? 503 : 200, {
        "content-type": "application/json",
      });
      response.end(JSON.stringify({ isFirst, code: "UNAVAILABLE", message: "stopped" }));
    }).listen(0, "127.0.0.1"),
  );
  await Promise.all(servers.map((server) => once(server, "listening")));
  const urls = servers.map((each) => `http://127.0.0.1:${(each.address() as AddressInfo).port}`);
  const transport = new Transport(urls, {});
  context.after(() => Promise.all([transport.close(), ...servers.map((each) => each.close())]));
  let nowMillis = performance.now();
  context.mock.method(performance, "now", () => nowMillis);
  const usesFirstBroker = async () => {
    nowMillis += 10_000;
    const request: Request = { method: "GET", path: ["topics"] };
    return (await transport.sendToAnyBroker<{ isFirst: boolean }>(request)).isFirst;
  };

  for (let count = 0; count < 100 && probeCount < 3; count++) {
    assert.equal(await usesFirstBroker(), false);
  }
  isFirstReady = true;

  for (let count = 0; !(await usesFirstBroker()); count++) {
    assert.ok(count < 100, "the client has not returned");
  }
});
