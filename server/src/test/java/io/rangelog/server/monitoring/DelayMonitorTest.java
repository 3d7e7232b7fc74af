package io.rangelog.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DelayMonitorTest {
  @TempDir private Path directory;

  @Test
  void secondFieldIsTheRunQueueTime() throws IOException {
    Path file = Files.writeString(directory.resolve("schedstat"), "10 20 3\n");

    assertThat(DelayMonitor.readRunQueueNanos(file)).hasValue(20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "10\n", "10  20", "version 15\n"})
  void otherFormatIsIgnored(String contents) throws IOException {
    Path file = Files.writeString(directory.resolve("schedstat"), contents);

    assertThat(DelayMonitor.readRunQueueNanos(file)).isEmpty();
  }
}
