package io.rangelog.cli;

import io.rangelog.bench.Demo;
import io.rangelog.cli.common.StandardStreams;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

@Command(
    name = "demo",
    description =
        "Runs parcel traffic through a surge and a broker kill on a temporary cluster, and"
            + " verifies every record.")
final class DemoCommand implements Callable<Integer> {
  private final StandardStreams streams;

  DemoCommand(StandardStreams streams) {
    this.streams = streams;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    BenchCommand.requirePromisesKept(Demo.runDemo(streams.createOutputPrinter(), streams.error()));
    return 0;
  }
}
