// Makes the call of clients/tests/test_faults.py, and prints its result as that file describes it.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import pg from "pg";
import { Client, PostgresStore, RangelogError, SendError } from "rangelog";

const [call, urls = "", caFile, retryTimeoutSeconds, connectionString] = process.argv.slice(2);
const usesCaFile = call === "reload" || call === "send-with-ca-file";
const client = new Client(urls, {
  retryTimeoutMillis: 1000 * Number(retryTimeoutSeconds),
  ...(usesCaFile ? { caFile } : { ca: caFile && readFileSync(caFile) }),
});

async function commitBatch(pool: pg.Pool): Promise<string> {
  const store = new PostgresStore<pg.PoolClient>(pool, 2000);
  const worker = await client.joinGroup("parcels", "billing", { store });
  const addCharge = (connection: pg.PoolClient) =>
    connection.query("UPDATE account SET charge_count = charge_count + 1");
  for (let attemptCount = 0; attemptCount < 5; attemptCount++) {
    try {
      return (await worker.commit(await worker.poll(), addCharge)) ? "committed" : "outdated";
    } catch (error) {
      if ((error as { code?: string }).code !== "55P03") {
        throw error;
      }
    }
  }
  return "blocked";
}

async function makeCall(): Promise<string> {
  if (call === "send" || call === "send-with-ca-file") {
    return await client.createProducer("parcels").send("k", "v");
  }
  if (call === "three") {
    const producer = client.createProducer("parcels");
    const sendRecord = (key: string) =>
      producer.send(key, "v").catch((error: SendError) => `${error.code} ${error.outcome}`);
    return (await Promise.all(["a", "b", "c"].map(sendRecord))).join();
  }
  if (call === "reload") {
    const producer = client.createProducer("parcels");
    for (const end = performance.now() + 20_000; performance.now() < end; await sleep(50)) {
      await producer.send("k", "v");
    }
    return "never refused";
  }
  if (call === "backlog") {
    const producer = client.createProducer("parcels");
    return (await Promise.all([0, 1].map(() => producer.send("k", Buffer.alloc(700_000))))).join();
  }
  if (call === "last-of-backlog") {
    const producer = client.createProducer("parcels");
    producer.send("k", Buffer.alloc(700_000));
    return await producer.send("k", Buffer.alloc(700_000));
  }
  if (call === "key-to-end" || call === "slice-to-end") {
    const selection = call === "key-to-end" ? { key: "k" } : { cursor: "c" };
    const consumer = await client.createConsumer("parcels", { ...selection, stopAtEnd: true });
    return (await consumer.poll()).cursor;
  }
  if (call === "commit") {
    return await commitBatch(new pg.Pool({ connectionString, allowExitOnIdle: true }));
  }
  if (call === "exit") {
    client.createProducer("parcels").send("k", "v");
    process.exit();
  }
  if (call === "poll-after-error") {
    const worker = await client.joinGroup("parcels", "billing");
    return await worker.poll().then(
      () => "no error",
      async (error) => `${error.code}, generation ${(await worker.poll()).generation}`,
    );
  }
  if (call === "rejoin") {
    const { generation } = await (await client.joinGroup("parcels", "billing")).poll();
    return `generation ${generation}`;
  }
  const { records } = await (await client.createConsumer("parcels", { cursor: "c" })).poll();
  return records.map(({ key, headers }) => `${key} ${headers?.[0]?.[0]}`).join();
}

const result = await makeCall().catch((error) => {
  if (!(error instanceof RangelogError)) {
    throw error;
  }
  return error instanceof SendError ? `${error.code} ${error.outcome}` : error.code;
});
console.log(JSON.stringify(result));
await client.close().catch(() => {});
