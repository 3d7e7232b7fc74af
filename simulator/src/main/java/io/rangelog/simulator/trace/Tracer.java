package io.rangelog.simulator.trace;

import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.protocol.FrameType;
import io.rangelog.simulated.Frame;
import io.rangelog.simulated.FrameObserver;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedLoop;
import io.rangelog.simulator.observation.BlockModel;
import io.rangelog.simulator.observation.ClusterListener;
import io.rangelog.simulator.observation.StreamModel;
import io.rangelog.simulator.observation.Tile;
import io.rangelog.simulator.observation.TopicView;
import java.io.PrintWriter;
import java.util.Locale;

/** Prints one line per frame, command, report, metadata change and log message. */
public final class Tracer implements FrameObserver, ClusterListener {
  private final Scheduler scheduler;
  private final PrintWriter output;

  public Tracer(Scheduler scheduler, PrintWriter output) {
    this.scheduler = scheduler;
    this.output = output;
  }

  public void printLine(String text) {
    SimulatedLoop loop = scheduler.getCurrentLoop();
    output.printf(
        Locale.ROOT,
        "%.6f %s %s%n",
        scheduler.getNowNanos() / 1e9,
        loop == null ? "-" : loop,
        text);
  }

  @Override
  public void onSend(Frame frame) {
    printFrame("SEND", frame.getDestinationHost(), frame, FrameFormatter.formatPayload(frame));
  }

  @Override
  public void onDeliver(Frame frame) {
    printFrame("RECEIVE", frame.getSourceHost(), frame, "");
  }

  @Override
  public void onAppend(int brokerId, StreamModel stream, BlockModel block) {
    printLine(
        "APPEND stream %d through %d records %s markers %s"
            .formatted(
                stream.getStreamId(),
                block.lastPosition(),
                block.occurrences().stream().map(each -> each.record().getId()).toList(),
                block.markers().stream().map(FrameFormatter::formatMessage).toList()));
  }

  @Override
  public void onTopicChange(TopicView topic) {
    printLine(
        "TOPIC %s ranges %d pending %d open streams %s"
            .formatted(
                topic.name(),
                topic.ranges().size(),
                topic.pendingOperationCount(),
                topic.streams().stream()
                    .filter(stream -> stream.endPosition() == Tile.OPEN_END)
                    .map(stream -> stream.streamId() + "" + stream.brokerIds())
                    .toList()));
  }

  @Override
  public void onStreamChange(StreamModel stream, TopicView.Stream previous) {
    printLine("STREAM " + stream.getMetadata());
  }

  @Override
  public void onStreamRemoval(StreamModel stream) {
    printLine("REMOVED " + stream);
  }

  @Override
  public void onCoordinatorStart(int brokerId, int shard) {
    printLine("COORDINATOR of shard " + shard);
  }

  @Override
  public void onCommand(int coordinatorId, int targetBrokerId, StreamCommand command) {
    printLine(
        "COMMAND to broker%d stream %d %s"
            .formatted(
                targetBrokerId,
                command.getStream().getStreamId(),
                FrameFormatter.formatMessage(command.toBuilder().clearStream().build())));
  }

  @Override
  public void onReports(int coordinatorId, StreamReports reports) {
    printLine(
        "REPORTS from broker%d %s"
            .formatted(
                reports.getSender().getBrokerId(),
                FrameFormatter.formatMessage(reports.toBuilder().clearSender().build())));
  }

  private void printFrame(String direction, String peerHost, Frame frame, String details) {
    if (frame.type() != FrameType.HEARTBEAT) {
      printLine(
          "%s %s #%d %s %s"
              .formatted(direction, peerHost, frame.connection().id(), frame.type(), details));
    }
  }
}
