package io.rangelog.cli.admin;

import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.proto.RestoreFromArchive;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code cluster restore --from}. */
final class RestoreOptions {
  @Option(
      names = "--from",
      required = true,
      paramLabel = "URI",
      description = "Fill this new cluster from the backup in another cluster's archive.")
  private String uri = "";

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description = "Use the last restore point up to an ISO time, such as 2027-01-09T12:00:00Z.")
  private @Nullable Instant maxTime;

  @Option(
      names = "--occurrence",
      paramLabel = "FIRST|LAST",
      description = "Which time --at means, if the clocks have gone back and reached it twice.")
  private RestoreFromArchive.Occurrence occurrence =
      RestoreFromArchive.Occurrence.OCCURRENCE_UNSPECIFIED;

  // It lets retention free the source's objects. It is off because a drill would then delete the
  // history of a running source, so turn it on only once that is gone (journal/switches.md).
  @Option(
      names = "--take-ownership",
      description =
          "The source cluster is gone for good, so this one deletes its objects when they expire.")
  private boolean takesOwnership;

  @Option(
      names = "--source-cluster",
      paramLabel = "ID",
      description = "The cluster to restore, if the archive has backups of several.")
  private @Nullable String sourceClusterId;

  // It allows a restore after the loss of the tokens file. It is off because resends then become
  // duplicates, so turn it on only if the namespaces cannot be recreated (journal/switches.md).
  @Option(
      names = "--ignore-namespaces",
      description =
          "Restore without the source's tokens file. Resent records are then stored twice.")
  private boolean ignoresNamespaces;

  @Option(
      names = "--branch",
      paramLabel = "NUMBER",
      description =
          "The cluster to restore, if several were restored from the same data directories. 0 is the original.")
  private @Nullable Long branch;

  RestoreFromArchive createRequest() {
    RestoreFromArchive.Builder request =
        RestoreFromArchive.newBuilder()
            .setUri(uri)
            .setOccurrence(occurrence)
            .setTakeOwnership(takesOwnership)
            .setIgnoreNamespaces(ignoresNamespaces);
    if (sourceClusterId != null) {
      request.setSourceClusterId(ClusterIds.parseId(sourceClusterId));
    }
    if (branch != null) {
      request.setBranch(branch);
    }
    if (maxTime != null) {
      request.setMaxTimeNanos(
          Math.max(1, TimeUnit.NANOSECONDS.convert(Duration.between(Instant.EPOCH, maxTime))));
    }
    return request.build();
  }
}
