package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.TestWorker.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.Admin;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.simulated.Frame;
import io.rangelog.simulator.history.SentRecord;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One attempt of a call is delayed until a retry has ended the call. A parameterized test delays
 * either the first attempt, or the first one with a ticket.
 */
class DelayedCallTest {
  private static final String OTHER_TOPIC = "other";

  private final ScriptedRun run = new RunBuilder(1).setBrokerCount(3).start();
  private final RangelogClient client = run.createClient(config -> config).getSession().client();
  private final Admin admin = client.getAdmin();
  private final String topic = run.getTopic().name();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedAlterationDoesNotUndoALaterOne(boolean hasTicket) {
    FrameRules.Rule delay = delayRequest(hasTicket, ControlRequest::hasAlterTopic);
    run.await(alterRetention(admin, 3_600_000));
    run.await(alterRetention(admin, 7_200_000));

    deliverRequest(delay);

    assertThat(describeTopic(topic).getSettings().getRetentionMillis()).isEqualTo(7_200_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusedDeletionDoesNotDeleteALaterTopic(boolean hasTicket) {
    FrameRules.Rule delay = delayRequest(hasTicket, ControlRequest::hasDeleteTopic);
    assertFails(admin.deleteTopicAsync(OTHER_TOPIC), "TOPIC_NOT_FOUND");
    long topicId = createOtherTopic().getTopicId();

    deliverRequest(delay);

    assertThat(describeTopic(OTHER_TOPIC).getTopicId()).isEqualTo(topicId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusedSplitDoesNotSplitALaterTopic(boolean hasTicket) {
    FrameRules.Rule delay = delayRequest(hasTicket, ControlRequest::hasForceOperations);
    assertFails(
        admin.forceOperationsAsync(OTHER_TOPIC, ForceOperations.Kind.SPLIT, 1), "TOPIC_NOT_FOUND");
    createOtherTopic();

    deliverRequest(delay);

    assertThat(describeTopic(OTHER_TOPIC).getSplitCount()).isZero();
  }

  @Test
  void pollOfForcedOperationsDoesNotStartThemInARecreatedTopic() {
    createOtherTopic();
    FrameRules.Rule delay =
        run.getFrameRules().hold(frame -> Frames.parseRequest(frame).hasProgressTopicId());
    CompletableFuture<TopicState> split =
        admin.forceOperationsAsync(OTHER_TOPIC, ForceOperations.Kind.SPLIT, 1);
    run.waitUntil("a poll", delay::hasMatched);
    run.getModel().getHistory().addDeletionRequest(OTHER_TOPIC);
    run.await(run.getAdmin().deleteTopicAsync(OTHER_TOPIC));
    createOtherTopic();

    deliverRequest(delay);

    assertFails(split, "TOPIC_NOT_FOUND");
    assertThat(describeTopic(OTHER_TOPIC).getSplitCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusedResetSkipsNothing(boolean hasTicket) {
    SentRecord record = run.startProducer("producer").sendAndWait(Keys.LOWER);
    TestWorker first = new TestWorker(run, GroupOptions.createDefault());
    FrameRules.Rule delay =
        delayRequest(hasTicket, request -> request.getGroupRequest().hasReset());
    assertFails(
        client.getGroupAdmin().resetGroupAsync(topic, GROUP, StartPosition.latest()),
        "GROUP_NOT_EMPTY");
    run.await(first.getConsumer().closeAsync());

    deliverRequest(delay);

    TestWorker second = new TestWorker(run, GroupOptions.createDefault());
    assertThat(second.toRecords(second.waitForBatch())).containsExactly(record);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedActivationDoesNotUndoADrain(boolean hasTicket) {
    FrameRules.Rule delay = delayRequest(hasTicket, ControlRequest::hasSetBrokerMode);
    run.await(admin.activateBrokerAsync(2));
    run.await(admin.drainBrokerAsync(2, _ -> {}));

    deliverRequest(delay);

    assertThat(getMode(2)).isEqualTo(BrokerMode.DRAINED);
  }

  @Test
  void delayedCopyOfARefusedDeclarationOnlyGetsATicket() {
    FrameRules.Rule delay = delayRequest(false, ControlRequest::hasDeclareBrokerLost);
    CompletableFuture<?> call = admin.declareBrokerLostAsync(7, /* acceptDataLoss= */ false);
    assertFails(call, "INVALID_ARGUMENT");
    FrameRules.Rule responses =
        run.getFrameRules().record(frame -> frame.type() == FrameType.CONTROL_RESPONSE);

    deliverRequest(delay);

    assertThat(responses.getMatches())
        .isNotEmpty()
        .allMatch(frame -> parseResponse(frame).hasNewTicket());
  }

  @Test
  void declarationThatOneBrokerMayStillApplyEndsWithATimeout() {
    FrameRules.Rule delay = delayRequest(true, ControlRequest::hasDeclareBrokerLost);

    assertFails(admin.declareBrokerLostAsync(7, /* acceptDataLoss= */ false), "TIMEOUT");
    assertThat(delay.hasMatched()).isTrue();
  }

  @Test
  void alterationWhoseAnswerIsLostIsAppliedOnce() {
    FrameRules.Rule delay = delayOutcome();
    CompletableFuture<TopicState> call = alterRetention(admin, 3_600_000);
    run.waitUntil("the answer", delay::hasMatched);
    run.await(alterRetention(run.getAdmin(), 7_200_000));

    run.await(call);

    assertThat(describeTopic(topic).getSettings().getRetentionMillis()).isEqualTo(7_200_000);
  }

  @Test
  void activationWhoseAnswerIsLostIsAppliedOnce() {
    run.await(admin.drainBrokerAsync(2, _ -> {}));
    FrameRules.Rule delay = delayOutcome();
    CompletableFuture<Void> call = admin.activateBrokerAsync(2);
    run.waitUntil("the answer", delay::hasMatched);
    run.await(run.getAdmin().drainBrokerAsync(2, _ -> {}));

    run.await(call);

    run.runFor(Duration.ofSeconds(1));
    assertThat(getMode(2)).isEqualTo(BrokerMode.DRAINED);
  }

  private FrameRules.Rule delayRequest(boolean hasTicket, Predicate<ControlRequest> filter) {
    return run.getFrameRules()
        .holdFirst(
            frame ->
                filter.test(Frames.parseRequest(frame))
                    && hasTicket == (Frames.parseRequest(frame).getTicket() != 0));
  }

  private FrameRules.Rule delayOutcome() {
    return run.getFrameRules().holdFirst(frame -> parseResponse(frame).getTicketConsumed());
  }

  private void deliverRequest(FrameRules.Rule delay) {
    delay.release();
    run.runFor(Duration.ofSeconds(5));
  }

  private CompletableFuture<TopicState> alterRetention(Admin caller, long retentionMillis) {
    return caller.alterTopicAsync(
        topic, TopicSettings.newBuilder().setRetentionMillis(retentionMillis).build());
  }

  private TopicState createOtherTopic() {
    return run.await(
        run.getAdmin().createTopicAsync(OTHER_TOPIC, 1, TopicSettings.getDefaultInstance()));
  }

  private TopicState describeTopic(String name) {
    return run.await(run.getAdmin().describeTopicAsync(name, /* includeRanges= */ false));
  }

  private BrokerMode getMode(int brokerId) {
    return run.await(run.getAdmin().getClusterStatusAsync()).getBrokers(brokerId).getMode();
  }

  private void assertFails(CompletableFuture<?> call, String code) {
    assertThatThrownBy(() -> run.await(call)).cause().hasMessageStartingWith(code);
  }

  private static ControlResponse parseResponse(Frame frame) {
    return frame.type() == FrameType.CONTROL_RESPONSE
        ? Messages.parse(ControlResponse.parser(), frame.payload())
        : ControlResponse.getDefaultInstance();
  }
}
