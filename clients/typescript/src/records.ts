export type Start = "earliest" | "latest" | Date;

export interface ConsumerRecord {
  /** Like `value`, it is a view of the whole response, so copy it to keep it for long. */
  readonly key: Buffer;
  readonly value: Buffer;
  /** Is null if another client wrote undecodable header bytes. */
  readonly headers: readonly (readonly [name: string, value: Buffer])[] | null;
  readonly appendTimeNanos: bigint;
}

export interface PollOptions {
  /** How long to wait for a record; by default, 5,000. */
  timeoutMillis?: number;
  maxRecords?: number;
}

export const DEFAULT_POLL_TIMEOUT_MILLIS = 5000;

export type RecordRow = [Buffer, Buffer, [Buffer, Buffer][] | null, bigint];

export function createRecord([key, value, pairs, appendTimeNanos]: RecordRow): ConsumerRecord {
  const headers = pairs?.map(([name, bytes]) => [name.toString(), bytes] as const) ?? null;
  return { key, value, headers, appendTimeNanos };
}

export function formatStart(start: Start = "earliest"): string {
  return start instanceof Date ? start.toISOString() : start;
}
