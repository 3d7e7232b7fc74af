package io.rangelog.client;

import org.jspecify.annotations.Nullable;

/** A failed client operation. The message starts with the error code. */
public class RangelogException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;
  private final String detail;

  public RangelogException(ErrorCode code, String detail) {
    this(code, detail, null);
  }

  public RangelogException(ErrorCode code, String detail, @Nullable Throwable cause) {
    super(code + ": " + detail, cause);
    this.code = code;
    this.detail = detail;
  }

  public ErrorCode getCode() {
    return code;
  }

  /** Returns the message without the error code. */
  public String getDetail() {
    return detail;
  }
}
