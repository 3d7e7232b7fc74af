package io.rangelog.simulator.checker;

import static io.rangelog.simulator.checker.Violations.assertViolation;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.Impairment;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Read;
import io.rangelog.simulator.history.ReadFilter;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.ClusterListener.DeliveredRecord;
import io.rangelog.simulator.observation.ClusterListener.Subscription;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.Tile;
import io.rangelog.simulator.observation.TopicView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Each test feeds the model the events of one broker defect. Stream 1 is on brokers 0, 1 and 2. */
class InvariantCheckerTest {
  private static final long TOPIC_ID = 7;
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);
  private static final HistoryTopic TOPIC = new HistoryTopic("topic", 100 * SECOND);
  private static final long OPEN = Tile.OPEN_END;
  private static final List<Integer> BROKER_IDS = List.of(0, 1, 2);

  private final History history = new History();
  private final Map<Long, BlockBuilder> builders = new HashMap<>();
  private long nowNanos;
  private final ClusterModel model = new ClusterModel(history, () -> nowNanos);
  private final Checkers checkers = new Checkers(model);
  private final LostStateChecker lostStateChecker = new LostStateChecker(model);

  InvariantCheckerTest() {
    commitStreams(createStream(1, 0, OPEN, OPEN));
  }

  private static TopicView.Stream createStream(long id, long start, long end, long closedEnd) {
    return new TopicView.Stream(
        id,
        BROKER_IDS.stream().map(brokerId -> new ReplicaId(brokerId, 1)).toList(),
        List.of(),
        closedEnd,
        List.of(new Tile(id, HashInterval.ALL, start, end)));
  }

  private void commitStreams(TopicView.Stream... streams) {
    model.updateTopic(
        new TopicView(
            TOPIC_ID,
            TOPIC.name(),
            TOPIC.retentionNanos(),
            List.of(HashInterval.ALL),
            List.of(streams),
            0));
  }

  /** Closes stream 1 at {@code position}, and opens stream 2 there. */
  private void recoverAt(long position) {
    commitStreams(createStream(1, 0, position, position), createStream(2, position, OPEN, OPEN));
  }

  private SentRecord sendRecord() {
    SentRecord record = history.createRecord(TOPIC, "producer", "key", 4);
    record.startSend(nowNanos);
    return record;
  }

  private static Block buildBlock(BlockBuilder builder, SentRecord record, long position) {
    WireWriter writer = new WireWriter();
    RecordView.write(writer, record.encodeKey(), record.encodeValue(), new byte[0]);
    builder.addRecord(record.getKeyHash(), writer.getArray(), 0, writer.getSize());
    return builder.buildRecordBlock(position, List.of());
  }

  /** Appends and syncs a block on the first {@code holderCount} brokers. */
  private SentRecord storeRecord(SentRecord record, long streamId, long position, int holderCount) {
    Block block =
        buildBlock(builders.computeIfAbsent(streamId, BlockBuilder::new), record, position);
    for (int brokerId = 0; brokerId < holderCount; brokerId++) {
      model.recordAppend(brokerId, block);
      model.recordDurable(brokerId, streamId, position);
    }
    return record;
  }

  private void acknowledgeRecord(SentRecord record) {
    model.publish(listener -> listener.onOutcome(0, record, ProduceOutcome.APPENDED));
  }

  /** Completes, at the current time, an Open that applies an accepted loss to all keys. */
  private void applyLoss() {
    StreamCommand.Builder command = StreamCommand.newBuilder();
    command.getStreamBuilder().setStreamId(1).setTopicId(TOPIC_ID);
    command
        .getAssignBuilder()
        .addOperationsBuilder()
        .setInterval(HashInterval.ALL.toProto())
        .getOpenBuilder()
        .addScopesBuilder()
        .setRebuilding(true);
    StreamReports.Builder reports = StreamReports.newBuilder();
    reports.addLeaderStatusesBuilder().setStreamId(1).addCompletionsBuilder();
    lostStateChecker.onCommand(0, 0, command.build());
    lostStateChecker.onReports(0, reports.build());
  }

  private void refuseForLostState(long firstTransmissionNanos, int transmissionCount) {
    nowNanos = firstTransmissionNanos;
    SentRecord record = sendRecord();
    for (int index = 0; index < transmissionCount; index++) {
      lostStateChecker.onAutomaticTransmission(TOPIC_ID, record);
    }
    lostStateChecker.onOutcome(0, record, ProduceOutcome.PRODUCER_STATE_LOST);
  }

  @Test
  void allowsLostStateOutcomeOnlyForAutomaticRetryFromBeforeTheLoss() {
    assertViolation(Property.P5, () -> refuseForLostState(0, 2));
    nowNanos = 10 * SECOND;
    applyLoss();

    refuseForLostState(9 * SECOND, 2);
    assertViolation(Property.P5, () -> refuseForLostState(9 * SECOND, 1));
    assertViolation(Property.P5, () -> refuseForLostState(12 * SECOND, 2));
  }

  private void deliverThrough(int brokerId, long position, DeliveredRecord... records) {
    List<Subscription> subscriptions =
        List.of(new Subscription(HashInterval.ALL, 1, 0, ReadFilter.ALL));
    model.publish(
        listener -> listener.onDelivery(brokerId, subscriptions, position, List.of(records)));
  }

  private void answerLocate(long position, long locatedPosition, boolean expired) {
    ControlRequest.Builder request = ControlRequest.newBuilder().setTopicId(TOPIC_ID);
    request
        .getLocateBuilder()
        .addPositionsBuilder()
        .setInterval(HashInterval.ALL.toProto())
        .setPosition(position);
    ControlResponse.Builder response = ControlResponse.newBuilder();
    response
        .getLocationsBuilder()
        .addLocationsBuilder()
        .setInterval(HashInterval.ALL.toProto())
        .setPosition(locatedPosition)
        .setExpired(expired);
    model.publish(listener -> listener.onControlResponse(request.build(), response.build()));
  }

  @Test
  void acceptsARecoveryThatDropsAnUncommittedRecord() {
    SentRecord committed = storeRecord(sendRecord(), 1, 10, 2);
    acknowledgeRecord(committed);
    deliverThrough(1, 10, new DeliveredRecord(committed, 10));
    SentRecord retried = storeRecord(sendRecord(), 1, 20, 1);
    recoverAt(10);
    acknowledgeRecord(storeRecord(retried, 2, 30, 3));
    nowNanos = TOPIC.retentionNanos();
    commitStreams(createStream(2, 10, OPEN, OPEN));
    answerLocate(5, 5, true);
    answerLocate(-1, 10, false);
    SendOrderChecker.checkOccurrences(model);
  }

  @Test
  void detectsAGapBetweenSegments() {
    assertViolation(
        Property.I1,
        () -> commitStreams(createStream(1, 0, 10, OPEN), createStream(2, 11, OPEN, OPEN)));
  }

  @Test
  void detectsOverlappingSegments() {
    assertViolation(
        Property.I1,
        () -> commitStreams(createStream(1, 0, OPEN, OPEN), createStream(2, 10, OPEN, OPEN)));
  }

  @Test
  void detectsASealWithoutASuccessor() {
    assertViolation(Property.I1, () -> commitStreams(createStream(1, 0, 10, OPEN)));
  }

  @Test
  void detectsAnEarlyDeletion() {
    storeRecord(sendRecord(), 1, 10, 2);
    recoverAt(10);
    nowNanos = TOPIC.retentionNanos() - 1;
    assertViolation(Property.I2, () -> commitStreams(createStream(2, 10, OPEN, OPEN)));
  }

  @Test
  void detectsAHiddenExpiry() {
    storeRecord(sendRecord(), 1, 10, 2);
    recoverAt(10);
    nowNanos = TOPIC.retentionNanos();
    commitStreams(createStream(2, 10, OPEN, OPEN));
    assertViolation(Property.I2, () -> answerLocate(5, 10, false));
  }

  @Test
  void detectsTheRefusalOfACurrentCursor() {
    storeRecord(sendRecord(), 1, 10, 2);
    assertViolation(Property.I2, () -> answerLocate(5, 5, true));
  }

  @Test
  void detectsAnAcknowledgementBeforeTheMajoritySync() {
    SentRecord record = storeRecord(sendRecord(), 1, 10, 1);
    assertViolation(Property.I3, () -> acknowledgeRecord(record));
  }

  @Test
  void detectsAnAcknowledgementByAStaleLeader() {
    recoverAt(0);
    SentRecord record = storeRecord(sendRecord(), 1, 10, 3);
    assertViolation(Property.I3, () -> acknowledgeRecord(record));
  }

  @Test
  void detectsTheDeliveryOfAnUncommittedRecord() {
    SentRecord record = storeRecord(sendRecord(), 1, 10, 1);
    assertViolation(Property.I3, () -> deliverThrough(0, 10, new DeliveredRecord(record, 10)));
  }

  @Test
  void detectsASealBelowAnAcknowledgedRecord() {
    acknowledgeRecord(storeRecord(sendRecord(), 1, 10, 2));
    assertViolation(Property.I4, () -> recoverAt(0));
  }

  @Test
  void detectsASealBelowAConsumer() {
    deliverThrough(0, 10, new DeliveredRecord(storeRecord(sendRecord(), 1, 10, 2), 10));
    assertViolation(Property.I4, () -> recoverAt(0));
  }

  @Test
  void detectsAChangedEnd() {
    storeRecord(sendRecord(), 1, 10, 2);
    recoverAt(0);
    assertViolation(Property.I4, () -> recoverAt(10));
  }

  @Test
  void detectsAStaleBarrier() {
    acknowledgeRecord(storeRecord(sendRecord(), 1, 10, 2));
    assertViolation(
        Property.I4,
        () ->
            model.publish(
                listener -> listener.onBarrier(model.getStream(1), IntervalSet.ALL, 9, 1)));
  }

  @Test
  void detectsABarrierForAnEndedInterval() {
    storeRecord(sendRecord(), 1, 10, 2);
    commitStreams(createStream(1, 0, 5, OPEN), createStream(2, 5, OPEN, OPEN));
    assertViolation(
        Property.I4,
        () ->
            model.publish(
                listener -> listener.onBarrier(model.getStream(1), IntervalSet.ALL, 10, 1)));
  }

  @Test
  void detectsASkippedProducerStateImport() {
    SentRecord record = storeRecord(sendRecord(), 1, 10, 2);
    recoverAt(10);
    assertViolation(Property.I5, () -> storeRecord(record, 2, 20, 1));
  }

  @Test
  void detectsReorderedPipelinedRecords() {
    SentRecord earlier = sendRecord();
    storeRecord(sendRecord(), 1, 10, 3);
    storeRecord(earlier, 1, 20, 3);
    assertViolation(Property.I6, checkers::checkFinalState);
  }

  @Test
  void detectsAnAdvanceWithoutOwnership() {
    commitStreams(createStream(1, 0, 5, OPEN), createStream(2, 5, OPEN, OPEN));
    SentRecord record = storeRecord(sendRecord(), 1, 10, 3);
    assertViolation(Property.I7, () -> deliverThrough(0, 10, new DeliveredRecord(record, 10)));
  }

  @Test
  void detectsAnAdvanceWithoutTheBlocks() {
    SentRecord record = storeRecord(sendRecord(), 1, 10, 2);
    assertViolation(Property.I7, () -> deliverThrough(2, 10, new DeliveredRecord(record, 10)));
  }

  @Test
  void detectsAnOmittedRecord() {
    storeRecord(sendRecord(), 1, 10, 2);
    assertViolation(Property.I7, () -> deliverThrough(0, 10));
  }

  @Test
  void detectsDivergentReplicas() {
    storeRecord(sendRecord(), 1, 10, 1);
    Block other = buildBlock(new BlockBuilder(1), sendRecord(), 10);
    assertViolation(Property.REPLICA_AGREEMENT, () -> model.recordAppend(1, other));
  }

  @Test
  void detectsALostSync() {
    storeRecord(sendRecord(), 1, 10, 1);
    assertViolation(Property.P1, () -> model.recordRecovery(0, List.of()));
  }

  @Test
  void detectsAClosureThatOnlyAMinorityHolds() {
    storeRecord(sendRecord(), 1, 10, 1);
    assertViolation(Property.P1, () -> recoverAt(10));
  }

  @Test
  void detectsTheDeletionOfAListedCopy() {
    storeRecord(sendRecord(), 1, 10, 2);
    assertViolation(Property.P1, () -> model.recordDelete(0, 1));
  }

  @Test
  void detectsACompletionMarkOfAReplicaThatLacksTheEnd() {
    storeRecord(sendRecord(), 1, 10, 2);
    TopicView.Stream closed = createStream(1, 0, 10, 10);
    TopicView.Stream marked =
        new TopicView.Stream(1, closed.replicas(), BROKER_IDS, 10, closed.tiles());
    assertViolation(Property.P1, () -> commitStreams(marked, createStream(2, 10, OPEN, OPEN)));
  }

  @Test
  void acceptsAClosureOnOneCopyAfterTheOthersWereDeclaredLost() {
    closeOnOneCopy("broker1", "broker2");
    assertThat(model.getStream(1).countCompleteReplicas()).isOne();
  }

  @Test
  void detectsAClosureOnOneCopyWhileASecondReplicaRemains() {
    assertViolation(Property.P1, () -> closeOnOneCopy("broker2"));
  }

  private void closeOnOneCopy(String... declaredHosts) {
    storeRecord(sendRecord(), 1, 10, 1);
    List.of(declaredHosts).forEach(host -> history.addDeclarationRequest(host, true));
    commitStreams(createStream(1, 0, 10, 10), createStream(2, 10, OPEN, OPEN));
  }

  @Test
  void detectsAnUnrequestedTopicDeletion() {
    assertViolation(Property.I2, () -> model.updateShard(0, List.of()));
  }

  @Test
  void detectsAStalledKeyWhoseReplicasAreHealthy() {
    assertViolation(Property.P5, () -> checkStalledProbe("broker3", "broker4"));
  }

  @Test
  void detectsAMissingFailover() {
    assertViolation(Property.P5, () -> checkStalledProbe("broker0"));
  }

  @Test
  void acceptsAStalledKeyWithoutAQuorum() {
    checkStalledProbe("broker0", "broker1");
  }

  @Test
  void acceptsAStalledKeyWhileARebootedBrokerIsUnverified() {
    addEndedOutage("broker1", -20 * SECOND);
    history.addReboot("broker1", -20 * SECOND);
    addEndedOutage("broker0", -10 * SECOND);
    checkStalledProbe("broker0");
  }

  @Test
  void detectsAMissingFailoverAfterAKillOfASecondBroker() {
    addEndedOutage("broker1", -20 * SECOND);
    addEndedOutage("broker0", -10 * SECOND);
    assertViolation(Property.P5, () -> checkStalledProbe("broker0"));
  }

  @Test
  void detectsAMissingFailoverAfterARebootedBrokerHadTimeToBeVerified() {
    history.addReboot("broker1", -20 * SECOND);
    history.addReboot("broker0", SECOND);
    assertViolation(Property.P5, () -> checkStalledProbe("broker0"));
  }

  @Test
  void detectsAMissingFailoverWhileTheUnverifiedBrokerHoldsNoLogOfTheKey() {
    addEndedOutage("broker3", -20 * SECOND);
    history.addReboot("broker3", -20 * SECOND);
    addEndedOutage("broker0", -10 * SECOND);
    assertViolation(Property.P5, () -> checkStalledProbe("broker0"));
  }

  @Test
  void acceptsATileThatIsDividedAtTheLastDeliveredPosition() {
    divideSealedTileAt(20);
    assertThat(model.getStream(1).getEndPosition()).isEqualTo(20);
  }

  @Test
  void detectsATileThatIsDividedBelowADeliveredPosition() {
    assertViolation(Property.I4, () -> divideSealedTileAt(10));
  }

  @Test
  void acceptsAFillerForTheDamagedBlockOfARebuiltStream() {
    closeAboveMajority(/* damagedAfterPosition= */ 20, /* reconciling= */ true);
    divideClosedTile(20, 30, /* lost= */ true);
    appendFiller(20, 30);
    assertThat(model.getStream(1).getMaxAppendedPosition(1)).isEqualTo(30);
  }

  @Test
  void detectsASingleCopyWhoseIntactBlocksAMajorityLacks() {
    assertViolation(Property.P1, () -> closeAboveMajority(30, /* reconciling= */ true));
  }

  @Test
  void detectsASingleCopyWhoseDamagedBlockAMajorityHolds() {
    assertViolation(Property.P1, () -> closeAboveMajority(10, /* reconciling= */ true));
  }

  @Test
  void detectsADamagedSingleCopyWithoutARebuild() {
    assertViolation(Property.P1, () -> closeAboveMajority(20, /* reconciling= */ false));
  }

  @Test
  void acceptsADamagedSingleCopyOfARecoveryThatReportsALoss() {
    storeRecord(sendRecord(), 1, 10, 2);
    storeRecord(sendRecord(), 1, 20, 1);
    history.addDeclarationRequest("broker3", /* acceptDataLoss= */ true);
    model.recordDamagedBlock(0, 1, 10);
    TopicView.Stream successor = createStream(2, 30, OPEN, OPEN);
    List<Tile> tiles =
        List.of(
            new Tile(1, HashInterval.ALL, 0, 20),
            new Tile(1, HashInterval.ALL, 20, 30, /* lost= */ true));

    commitStreams(new TopicView.Stream(1, successor.replicas(), List.of(), 20, tiles), successor);

    assertThat(model.getStream(1).countCompleteReplicas()).isOne();
  }

  @Test
  void acceptsALostTileInPlaceOfARemovedStreamWithoutRecords() {
    model.setReconciling(0, true);
    replaceOpenStreamWithLoss(/* lossStart= */ 0);
    assertThat(model.getStream(1).isRemoved()).isTrue();
  }

  @Test
  void detectsALostTileInPlaceOfARemovedStreamWithoutARebuild() {
    assertViolation(Property.I1, () -> replaceOpenStreamWithLoss(/* lossStart= */ 0));
  }

  @Test
  void detectsALostTileInPlaceOfARemovedStreamWithAnExpiredRecord() {
    model.setReconciling(0, true);
    storeRecord(sendRecord(), 1, 10, 3);
    nowNanos = TOPIC.retentionNanos() + 1;
    assertViolation(Property.I1, () -> replaceOpenStreamWithLoss(/* lossStart= */ 5));
  }

  private void replaceOpenStreamWithLoss(long lossStart) {
    history.addDeclarationRequest("broker3", /* acceptDataLoss= */ true);
    TopicView.Stream successor = createStream(3, 30, OPEN, OPEN);
    List<Tile> tiles = List.of(new Tile(2, HashInterval.ALL, lossStart, 30, /* lost= */ true));
    commitStreams(new TopicView.Stream(2, successor.replicas(), List.of(), 0, tiles), successor);
  }

  @Test
  void detectsADividedTileWithoutALostPart() {
    closeAboveMajority(20, /* reconciling= */ true);
    assertViolation(Property.I4, () -> divideClosedTile(20, 30, /* lost= */ false));
  }

  @Test
  void detectsALostPartWithACommittedBlock() {
    closeAboveMajority(20, /* reconciling= */ true);
    assertViolation(Property.I4, () -> divideClosedTile(10, 30, /* lost= */ true));
  }

  @Test
  void detectsAFillerThatExceedsTheLostPart() {
    closeAboveMajority(20, /* reconciling= */ true);
    divideClosedTile(20, 30, /* lost= */ true);
    assertViolation(Property.REPLICA_AGREEMENT, () -> appendFiller(20, 40));
  }

  /** Closes stream 1 at 40 after an accepted loss. Only broker 0 has its blocks above 20. */
  private void closeAboveMajority(long damagedAfterPosition, boolean reconciling) {
    for (long position = 10; position <= 40; position += 10) {
      storeRecord(sendRecord(), 1, position, position <= 20 ? 2 : 1);
    }
    history.addDeclarationRequest("broker3", /* acceptDataLoss= */ true);
    model.recordDamagedBlock(0, 1, damagedAfterPosition);
    model.setReconciling(0, reconciling);
    recoverAt(40);
  }

  private void divideClosedTile(long startPosition, long endPosition, boolean lost) {
    TopicView.Stream successor = createStream(2, 40, OPEN, OPEN);
    List<Tile> tiles =
        List.of(
            new Tile(1, HashInterval.ALL, 0, startPosition),
            new Tile(1, HashInterval.ALL, startPosition, endPosition, lost),
            new Tile(1, HashInterval.ALL, endPosition, 40));
    commitStreams(new TopicView.Stream(1, successor.replicas(), List.of(), 40, tiles), successor);
  }

  private void appendFiller(long afterPosition, long lastPosition) {
    model.recordAppend(
        1,
        Block.createFiller(1, afterPosition, lastPosition, lastPosition, Block.MIN_FILLER_BYTES));
  }

  /** Delivers stream 1 through 20, seals it at 30, and accepts the loss above {@code position}. */
  private void divideSealedTileAt(long position) {
    SentRecord first = storeRecord(sendRecord(), 1, 10, 3);
    SentRecord second = storeRecord(sendRecord(), 1, 20, 3);
    deliverThrough(1, 20, new DeliveredRecord(first, 10), new DeliveredRecord(second, 20));
    TopicView.Stream sealed = createStream(1, 0, 30, OPEN);
    TopicView.Stream successor = createStream(2, 30, OPEN, OPEN);
    commitStreams(sealed, successor);
    history.addDeclarationRequest("broker3", /* acceptDataLoss= */ true);
    List<Tile> tiles =
        List.of(
            new Tile(1, HashInterval.ALL, 0, position),
            new Tile(1, HashInterval.ALL, position, 30, /* lost= */ true));
    commitStreams(
        new TopicView.Stream(1, sealed.replicas(), List.of(), position, tiles), successor);
  }

  private void addEndedOutage(String host, long nanos) {
    history.addImpairment(new Impairment("CRASH", List.of(host), List.of(), nanos, nanos));
  }

  /** The first probe record flows, and the second does not while {@code downHosts} are down. */
  private void checkStalledProbe(String... downHosts) {
    Read read = history.createRead(TOPIC, "probe", new Read.Earliest(), 0);
    SentRecord flowing = storeRecord(sendRecord(), 1, 10, 3);
    flowing.finishSend(0, 1, SentRecord.Outcome.APPENDED);
    read.addStep(new Read.Step(flowing, 10, null, 1));
    nowNanos = SECOND;
    history.addImpairment(
        new Impairment("CRASH", List.of(downHosts), List.of(), nowNanos, 60 * SECOND));
    SentRecord stalled = sendRecord();
    nowNanos = 60 * SECOND;
    new AvailabilityChecker(model, "probe", true).checkProbe(List.of(flowing, stalled), read);
  }
}
