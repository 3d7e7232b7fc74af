package io.rangelog.broker.security;

import java.util.Locale;

/** What a token may do with a topic. No right implies another. */
public enum Right {
  PRODUCE,
  CONSUME,
  ADMIN;

  /** Returns the name in the tokens file and in messages. */
  public String getKeyword() {
    return name().toLowerCase(Locale.ROOT);
  }
}
