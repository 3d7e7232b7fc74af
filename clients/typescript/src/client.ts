import type { CheckpointStore } from "./checkpoints.js";
import { Consumer } from "./consumer.js";
import { CursorError, DataLostError, RangelogError } from "./errors.js";
import { encodeBase64, Producer } from "./producer.js";
import {
  type ConsumerRecord,
  createRecord,
  formatStart,
  type RecordRow,
  type Start,
} from "./records.js";
import { type ClientOptions, type Request, Transport } from "./transport.js";
import { type GroupOptions, TransactionalWorker, Worker } from "./worker.js";

/** A broker waits this long for the records before an end, whatever the timeout of the poll is. */
const END_POLL_TIMEOUT_MILLIS = 5000;

export interface ConsumerOptions {
  /** By default, "earliest". */
  start?: Start;
  /** Overrides `start`. */
  cursor?: string | undefined;
  /** Ends after the records that are acknowledged now. */
  stopAtEnd?: boolean;
  /** Selects the records of one key. The consumer's cursors then cover only that key. */
  key?: string | Uint8Array;
  /** Header conditions such as "country=de,fr", which must all match. */
  filters?: readonly string[];
}

interface Resource {
  readonly isClosed: boolean;
  close(): Promise<void>;
}

/** The connections that producers, consumers and workers share. */
export class Client {
  readonly #transport: Transport;
  #resources: Resource[] = [];

  /** @param urls the HTTP URLs of some brokers, as an array or separated by commas or whitespace */
  constructor(urls: string | readonly string[], options: ClientOptions = {}) {
    const urlList = typeof urls === "string" ? (urls.match(/[^\s,]+/g) ?? []) : urls;
    this.#transport = new Transport(urlList, options);
  }

  /** With `producerId`, each send takes a sequence, and is safe to repeat after a restart. */
  createProducer(topic: string, options: { producerId?: string } = {}): Producer {
    return this.#addResource(new Producer(this.#transport, topic, options.producerId));
  }

  async createConsumer(topic: string, options: ConsumerOptions = {}): Promise<Consumer> {
    const { start = "earliest", key } = options;
    const keyBase64 = key === undefined ? undefined : encodeBase64(key);
    const cursor =
      options.cursor ??
      (await (start === "latest"
        ? this.#resolveEnd(topic, undefined, keyBase64)
        : this.resolveCursor(topic, start)));
    return new Consumer(this.#transport, topic, cursor, {
      end: options.stopAtEnd ? await this.#resolveEnd(topic, options.cursor, keyBase64) : undefined,
      keyBase64,
      filter: options.filters,
    });
  }

  /** Adds a worker whose cursor is in `store`. All workers of `group` must use that database. */
  joinGroup<Transaction>(
    topic: string,
    group: string,
    options: GroupOptions & { store: CheckpointStore<Transaction> },
  ): Promise<TransactionalWorker<Transaction>>;
  /** Adds a worker to `group`, and creates the group if it does not exist. */
  joinGroup(topic: string, group: string, options?: GroupOptions): Promise<Worker>;
  async joinGroup<Transaction>(
    topic: string,
    name: string,
    options: GroupOptions & { store?: CheckpointStore<Transaction> } = {},
  ): Promise<Worker | TransactionalWorker<Transaction>> {
    const worker = options.store
      ? new TransactionalWorker(this.#transport, { topic, name }, options, options.store)
      : new Worker(this.#transport, { topic, name }, options);
    return this.#addResource(await Worker.startWorker(worker));
  }

  /**
   * Returns the latest retained record of `key`, if there is one. It is at least as new as any
   * record of that key that was acknowledged before the call.
   */
  async getLatest(topic: string, key: string | Uint8Array): Promise<ConsumerRecord | undefined> {
    try {
      const { records } = await this.#transport.sendToAnyBroker<{ records: [RecordRow] }>({
        method: "GET",
        path: ["topics", topic, "latest"],
        query: { keyBase64: encodeBase64(key) },
        requiredFields: ["records"],
      });
      return createRecord(records[0]);
    } catch (error) {
      if (error instanceof RangelogError && error.code === "KEY_NOT_FOUND") {
        return undefined;
      }
      throw error;
    }
  }

  /** Returns the cursor that `start` means now. */
  resolveCursor(topic: string, start: Start): Promise<string> {
    const query = { from: formatStart(start) };
    return this.#requestCursor({ method: "GET", path: ["topics", topic, "cursor"], query });
  }

  /** Returns cursors for disjoint slices that together cover the keys of `cursor`. */
  async splitCursor(cursor: string, sliceCount: number): Promise<string[]> {
    const request: Request = {
      method: "POST",
      path: ["cursors", "split"],
      body: { cursor, count: sliceCount },
      requiredFields: ["cursors"],
    };
    return (await this.#transport.sendToAnyBroker<{ cursors: string[] }>(request)).cursors;
  }

  /** Returns a cursor over the keys of all `cursors`, at the latest position of each key. */
  mergeCursors(cursors: readonly string[]): Promise<string> {
    return this.#requestCursor({ method: "POST", path: ["cursors", "merge"], body: { cursors } });
  }

  /** Closes the client's producers, which flushes them, its workers and its connections. */
  async close(): Promise<void> {
    const closures = this.#resources.map((resource) => resource.close());
    await Promise.allSettled(closures);
    await this.#transport.close();
    await Promise.all(closures);
  }

  /**
   * Returns the present end of a key, or of a cursor's keys. No other key must be available. Only a
   * poll can select keys. The consumer's own poll reports what is wrong with `cursor`.
   */
  async #resolveEnd(topic: string, cursor?: string, keyBase64?: string): Promise<string> {
    if (keyBase64 !== undefined || cursor !== undefined) {
      const start = keyBase64 === undefined ? { cursor } : { from: "latest" };
      try {
        const { end } = await this.#transport.sendToAnyBroker<{ end?: string }>({
          method: "GET",
          path: ["topics", topic, "records"],
          query: { ...start, keyBase64, untilEnd: "true", maxRecords: 1, timeout: "0s" },
          pollTimeoutMillis: END_POLL_TIMEOUT_MILLIS,
        });
        if (end !== undefined) {
          return end;
        }
      } catch (error) {
        if (!(error instanceof CursorError || error instanceof DataLostError)) {
          throw error;
        }
      }
    }
    return this.resolveCursor(topic, "latest");
  }

  async #requestCursor(request: Request): Promise<string> {
    const checked = { ...request, requiredFields: ["cursor"] };
    return (await this.#transport.sendToAnyBroker<{ cursor: string }>(checked)).cursor;
  }

  #addResource<T extends Resource>(resource: T): T {
    this.#resources = [...this.#resources.filter((kept) => !kept.isClosed), resource];
    return resource;
  }
}
