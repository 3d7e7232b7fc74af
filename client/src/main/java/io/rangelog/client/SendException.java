package io.rangelog.client;

/** A failed send. The record is stored once or not at all. */
public final class SendException extends RangelogException {
  private static final long serialVersionUID = 1;

  /** What is known about the record. */
  public enum Outcome {
    /** This send did not store the record and never will. */
    NOT_STORED,
    /** The record may be stored, now or later. Repeating its producer ID and sequence is safe. */
    UNKNOWN
  }

  private final Outcome outcome;

  public SendException(ErrorCode code, Outcome outcome, String detail) {
    super(code, detail + " (outcome " + outcome + ")");
    this.outcome = outcome;
  }

  public Outcome getOutcome() {
    return outcome;
  }
}
