package io.rangelog.cli.admin;

import io.rangelog.protocol.proto.RestoreCluster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that tell a new {@code cluster restore} of data directories from a repeated one. */
final class RepetitionOptions {
  @Option(
      names = "--name",
      paramLabel = "NAME",
      description =
          "A name for this restore of snapshots. A new name declares a new restore, and a used one repeats that restore.")
  private @Nullable String name;

  @Option(
      names = "--repeat",
      description = "No broker has resumed from a snapshot since the previous command.")
  private boolean isRepetition;

  RestoreCluster createRequest() {
    if (name == null) {
      return RestoreCluster.newBuilder().setIsRepetition(isRepetition).build();
    }
    if (name.isEmpty()) {
      throw new IllegalArgumentException("--name must not be empty");
    }
    return RestoreCluster.newBuilder().setName(name).build();
  }
}
