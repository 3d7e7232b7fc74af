/** The body of an error response. */
export interface ErrorResponse {
  readonly code: string;
  readonly message: string;
  readonly [field: string]: unknown;
}

/** A failure with a `code` of the HTTP API. */
export class RangelogError extends Error {
  readonly code: string;

  constructor(
    readonly response: ErrorResponse,
    options?: ErrorOptions,
  ) {
    super(`${response.code}: ${response.message}`, options);
    this.name = new.target.name;
    this.code = response.code;
  }
}

/** The broker refused an argument. */
export class InvalidArgumentError extends RangelogError {}

/** The token is unknown or lacks a right, or the broker's certificate is not trusted. */
export class AccessError extends RangelogError {}

/** The topic or group does not exist. */
export class NotFoundError extends RangelogError {}

/** The cursor is damaged, has expired, or belongs to another topic. */
export class CursorError extends RangelogError {}

/** No broker completed the request in time. The call may be repeated. */
export class UnavailableError extends RangelogError {}

/** An operator has accepted the possible loss of the next records. */
export class DataLostError extends RangelogError {
  /** The cursor from which a new consumer continues after the loss. */
  get resumeCursor(): string {
    return String(this.response.resumeCursor);
  }
}

/** A record was not acknowledged. */
export class SendError extends RangelogError {
  /** UNKNOWN means that the record is stored once or not at all. */
  get outcome(): "NOT_STORED" | "UNKNOWN" {
    return this.response.outcome === "NOT_STORED" ? "NOT_STORED" : "UNKNOWN";
  }
}

const TYPES_BY_CODE: [RegExp, typeof RangelogError][] = [
  [/^INVALID_ARGUMENT$/, InvalidArgumentError],
  [/^(UNAUTHENTICATED|PERMISSION_DENIED)$/, AccessError],
  [/^(TOPIC|GROUP)_NOT_FOUND$/, NotFoundError],
  [/^CURSOR_/, CursorError],
  [/^DATA_LOST$/, DataLostError],
  [/^(CLOSED|INTERNAL|OVERLOADED|RESOURCE_EXHAUSTED|TIMEOUT|TOPIC_REPLACED)$/, UnavailableError],
  [/^WRONG_CLUSTER$/, UnavailableError],
  // These have a status from 500, with which an unlisted code counts as a proxy's, and is retried.
  [/^(ARCHIVE_DAMAGED|DATA_LOSS_NOT_ACCEPTED|INSUFFICIENT_REDUNDANCY)$/, RangelogError],
  [/^(MALFORMED_HEADERS|TOO_MANY_PRODUCERS|UNSUPPORTED_VERSION)$/, RangelogError],
];

export function findErrorType(code: string): typeof RangelogError | undefined {
  return TYPES_BY_CODE.find(([pattern]) => pattern.test(code))?.[1];
}

export function createError(response: ErrorResponse): RangelogError {
  return new (findErrorType(response.code) ?? RangelogError)(response);
}

export function hasCode(error: unknown, ...codes: string[]): error is RangelogError {
  return error instanceof RangelogError && codes.includes(error.code);
}
