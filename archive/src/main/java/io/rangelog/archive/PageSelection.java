package io.rangelog.archive;

import io.rangelog.protocol.Block;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The pages of one row group that hold some intervals of key hashes. */
public interface PageSelection {
  /** Returns the uncompressed size of the pages. */
  long getSizeBytes();

  /** Fetches the pages, and returns what {@link ArchiveReader#readRecords} does. */
  CompletableFuture<List<Block>> readRecords();
}
