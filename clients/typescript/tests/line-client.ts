// Acts as the commands `rangelog produce` and `rangelog consume --group`, for test_outages.py.
// Usage: node dist/tests/line-client.js produce|consume URLS TOPIC

import { createInterface } from "node:readline";
import { Client } from "rangelog";

const [role, urls = "", topic = ""] = process.argv.slice(2);
const { RANGELOG_TOKEN: token, RANGELOG_TLS_CA: caFile } = process.env;
const client = new Client(urls, { token, caFile, retryTimeoutMillis: 120_000 });

if (role === "produce") {
  const producer = client.createProducer(topic);
  for await (const line of createInterface({ input: process.stdin })) {
    const { key, value } = JSON.parse(line);
    producer.send(key, value);
  }
} else {
  const worker = await client.joinGroup(topic, "workers");
  for await (const batch of worker) {
    for (const record of batch.records) {
      console.log(JSON.stringify({ value: record.value.toString() }));
    }
    await worker.commit(batch);
  }
}
await client.close();
