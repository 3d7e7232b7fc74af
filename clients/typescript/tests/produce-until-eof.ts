// Sends numbered records through several clients until stdin ends, and then prints their count.
// Usage: node dist/tests/produce-until-eof.js URLS TOPIC KEY_COUNT

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "rangelog";

const [urls = "", topic = "", keyCountText = ""] = process.argv.slice(2);
const { RANGELOG_TOKEN, RANGELOG_TLS_CA = "" } = process.env;
const security = { token: RANGELOG_TOKEN, ca: readFileSync(RANGELOG_TLS_CA) };

// Each key has a client, and each client starts at a random broker.
const clients = Array.from({ length: Number(keyCountText) }, () => new Client(urls, security));
const producers = clients.map((client) => client.createProducer(topic));
let recordCount = 0;
process.stdin.resume();
while (!process.stdin.readableEnded) {
  for (const [keyIndex, producer] of producers.entries()) {
    producer.send(`parcel-${keyIndex}`, `${recordCount++}`);
  }
  await sleep(5);
}
await Promise.all(producers.map((producer) => producer.close()));
await Promise.all(clients.map((client) => client.close()));
console.log(recordCount);
