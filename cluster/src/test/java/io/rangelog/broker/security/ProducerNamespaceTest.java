package io.rangelog.broker.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.Tokens;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Network;
import io.rangelog.simulated.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ProducerNamespaceTest {
  private static final String HEADER = Tokens.VERSION_2_HEADER_PREFIX + "01".repeat(32);
  private static final ProducerId ID = new ProducerId(1, 2);

  private final List<TopicAccess> admitted = new ArrayList<>();

  /** The expected values come from OpenSSL. Stored IDs depend on them. */
  @Test
  void mappingAndFingerprintNeverChange() {
    ProducerNamespace namespace = TokenTable.parse(HEADER).deriveNamespace("billing");

    assertThat(namespace.getFingerprint()).isEqualTo("cc1d0c9bc5196620");
    assertThat(namespace.createIdMapper().apply(ID))
        .isEqualTo(new ProducerId(0x6cc397592d5e4a7bL, 0x59b2c504da0b960eL));
  }

  @Test
  void onlyTokensOfOneNamespaceShareTheirNamedIds() {
    AccessControl control =
        createControl(
            formatLine("old", "a", "a"),
            formatLine("rotated", "a", "a"),
            formatLine("renamed", "b", "a"),
            formatLine("other", "c", "c"),
            formatLine("released", "d", null));
    ProducerId automaticId = ProducerId.createAutomatic(new SplittableRandom(1));

    assertThat(mapId(control, "old", ID))
        .isEqualTo(mapId(control, "rotated", ID))
        .isEqualTo(mapId(control, "renamed", ID))
        .isNotIn(ID, mapId(control, "other", ID));
    assertThat(mapId(control, "released", ID)).isEqualTo(ID);
    assertThat(mapId(control, "old", automaticId)).isEqualTo(automaticId);
  }

  @Test
  void reloadNeverChangesTheNamespaceOfATokenOrAName() {
    AccessControl control = createControl(formatLine("x", "a", null), formatLine("y", "b", "b"));

    for (String line :
        List.of(
            formatLine("x", "renamed", "a"),
            formatLine("rotated", "a", "a"),
            formatLine("y", "b", null),
            formatLine("y", "b", "other"))) {
      assertThatThrownBy(() -> control.replaceTokens(createTable(line)))
          .hasMessageContaining("stored twice");
    }
    assertThat(mapId(control, "x", ID)).isEqualTo(ID);
  }

  private ProducerId mapId(AccessControl control, String token, ProducerId id) {
    connectProducer(control, token);
    return admitted.removeLast().applyNamespace(id);
  }

  /** Returns the refusal, which is empty if the connection has passed the access control. */
  private Failure connectProducer(AccessControl control, String token) {
    Network.Admission admission =
        control.admit(
            Hello.newBuilder().setKind(ConnectionKind.CLIENT_PRODUCE).setToken(token).build(),
            (_, access) -> {
              admitted.add(access);
              return new Network.Refuse(Failure.getDefaultInstance());
            });
    return ((Network.Refuse) admission).failure();
  }

  private AccessControl createControl(String... lines) {
    return new AccessControl(
        createTable(lines),
        new Scheduler(1).createProcess("broker").createLoop("control"),
        (_, _) -> {});
  }

  private static TokenTable createTable(String... lines) {
    return TokenTable.parse(HEADER + "\n" + String.join("\n", lines));
  }

  private static String formatLine(String token, String name, @Nullable String namespace) {
    Isolation isolation =
        new Isolation(
            Isolation.ALL_GROUPS,
            namespace == null ? null : TokenTable.parse(HEADER).deriveNamespace(namespace));
    return TokenTable.formatLine(token, new Grant(name, Map.of(), false, isolation));
  }
}
