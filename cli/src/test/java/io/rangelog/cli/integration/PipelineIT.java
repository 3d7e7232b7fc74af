package io.rangelog.cli.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.cli.CommandResult;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.ClientSecurity;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.Outputs;
import io.rangelog.client.RangelogClient;
import io.rangelog.localcluster.LocalCredentials;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.outbox.DelegatedToken;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Commits with outputs on three broker processes with TLS and tokens. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PipelineIT {
  private static final int BROKER_COUNT = 3;
  private static final byte[] KEY = "k".getBytes(UTF_8);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(30);

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  @TempDir static Path directory;
  private static LocalCredentials credentials;

  @BeforeAll
  static void startCluster() throws Exception {
    credentials = new LocalCredentials(directory);
    credentials.createFiles();
    createToken("fraud", "--consume=scans", "--produce=alerts,audit");
    createToken("other", "--consume=*");
    CLUSTER.startCluster(
        directory, BROKER_COUNT, "--secure", "--set=warm-up=0s", "--set=cluster.shardCount=2");
    for (String topic : List.of("scans", "alerts", "audit", "secret")) {
      runAs("admin", "topic create " + topic).requireSuccess();
    }
  }

  @AfterAll
  static void killCluster() throws IOException {
    CLUSTER.killBrokers();
  }

  @Test
  void workerAndDrainHaveOnlyTheRightsOfTheWorkersToken() throws Exception {
    try (RangelogClient client = connectClient(readToken("fraud"), 0);
        GroupConsumer worker =
            client.joinGroup(
                "scans",
                "fraud",
                GroupOptions.createDefault().withSessionTimeout(Duration.ofSeconds(60)))) {
      runAs("admin", "produce scans").requireSuccess();
      assertThatThrownBy(
              () -> worker.commit(worker.poll(POLL_TIMEOUT), createOutputs("alerts", "secret")))
          .hasMessageContainingAll("PERMISSION_DENIED", "topic 'secret'");
      assertThat(worker.commit(worker.poll(POLL_TIMEOUT), createOutputs("alerts", "audit")))
          .isTrue();
      TestCluster.waitUntil(
          "the first outputs", () -> countRecords("alerts") == 1 && countRecords("audit") == 1);

      // The callback blocks the client's loop, so the right ends before the outputs are sent.
      CompletableFuture<Boolean> commit =
          worker
              .commitAsync(worker.pollNow(), createOutputs("audit", "alerts"))
              .whenComplete(
                  (_, _) -> CompletableFuture.runAsync(PipelineIT::removeProduceRight).join());
      assertThat(commit.get()).isTrue();
    }
    JsonNode blocked = waitForBlockedOutput(2);
    assertThat(blocked.get("error").asString()).contains("PERMISSION_DENIED", "topic 'audit'");
    String discard = "group discard scans fraud --output " + blocked.get("id").asString();
    assertThat(runAs("admin", "cluster status").output()).contains("degraded", discard);
    checkStagingRights();

    runAs("fraud", discard).requireFailure("PERMISSION_DENIED", "admin");
    runAs("admin", discard).requireSuccess();
    waitForBlockedOutput(1);
    setProduceRight("secret", "alerts,audit");

    TestCluster.waitUntil("the drain", () -> countRecords("alerts") == 2);
    assertThat(countRecords("audit")).isOne();
    assertThat(countRecords("secret")).isZero();
  }

  @Test
  void groupOverSeveralTopicsNeedsTheConsumeRightOnEach() throws IOException {
    try (RangelogClient client = connectClient(readToken("fraud"), 0)) {
      assertThatThrownBy(
              () ->
                  client.joinGroup(
                      List.of("scans", "secret"), "fraud.join", GroupOptions.createDefault()))
          .hasMessageContainingAll("PERMISSION_DENIED", "consume right on topic 'secret'");
    }
  }

  private static void checkStagingRights() throws IOException {
    String stagingTopic =
        runAs("fraud", "topic list")
            .output()
            .lines()
            .filter(line -> line.contains("outbox~"))
            .findFirst()
            .orElseThrow()
            .strip();
    runAs("other", "consume --until-end " + stagingTopic).requireFailure("PERMISSION_DENIED", "");
    String forgedToken =
        new DelegatedToken(Hashes.hashKey("admin".getBytes(UTF_8)) | 1, "guess").formatToken();
    try (RangelogClient client = connectClient(forgedToken, 0)) {
      assertThatThrownBy(() -> client.createProducer("secret"))
          .hasMessageContaining("UNAUTHENTICATED");
    }
  }

  private static JsonNode waitForBlockedOutput(int waitingCount) throws Exception {
    Callable<JsonNode> describe =
        () ->
            runAs("fraud", "group describe scans fraud --json")
                .requireSuccess()
                .parseOutput()
                .at("/blockedOutputs/0");
    TestCluster.waitUntil(
        waitingCount + " blocked outputs",
        () -> {
          JsonNode output = describe.call();
          return output.path("waitingCount").asInt(0) == waitingCount
              && output.get("error").asString().contains("PERMISSION_DENIED");
        });
    return describe.call();
  }

  private static void removeProduceRight() {
    assertThatCode(() -> setProduceRight("alerts,audit", "secret")).doesNotThrowAnyException();
  }

  /** Returns once each broker has loaded the change. */
  private static void setProduceRight(String oldTopics, String newTopics) throws Exception {
    String tokens =
        Files.readString(credentials.getTokensFile())
            .replace("produce=" + oldTopics, "produce=" + newTopics);
    Files.move(
        Files.writeString(directory.resolve("new-tokens"), tokens),
        credentials.getTokensFile(),
        StandardCopyOption.ATOMIC_MOVE);
    for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
      int bootstrapId = brokerId;
      TestCluster.waitUntil(
          "the new rights on broker " + brokerId,
          () -> {
            try (RangelogClient client = connectClient(readToken("fraud"), bootstrapId)) {
              return client.getAdmin().listTopics().contains("secret")
                  == newTopics.equals("secret");
            }
          });
    }
  }

  private static Outputs createOutputs(String... topics) {
    Outputs outputs = Outputs.create();
    Stream.of(topics).forEach(topic -> outputs.add(topic, KEY, KEY));
    return outputs;
  }

  private static long countRecords(String topic) throws IOException {
    return runAs("admin", "consume --until-end " + topic).requireSuccess().output().lines().count();
  }

  private static RangelogClient connectClient(String token, int brokerId) {
    ClientSecurity security =
        ClientSecurity.createTls(credentials.getCertificateFile()).withToken(token);
    return RangelogClient.connect(
        ClientConfig.createBuilder(CLUSTER.getBroker(brokerId).getAddress())
            .setSecurity(security)
            .build());
  }

  private static CommandResult runAs(String tokenName, String commandLine) throws IOException {
    return CLUSTER.tryCommand(
        "%s --tls-ca=%s --token-file=%s"
            .formatted(commandLine, credentials.getCertificateFile(), getTokenFile(tokenName)),
        "{\"key\": \"k\", \"value\": \"v\"}\n");
  }

  private static void createToken(String name, String... rights) throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of("token", "create", name, "--tokens-file=" + credentials.getTokensFile()));
    arguments.addAll(List.of(rights));
    Files.writeString(
        getTokenFile(name), CommandResult.runCommand("", arguments).requireSuccess().output());
  }

  private static String readToken(String name) throws IOException {
    return Files.readString(getTokenFile(name));
  }

  private static Path getTokenFile(String name) {
    return credentials.getAdminTokenFile().resolveSibling(name + ".token");
  }
}
