import { randomUUID } from "node:crypto";
import { setImmediate } from "node:timers/promises";
import { types } from "node:util";
import { BatchAttempts, findTemporaryFailure, type ProduceResponse } from "./attempts.js";
import { type ErrorResponse, hasCode, RangelogError, SendError } from "./errors.js";
import { unreportedSends } from "./exit.js";
import type { Request, Transport } from "./transport.js";

const MAX_BATCH_BYTES = 1 << 20;
const MAX_BATCH_COUNT = 64;
// An escaped character takes up to six bytes, so a longer text could exceed the limit of a request.
const MAX_TEXT_LENGTH = 64 << 10;
// Brokers accept a send time for at least two minutes, which must also cover the batch's retries.
const MAX_SEND_TIME_AGE_MILLIS = 10_000;
// A broker fails a line after this time, which excludes the delay by a quota.
const BROKER_SEND_TIMEOUT_MILLIS = 30_000;
const SENDS_PER_YIELD = 256;
const MAX_SEQUENCE = 2n ** 63n - 2n;
/** A request that has failed with one of these codes, and without `failures`, has stored nothing. */
const NOT_STORED_CODES = [
  "HOST_NOT_ALLOWED",
  "INVALID_ARGUMENT",
  "MALFORMED_INPUT",
  "MALFORMED_REQUEST",
  "OVERLOADED",
  "PERMISSION_DENIED",
  "RECORD_TOO_LARGE",
  "REQUEST_TOO_LARGE",
  "RESOURCE_EXHAUSTED",
  "TLS_FAILED",
  "TOPIC_NOT_FOUND",
  "TOPIC_REPLACED",
  "UNAUTHENTICATED",
  "UNSUPPORTED_VERSION",
  "WRONG_CLUSTER",
];

/** A string is stored as UTF-8. */
type Bytes = string | Uint8Array;

export type SendResult = "APPENDED" | "DUPLICATE";

export interface SendOptions {
  headers?: Record<string, Bytes> | Iterable<readonly [string, Bytes]>;
  /** Is required exactly if the producer has a `producerId`. */
  sequence?: number | bigint;
}

/** One request. */
interface Batch {
  /** Queued strings would survive several garbage collections, so each line is encoded at once. */
  buffer: Buffer;
  sizeBytes: number;
  lineCount: number;
  isSealed: boolean;
  /** The outcomes other than APPENDED, by line number from 1. It is never rejected. */
  outcomes: Promise<Map<number, "DUPLICATE" | SendError>>;
}

/**
 * Stores the records of each key in send order, and none twice. One request is in flight at a time,
 * and the records that are sent meanwhile form the next. It sends only to the topic that has the
 * name at its first send.
 */
export class Producer {
  readonly #hasOwnSequences: boolean;
  readonly #batches: Batch[] = [];
  #producerId: string;
  #topicId: string | undefined;
  #sendTime: string | undefined;
  #isEstablished = false;
  #lookupTimes = { monotonicMillis: 0, wallMillis: 0 };
  #nextSequence = 0;
  #throttledMillis = 0;
  #sendCountSinceYield = 0;
  #unreportedError: SendError | undefined;
  #isClosed = false;

  constructor(
    private readonly transport: Transport,
    private readonly topic: string,
    producerId: string | undefined,
  ) {
    this.#hasOwnSequences = producerId === undefined;
    this.#producerId = producerId ?? createProducerId();
  }

  get isClosed(): boolean {
    return this.#isClosed;
  }

  /**
   * Queues a record. The promise may be ignored, because `flush` also reports a failure.
   *
   * @throws SendError with BUFFER_FULL if 64 MiB are queued; see `waitForSpace`
   */
  send(key: Bytes, value: Bytes, options: SendOptions = {}): Promise<SendResult> {
    const sequence = this.#selectSequence(options.sequence);
    const fields = `${encodeField("key", key)},${encodeField("value", value)}`;
    const line = `{"sequence":${sequence},${fields}${encodeHeaders(options.headers)}}\n`;
    const batch = this.#reserveSpace(Buffer.byteLength(line));
    batch.sizeBytes += batch.buffer.write(line, batch.sizeBytes);
    const lineNumber = ++batch.lineCount;
    this.#sendCountSinceYield++;
    unreportedSends.pendingRecordCount++;
    const result = batch.outcomes.then((outcomes): SendResult => {
      const outcome = outcomes.get(lineNumber) ?? "APPENDED";
      if (outcome instanceof SendError) {
        result.catch(() => {});
        throw outcome;
      }
      return outcome;
    });
    return result;
  }

  /** Waits until at most 16 MiB are queued. */
  async waitForSpace(): Promise<void> {
    // A loop that awaits only settled promises would keep the event loop from sending any request.
    if (this.#sendCountSinceYield >= SENDS_PER_YIELD) {
      this.#sendCountSinceYield = 0;
      await setImmediate();
    }
    while (this.#batches.length > MAX_BATCH_COUNT / 4) {
      await this.#batches[0]?.outcomes;
    }
  }

  /** Waits for all earlier sends, and throws the first SendError since the last flush. */
  async flush(): Promise<void> {
    const outcomes = await Promise.all(this.#batches.map((batch) => batch.outcomes));
    // A concurrent flush may have taken the error of a batch that this one has waited for.
    const error =
      this.#unreportedError ??
      outcomes.flatMap((map) => [...map.values()]).find((outcome) => outcome !== "DUPLICATE");
    this.#setUnreportedError(undefined);
    if (error) {
      throw error;
    }
  }

  /** Refuses further sends, and flushes. */
  close(): Promise<void> {
    this.#isClosed = true;
    return this.flush();
  }

  #setUnreportedError(error: SendError | undefined): void {
    unreportedSends.failedProducerCount += (error ? 1 : 0) - (this.#unreportedError ? 1 : 0);
    this.#unreportedError = error;
  }

  #readTimeoutClock(): number {
    return performance.now() - this.#throttledMillis;
  }

  #selectSequence(sequence: number | bigint | undefined): number | bigint {
    if ((sequence === undefined) !== this.#hasOwnSequences) {
      throw new TypeError("sequence must be passed exactly if the producer has a producerId");
    }
    if (sequence === undefined) {
      return this.#nextSequence++;
    }
    const isExact = typeof sequence === "bigint" || Number.isSafeInteger(sequence);
    if (!isExact || sequence < 0 || sequence > MAX_SEQUENCE) {
      throw new RangeError(
        `sequence must be a safe integer or bigint from 0 to ${MAX_SEQUENCE}, but is ${sequence}`,
      );
    }
    return sequence;
  }

  #reserveSpace(sizeBytes: number): Batch {
    if (this.#isClosed) {
      throw new SendError({
        code: "CLOSED",
        message: "the producer is closed",
        outcome: "NOT_STORED",
      });
    }
    const lastBatch = this.#batches.at(-1);
    const fits =
      lastBatch && !lastBatch.isSealed && lastBatch.sizeBytes + sizeBytes <= MAX_BATCH_BYTES;
    const batch = fits ? lastBatch : this.#addBatch();
    const neededBytes = batch.sizeBytes + sizeBytes;
    if (neededBytes > batch.buffer.length) {
      const capacityBytes = Math.max(neededBytes, Math.min(4 * neededBytes, MAX_BATCH_BYTES));
      batch.buffer = Buffer.concat([batch.buffer], capacityBytes);
    }
    return batch;
  }

  #addBatch(): Batch {
    if (this.#batches.length >= MAX_BATCH_COUNT) {
      const message = `${MAX_BATCH_COUNT} batches are queued; await waitForSpace() between sends`;
      throw new SendError({ code: "BUFFER_FULL", message, outcome: "NOT_STORED" });
    }
    const deadlineMillis = this.#readTimeoutClock() + this.transport.retryTimeoutMillis;
    const previous: Promise<unknown> = this.#batches.at(-1)?.outcomes ?? setImmediate();
    const batch: Batch = {
      buffer: Buffer.alloc(0),
      sizeBytes: 0,
      lineCount: 0,
      isSealed: false,
      outcomes: previous.then(async () => {
        batch.isSealed = true;
        const response = await this.#sendLines(batch, deadlineMillis);
        this.#batches.shift();
        unreportedSends.pendingRecordCount -= batch.lineCount;
        const failedCount = response.failures.reduce((sum, { lines }) => sum + lines.length, 0);
        this.#isEstablished ||= failedCount < batch.lineCount;
        return this.#readOutcomes(response);
      }),
    };
    this.#batches.push(batch);
    return batch;
  }

  /**
   * No record is sent without the topic's ID, so no late copy can reach a later topic. A send time
   * makes the producer's ID temporary, so that brokers can forget it early.
   */
  async #lookUpTopic(origin: string, timeoutMillis: number): Promise<void> {
    // The monotonic clock stands still while the machine is suspended.
    const times = { monotonicMillis: performance.now(), wallMillis: Date.now() };
    const ageMillis = Math.max(
      times.monotonicMillis - this.#lookupTimes.monotonicMillis,
      times.wallMillis - this.#lookupTimes.wallMillis,
    );
    if (!this.#topicId || (this.#hasOwnSequences && ageMillis > MAX_SEND_TIME_AGE_MILLIS)) {
      this.#sendTime = undefined;
      const response = await this.#postBody(origin, Buffer.alloc(0), timeoutMillis);
      this.#topicId = response.topicId ?? this.#topicId;
      this.#sendTime = this.#hasOwnSequences ? response.sendTime : undefined;
      this.#lookupTimes = times;
    }
  }

  #postBody(origin: string, body: Buffer, timeoutMillis: number): Promise<ProduceResponse> {
    const request: Request = {
      method: "POST",
      path: ["topics", this.topic, "records"],
      query: {
        producerId: this.#producerId,
        topicId: this.#topicId,
        sendTime: this.#sendTime,
        // A topic that refuses new producers may have forgotten this one.
        established: this.#sendTime && this.#isEstablished ? "true" : undefined,
      },
      body,
      requiredFields: ["duplicateLines", "failures"],
    };
    return this.transport.sendRequest(origin, request, timeoutMillis);
  }

  /** Reports any error as a failure of all lines. */
  async #sendLines(batch: Batch, deadlineMillis: number): Promise<ProduceResponse> {
    const body = batch.buffer.subarray(0, batch.sizeBytes);
    const attempts = new BatchAttempts(batch.lineCount);
    let previousEndMillis = performance.now();
    // Only the keepalives of a throttled request let it last longer than its timeout.
    const excludeQuotaDelay = (isThrottled: unknown, maxSilentEndMillis: number) => {
      const startMillis = isThrottled ? previousEndMillis : maxSilentEndMillis;
      previousEndMillis = performance.now();
      this.#throttledMillis += Math.max(0, previousEndMillis - startMillis);
    };
    const postLines = async (origin: string, timeoutMillis: number) => {
      // All copies that can be stored must have the same send time, or none.
      if (!(attempts.hasUnknownAttempt || attempts.hasResponse)) {
        await this.#lookUpTopic(origin, timeoutMillis);
      }
      const maxSilentEndMillis = performance.now() + timeoutMillis;
      const response = await this.#postBody(origin, body, timeoutMillis).catch((error) => {
        const fields = error instanceof RangelogError ? error.response : undefined;
        if (fields?.failures) {
          return fields as ErrorResponse & ProduceResponse;
        }
        excludeQuotaDelay(fields?.throttled, maxSilentEndMillis);
        attempts.hasUnknownAttempt ||= !hasCode(error, ...NOT_STORED_CODES);
        throw error;
      });
      if (response.throttled && findTemporaryFailure(response)) {
        // The lines have also waited for their keys, or the repeats would never end.
        excludeQuotaDelay(false, maxSilentEndMillis - timeoutMillis + BROKER_SEND_TIMEOUT_MILLIS);
      } else {
        excludeQuotaDelay(response.throttled, maxSilentEndMillis);
      }
      // Each copy stores a prefix of each key's lines, so a repeat keeps their order.
      attempts.addResponse(response);
    };
    await this.transport
      .runWithFailover(postLines, deadlineMillis, () => this.#readTimeoutClock())
      .catch((error) => {
        const isKnown = error instanceof RangelogError;
        attempts.hasUnknownAttempt ||= !isKnown;
        attempts.addFinalError(
          isKnown ? error.response : { code: "INTERNAL", message: `${error}` },
        );
      });
    return attempts.createResponse();
  }

  #readOutcomes(response: ProduceResponse): Awaited<Batch["outcomes"]> {
    const outcomes: Awaited<Batch["outcomes"]> = new Map(
      response.duplicateLines.map((line) => [line, "DUPLICATE"]),
    );
    for (const { lines, ...failure } of response.failures) {
      const error = new SendError(failure);
      this.#setUnreportedError(this.#unreportedError ?? error);
      for (const line of lines) {
        outcomes.set(line, error);
      }
      if (failure.code === "STALE_SEQUENCE" && this.#hasOwnSequences) {
        // Keys that have lost their producer state accept only IDs that are newer.
        this.#producerId = createProducerId();
        this.#lookupTimes.wallMillis = 0;
      }
    }
    return outcomes;
  }
}

function createProducerId(): string {
  return `node-${randomUUID()}~since-${Math.floor(Date.now() / 1000)}`;
}

function encodeField(name: string, data: Bytes): string {
  return typeof data === "string" && data.length <= MAX_TEXT_LENGTH && data.isWellFormed()
    ? `"${name}":${JSON.stringify(data)}`
    : `"${name}Base64":"${encodeBase64(data)}"`;
}

export function encodeBase64(data: Bytes): string {
  // Buffer.from would replace an unpaired surrogate, and truncate the elements of another array.
  if (typeof data === "string" ? !data.isWellFormed() : !types.isUint8Array(data)) {
    throw new TypeError("a key or value must be a Uint8Array or a well-formed string");
  }
  return Buffer.from(data).toString("base64");
}

function encodeHeaders(headers: SendOptions["headers"]): string {
  if (!headers) {
    return "";
  }
  const pairs = Symbol.iterator in headers ? [...headers] : Object.entries(headers);
  const entries = pairs.map(([name, value]) => {
    // The broker would refuse the whole request.
    if (typeof name !== "string" || !name.isWellFormed()) {
      throw new TypeError(
        `a header name must be a well-formed string, but is ${JSON.stringify(name)}`,
      );
    }
    return { name, valueBase64: encodeBase64(value) };
  });
  return `,"headers":${JSON.stringify(entries)}`;
}
