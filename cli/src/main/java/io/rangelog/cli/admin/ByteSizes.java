package io.rangelog.cli.admin;

import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text form of sizes, such as {@code 4096}, {@code 500MB} and {@code 2GiB}. */
public final class ByteSizes {
  private static final String PREFIXES = "KMGTP";
  private static final Pattern FORMAT = Pattern.compile("([0-9]+)(?:B|([KMGTP])(i?)B)?");

  private ByteSizes() {}

  public static long parseSize(String optionName, String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (matcher.matches()) {
      int exponent = matcher.group(2) == null ? 0 : PREFIXES.indexOf(matcher.group(2)) + 1;
      BigInteger base = BigInteger.valueOf("i".equals(matcher.group(3)) ? 1024 : 1000);
      BigInteger sizeBytes = new BigInteger(matcher.group(1)).multiply(base.pow(exponent));
      if (sizeBytes.bitLength() < Long.SIZE) {
        return sizeBytes.longValue();
      }
    }
    throw new IllegalArgumentException(
        optionName
            + " must be a whole number of bytes below 2^63, such as 4096, 500MB or 2GiB, but is '"
            + text
            + "'");
  }
}
