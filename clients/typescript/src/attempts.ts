import { type ErrorResponse, UnavailableError } from "./errors.js";

type Failure = ErrorResponse & { lines: number[] };

export interface ProduceResponse {
  topicId?: string;
  sendTime?: string;
  throttled?: boolean;
  duplicateLines: number[];
  failures: Failure[];
}

/** A line that has failed with one of these codes may succeed in a repeat. */
const TEMPORARY_CODES = ["BUFFER_FULL", "CLOSED", "INTERNAL", "KEY_UNAVAILABLE", "TIMEOUT"];

export function findTemporaryFailure(response: ProduceResponse): Failure | undefined {
  return response.failures.find(({ code }) => TEMPORARY_CODES.includes(code));
}

/** Combines the responses to the repeats of one request. A line is stored once any says so. */
export class BatchAttempts {
  /** Set by an attempt that may have stored any line, without a response that says which. */
  hasUnknownAttempt = false;
  hasResponse = false;
  #duplicateLines: number[] = [];
  #failures: Failure[] = [];
  readonly #unknownLines = new Set<number>();

  constructor(private readonly lineCount: number) {}

  /** Throws UnavailableError if the request should be repeated. */
  addResponse(response: ProduceResponse): void {
    const pending = this.hasResponse && new Set(this.#listPendingLines());
    const keepPending = (lines: number[]) =>
      pending ? lines.filter((n) => pending.has(n)) : lines;
    this.hasResponse = true;
    this.#duplicateLines = this.#duplicateLines.concat(keepPending(response.duplicateLines));
    this.#failures = response.failures
      .map((failure) => ({ ...failure, lines: keepPending(failure.lines) }))
      .filter(({ lines }) => lines.length > 0);
    for (const { outcome, lines } of this.#failures) {
      for (const line of outcome === "NOT_STORED" ? [] : lines) {
        this.#unknownLines.add(line);
      }
    }
    // The repeat of a stored line can fail too, and then stops the later lines of its key.
    const temporary = findTemporaryFailure(response);
    if (temporary && this.#failures.length > 0) {
      const { code, message } = temporary;
      throw new UnavailableError({ code, message, failures: this.#failures });
    }
  }

  /** Fails the lines that are not stored, unless `error` is that of `addResponse`. */
  addFinalError(error: ErrorResponse): void {
    if (!(this.hasResponse && error.failures)) {
      this.#failures = [{ ...error, lines: this.#listPendingLines() }];
    }
  }

  createResponse(): ProduceResponse {
    const isUnknown = (line: number) => this.hasUnknownAttempt || this.#unknownLines.has(line);
    const failures = this.#failures.flatMap(({ lines, ...failure }) => [
      { ...failure, outcome: "UNKNOWN", lines: lines.filter(isUnknown) },
      { ...failure, outcome: "NOT_STORED", lines: lines.filter((line) => !isUnknown(line)) },
    ]);
    return {
      duplicateLines: this.#duplicateLines,
      failures: failures.filter(({ lines }) => lines.length > 0),
    };
  }

  #listPendingLines(): number[] {
    return this.hasResponse
      ? this.#failures.flatMap(({ lines }) => lines)
      : Array.from({ length: this.lineCount }, (_, index) => index + 1);
  }
}
