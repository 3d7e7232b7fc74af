// Measures the rates of one process, on a cluster without TLS.
// Usage: node dist/benchmarks/measure-records.js URL [RECORD_COUNT]

import assert from "node:assert/strict";
import { randomInt, randomUUID } from "node:crypto";
import { Client } from "rangelog";

const [url = "", countText = "2000000"] = process.argv.slice(2);
const recordCount = Number(countText);
const client = new Client(url);

function createEvent(index: number): [string, string] {
  const parcel = `MF${`${randomInt(1 + randomInt(Math.ceil(recordCount / 10)))}`.padStart(14, "0")}`;
  const event = {
    index,
    parcel,
    status: ["picked-up", "sorted", "in-transit", "delivered"][randomInt(4)],
    time: new Date(1_769_860_800_000 + index),
    depot: `depot-${randomInt(400)}`,
    position: { latitude: 60 * Math.random(), longitude: 60 * Math.random() },
    weightGrams: randomInt(30_000),
    service: ["express", "standard"][randomInt(2)],
  };
  return [parcel, JSON.stringify(event)];
}

async function measureOperation(name: string, operation: () => Promise<void>): Promise<void> {
  const [startMillis, startUsage] = [performance.now(), process.cpuUsage()];
  await operation();
  const rate = Math.round((1000 * recordCount) / (performance.now() - startMillis));
  const { user, system } = process.cpuUsage(startUsage);
  console.log(
    `${name}: ${rate}/s; client ${Math.round((1000 * (user + system)) / recordCount)} ns`,
  );
}

const events = Array.from({ length: recordCount }, (_, index) => createEvent(index));
const topics = Array.from({ length: 3 }, () => `measure-${randomUUID()}`);
for (const topic of topics) {
  const body = JSON.stringify({ name: topic, ranges: 48, autoscale: false });
  assert.ok((await fetch(`${url}/v1/topics`, { method: "POST", body })).ok);
  await measureOperation("Produce", async () => {
    const producer = client.createProducer(topic);
    for (const [key, value] of events) {
      producer.send(key, value);
      await producer.waitForSpace();
    }
    await producer.close();
  });
}
// Each garbage collection of the reader would otherwise mark all events.
events.length = 0;
for (const topic of topics) {
  await measureOperation("Consume", async () => {
    let indexSum = 0;
    for await (const batch of await client.createConsumer(topic, { stopAtEnd: true })) {
      for (const { value } of batch.records) {
        indexSum += Number.parseInt(value.toString("latin1", '{"index":'.length, 20), 10);
      }
    }
    assert.equal(indexSum, (recordCount * (recordCount - 1)) / 2);
  });
  assert.ok((await fetch(`${url}/v1/topics/${topic}`, { method: "DELETE" })).ok);
}
await client.close();
