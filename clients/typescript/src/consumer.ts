import {
  type ConsumerRecord,
  createRecord,
  DEFAULT_POLL_TIMEOUT_MILLIS,
  type PollOptions,
  type RecordRow,
} from "./records.js";
import type { Request, Transport } from "./transport.js";

const MAX_BATCH_BYTES = 2 << 20;

/** A consumer that starts at `cursor` returns exactly the records after `records`. */
export interface Batch {
  readonly records: readonly ConsumerRecord[];
  readonly cursor: string;
}

/** Returns the records of each key in order. Its polls must not overlap. */
export class Consumer {
  isAtEnd = false;

  constructor(
    private readonly transport: Transport,
    private readonly topic: string,
    public cursor: string,
    private readonly selection: Request["query"],
  ) {}

  /** Returns as soon as there are records, or an empty batch after the timeout. */
  async poll(options: PollOptions = {}): Promise<Batch> {
    const { timeoutMillis = DEFAULT_POLL_TIMEOUT_MILLIS, maxRecords } = options;
    const response: { records: RecordRow[]; cursor: string; atEnd: boolean } =
      await this.transport.sendToAnyBroker({
        method: "GET",
        path: ["topics", this.topic, "records"],
        query: {
          ...this.selection,
          cursor: this.cursor,
          timeout: `${timeoutMillis}ms`,
          maxRecords,
          maxBytes: MAX_BATCH_BYTES,
        },
        pollTimeoutMillis: timeoutMillis,
        requiredFields: ["records", "cursor", "atEnd"],
      });
    this.cursor = response.cursor;
    this.isAtEnd = response.atEnd;
    return { records: response.records.map(createRecord), cursor: response.cursor };
  }

  /** Yields empty batches too, because their cursors may have advanced. */
  async *[Symbol.asyncIterator](): AsyncIterator<Batch> {
    while (!this.isAtEnd) {
      yield await this.poll();
    }
  }
}
