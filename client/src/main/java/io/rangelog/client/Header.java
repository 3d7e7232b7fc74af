package io.rangelog.client;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An immutable named value of a record. Headers keep their order, and names may repeat. */
public final class Header {
  private final String name;
  private final byte[] value;

  public Header(String name, byte[] value) {
    this.name = Objects.requireNonNull(name, "name");
    this.value = value.clone();
  }

  public String getName() {
    return name;
  }

  /** Returns a copy of the value. */
  public byte[] getValue() {
    return value.clone();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Header header
        && name.equals(header.name)
        && Arrays.equals(value, header.value);
  }

  @Override
  public int hashCode() {
    return 31 * name.hashCode() + Arrays.hashCode(value);
  }

  @Override
  public String toString() {
    return name + "=" + HexFormat.of().formatHex(value);
  }
}
