package io.rangelog.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.broker.cluster.ClusterConfig;
import io.rangelog.gateway.Gateway;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.server.HttpListener;
import io.rangelog.server.LocalClients;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class HttpOptionsTest {
  private static final String ANY_PORT = "--http-listen=127.0.0.1:0";

  @Test
  void defaultPortFollowsTheNativePortAndYieldsToAnotherListener() throws IOException {
    int port;
    try (Gateway first = openGateway(7400, ANY_PORT)) {
      port = first.getPort();
      try (Gateway second = openGateway(port - 1000)) {
        assertThat(second.getPort()).isNotEqualTo(port);
      }
      assertThatThrownBy(() -> openGateway(7400, "--http-listen=127.0.0.1:" + port))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("cannot listen for HTTP on 127.0.0.1:" + port);
    }
    try (Gateway gateway = openGateway(port - 1000)) {
      assertThat(gateway.getPort()).isEqualTo(port);
    }
  }

  @Test
  void restartKeepsTheFreePortThatItSelected(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("url");
    int port;
    try (Gateway gateway = openGateway(7400, ANY_PORT, "--http-url-file=" + file)) {
      port = gateway.getPort();
    }
    try (Gateway gateway = openGateway(7400, ANY_PORT, "--http-url-file=" + file)) {
      assertThat(gateway.getPort()).isEqualTo(port);
      assertThat(file).hasContent("http://127.0.0.1:" + port);
    }
    assertThat(openGateway(7400, "--http-listen=off", "--http-url-file=" + file)).isNull();
    assertThat(file).doesNotExist();
  }

  @Test
  void refusesUnprotectedAddressAndWildcardOrigin() {
    assertThatThrownBy(() -> openGateway(7400, "--http-listen=0.0.0.0:0"))
        .hasMessageContainingAll("listening on 0.0.0.0, beyond loopback", "--insecure");
    assertThatThrownBy(() -> openGateway(7400, ANY_PORT, "--http-allow-origins=*"))
        .hasMessageContaining("https://HOST[:PORT]");
  }

  @Test
  void listsMayHaveSpacesAroundTheirCommas() {
    CommandLine.ParseResult result =
        new CommandLine(new HttpOptions()).parseArgs("--http-allow-hosts=a.example , b.example");
    assertThat(result.matchedOptionValue("--http-allow-hosts", List.<String>of()))
        .containsExactly("a.example", "b.example");
  }

  /** The gateway gets no request, so it never connects to {@code nativePort}. */
  private static Gateway openGateway(int nativePort, String... arguments) throws IOException {
    String address = "127.0.0.1:" + nativePort;
    ClusterConfig cluster = ClusterConfig.createDefault(0, "rack", address, List.of(address));
    return CommandLine.populateCommand(new HttpOptions(), arguments)
        .openListener(
            cluster,
            new SecurityOptions(),
            null,
            MemoryBudgets.createDefault(),
            new LocalClients(cluster, null))
        .map(HttpListener::gateway)
        .orElse(null);
  }
}
