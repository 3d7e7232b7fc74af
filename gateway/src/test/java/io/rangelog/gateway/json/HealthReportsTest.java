package io.rangelog.gateway.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.Health.Finding;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class HealthReportsTest {
  @Test
  void commandHasTheFlagInEveryRowIfAnyWaitForItsBrokerNeedsIt() {
    Health health =
        Health.newBuilder()
            .addFindings(createFinding(List.of(1, 2), /* needsDataLoss= */ false))
            .addFindings(createFinding(List.of(2), /* needsDataLoss= */ true))
            .build();

    assertThat(HealthReports.describeHealth(health).at("/unavailable/0/commandsIfLost"))
        .extracting(JsonNode::asString)
        .containsExactly(
            "rangelog broker declare-lost 1", "rangelog broker declare-lost 2 --accept-data-loss");
  }

  @Test
  void restorePointAgeIsOmittedWhileAShardIsUnavailable() {
    Health.Builder health =
        Health.newBuilder().addShards(Health.Shard.newBuilder().setRestorePointAgeMillis(3_000));
    assertThat(
            HealthReports.describeHealth(health.build()).get("restorePointAgeSeconds").asDouble())
        .isEqualTo(3);

    health.addFindingsBuilder().setKind(Finding.Kind.METADATA_UNAVAILABLE).setShard(1);

    assertThat(HealthReports.describeHealth(health.build()).has("restorePointAgeSeconds"))
        .isFalse();
  }

  @Test
  void repairHasARemainingTimeOnlyWhileItAdvances() {
    Health.Builder health =
        Health.newBuilder().addShards(Health.Shard.newBuilder().setRepairRemainingBytes(3_000));
    JsonNode waiting = HealthReports.describeHealth(health.build());
    assertThat(waiting.get("repairRemainingBytes").asLong()).isEqualTo(3_000);
    assertThat(waiting.has("repairRemainingSeconds")).isFalse();

    health.addShardsBuilder().setRepairRemainingBytes(1_000).setRepairBytesPerSecond(200);

    assertThat(HealthReports.describeHealth(health.build()).get("repairRemainingSeconds").asLong())
        .isEqualTo(20);
  }

  private static Finding.Builder createFinding(List<Integer> awaitedIds, boolean needsDataLoss) {
    return Finding.newBuilder()
        .setKind(Finding.Kind.KEYS_UNAVAILABLE)
        .setWait(DiskWait.newBuilder().addAllBrokerIds(awaitedIds).setNeedsDataLoss(needsDataLoss));
  }
}
