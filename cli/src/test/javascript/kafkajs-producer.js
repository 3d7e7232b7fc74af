// Usage: kafkajs-producer.js ADDRESS SENDER_COUNT RECORD_COUNT TOPIC...
// Each sender awaits its sends, and sends each value of its own key to all topics in one request.
// Prints KEY=VALUE for each acknowledged record.
import kafkajs from "kafkajs";

const [address, senderCount, recordCount, ...topics] = process.argv.slice(2);
const producer = new kafkajs.Kafka({
  brokers: [address],
  logLevel: kafkajs.logLevel.NOTHING,
}).producer({
  idempotent: true,
  maxInFlightRequests: 1,
  createPartitioner: kafkajs.Partitioners.DefaultPartitioner,
  retry: { initialRetryTime: 20, retries: Number.MAX_SAFE_INTEGER },
});

/** @param {string} key */
async function sendRecords(key) {
  for (let value = 0; value < Number(recordCount); value++) {
    const messages = [{ key, value: String(value) }];
    try {
      await producer.sendBatch({ topicMessages: topics.map((topic) => ({ topic, messages })) });
      console.log(`${key}=${value}`);
    } catch (error) {
      console.error(`${key}=${value} has failed: ${error}`);
      await new Promise((resolve) => setTimeout(resolve, 20));
    }
  }
}

await producer.connect();
await Promise.all(
  Array.from({ length: Number(senderCount) }, (_, index) => sendRecords(`sender-${index}`)),
);
// After concurrent reconnects, disconnect() leaves connections open.
process.stdout.write("", () => process.exit(0));
