package io.rangelog.cli.common;

/** A failure with an error code that the client library does not have. */
public final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CommandException(String code, String detail) {
    super(code + ": " + detail);
  }

  public CommandException(String code, Throwable cause) {
    super(code + ": " + cause.getMessage(), cause);
  }
}
