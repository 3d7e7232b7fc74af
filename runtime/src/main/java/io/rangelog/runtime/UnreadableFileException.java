package io.rangelog.runtime;

import java.io.IOException;

/** The read of a range of a file failed. The error may be transient, with all bytes intact. */
public final class UnreadableFileException extends IOException {
  private static final long serialVersionUID = 1;

  private final String fileName;
  private final long offsetBytes;
  private final int sizeBytes;

  public UnreadableFileException(
      String fileName, long offsetBytes, int sizeBytes, IOException cause) {
    super(
        "cannot read %d bytes at offset %d of %s: %s"
            .formatted(sizeBytes, offsetBytes, fileName, cause.getMessage()),
        cause);
    this.fileName = fileName;
    this.offsetBytes = offsetBytes;
    this.sizeBytes = sizeBytes;
  }

  public String getFileName() {
    return fileName;
  }

  public long getOffsetBytes() {
    return offsetBytes;
  }

  public int getSizeBytes() {
    return sizeBytes;
  }
}
