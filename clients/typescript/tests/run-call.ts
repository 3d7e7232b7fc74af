// Makes the call of clients/tests/test_faults.py, and prints its result as that file describes it.

import { readFileSync } from "node:fs";
import { Client, RangelogError, SendError } from "rangelog";

const [call, urls = "", caFile, retryTimeoutSeconds] = process.argv.slice(2);
const client = new Client(urls, {
  retryTimeoutMillis: 1000 * Number(retryTimeoutSeconds),
  ca: caFile && readFileSync(caFile),
});

async function makeCall(): Promise<string> {
  if (call === "send") {
    return await client.createProducer("parcels").send("k", "v");
  }
  if (call === "backlog") {
    const producer = client.createProducer("parcels");
    return (await Promise.all([0, 1].map(() => producer.send("k", Buffer.alloc(700_000))))).join();
  }
  if (call === "exit") {
    client.createProducer("parcels").send("k", "v");
    process.exit();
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
