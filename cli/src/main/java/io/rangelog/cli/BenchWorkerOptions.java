package io.rangelog.cli;

import io.rangelog.bench.BenchRunner.GroupOptions;
import io.rangelog.bench.scenario.GeneratorShare;
import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that divide a benchmark among several processes. */
public final class BenchWorkerOptions {
  private static final Pattern ADDRESS = Pattern.compile("(\\S+):(\\d{1,5})");

  @Option(
      names = "--worker-count",
      paramLabel = "N",
      description = "Generator processes that share the run (default: 1).")
  private int workerCount = 1;

  @Option(
      names = "--worker-index",
      paramLabel = "I",
      description = "This process, from 0. Worker 0 writes the report (default: 0).")
  private int workerIndex;

  @Option(
      names = "--coordinator",
      paramLabel = "HOST:PORT",
      description = "Where worker 0 listens, and the other workers connect.")
  private @Nullable String coordinator;

  /** Returns null for a run in one process. */
  public @Nullable GroupOptions getGroupOptions() {
    GeneratorShare share = new GeneratorShare(workerIndex, workerCount);
    if (coordinator == null) {
      if (workerCount > 1) {
        throw new IllegalArgumentException(
            "--worker-count " + workerCount + " requires --coordinator");
      }
      return null;
    }
    Matcher matcher = ADDRESS.matcher(coordinator);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "--coordinator must have the form HOST:PORT, but is '" + coordinator + "'");
    }
    InetSocketAddress address =
        new InetSocketAddress(matcher.group(1), Integer.parseInt(matcher.group(2)));
    if (address.isUnresolved()) {
      throw new IllegalArgumentException(
          "--coordinator names the unknown host " + matcher.group(1));
    }
    return new GroupOptions(share, address);
  }
}
