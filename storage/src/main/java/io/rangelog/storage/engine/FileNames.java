package io.rangelog.storage.engine;

import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names the files of a data directory. A file number is never used twice. Thread-safe. */
final class FileNames {
  static final String MANIFEST = "manifest";
  static final String NEXT_MANIFEST = "manifest.next";
  static final String COPY_SUFFIX = ".copy";
  static final Pattern CATALOG = Pattern.compile("catalog-(\\d{1,18})");
  static final Pattern STREAM_DATA = Pattern.compile("stream-([0-9a-f]{16})-(\\d{1,18})\\.data");
  static final Pattern STREAM_FILE =
      Pattern.compile("stream-([0-9a-f]{16})-(\\d{1,18})\\.(?:data|index|keys|gap)");
  static final Pattern STREAM_GAP = Pattern.compile("stream-([0-9a-f]{16})-(\\d{1,18})\\.gap");

  /** Matches the catalog, state and stream files, and captures the file number. */
  private static final Pattern NUMBERED =
      Pattern.compile(
          "(?:catalog|state-[a-z0-9-]+|stream-[0-9a-f]{16})-(\\d{1,18})(?:\\.data|\\.index|\\.keys|\\.gap|\\.copy)?");

  private final AtomicLong nextNumber = new AtomicLong(1);

  static String getCatalogName(long fileNumber) {
    return "catalog-" + fileNumber;
  }

  static String getStateFileName(String logName, long fileNumber) {
    return "state-" + logName + "-" + fileNumber;
  }

  /** Returns the number of a catalog, state or stream file, or 0 for any other name. */
  static long parseNumber(String name) {
    Matcher matcher = NUMBERED.matcher(name);
    return matcher.matches() ? Long.parseLong(matcher.group(1)) : 0;
  }

  long allocateNumber() {
    return nextNumber.getAndIncrement();
  }

  long getNextNumber() {
    return nextNumber.get();
  }

  void reserveNumber(long fileNumber) {
    nextNumber.accumulateAndGet(fileNumber + 1, Math::max);
  }
}
