package io.rangelog.broker.dataplane.replica;

import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.producerstate.table.ProducerState;
import io.rangelog.broker.dataplane.replica.repair.RepairBudget;
import io.rangelog.broker.proto.SealedRun;
import io.rangelog.broker.proto.StreamClosure;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.HashInterval;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds to the producer table the blocks of a closed stream that it does not cover: the suffix that
 * a recovery kept, what a restart lost, or what a repair fetched. Blocks above the end are not
 * read.
 */
public final class ClosedStreamReplay {
  /** Passes consecutive blocks after a position to a later task, or none after a failure. */
  public interface Reader {
    void readBlocks(long afterPosition, Consumer<List<Block>> callback);
  }

  private final Reader reader;
  private final StreamClosure closure;

  private final ProducerState producerState;
  private final Consumer<Block> blockConsumer;
  private final Runnable onFinished;
  private long startPosition = Long.MAX_VALUE;

  /** With a {@code budget}, it runs at the pace of repair. */
  ClosedStreamReplay(
      StreamReplica replica,
      StreamClosure closure,
      DataContext context,
      @Nullable RepairBudget budget,
      Runnable onFinished) {
    this(
        replica.getProducerState(),
        replica.getProducerState()::addBlock,
        closure,
        createReader(replica, closure, context, budget),
        onFinished);
  }

  public ClosedStreamReplay(
      ProducerState producerState,
      Consumer<Block> blockConsumer,
      StreamClosure closure,
      Reader reader,
      Runnable onFinished) {
    this.producerState = producerState;
    this.closure = closure;
    this.reader = reader;
    this.blockConsumer = blockConsumer;
    this.onFinished = onFinished;
  }

  static Reader createReader(
      StreamReplica replica,
      StreamClosure closure,
      DataContext context,
      @Nullable RepairBudget budget) {
    Reader reader =
        (position, callback) ->
            context
                .storage()
                .read(
                    replica.getStreamId(),
                    position,
                    closure.getEndPosition(),
                    context.config().maxReadBytes(),
                    context.loop(),
                    blocks -> callback.accept(replica.isDeleted() ? List.of() : blocks));
    if (budget == null) {
      return reader;
    }
    return (position, callback) -> {
      Consumer<List<Block>> charge =
          blocks ->
              budget.spendBytes(
                  RepairBudget.Work.REPLAY, blocks.stream().mapToLong(Block::getSizeBytes).sum());
      context
          .loop()
          .schedule(
              budget.getPauseNanos(RepairBudget.Work.REPLAY),
              () -> reader.readBlocks(position, charge.andThen(callback)));
    };
  }

  /** The reader must have all blocks through the closed end. */
  public void start() {
    for (SealedRun run : listCoveredRuns()) {
      long coveredPosition =
          producerState.getCoveredThrough(
              HashInterval.fromProto(run.getInterval()), run.getStartPosition());
      if (coveredPosition < run.getEndPosition()) {
        startPosition = Math.min(startPosition, coveredPosition);
      }
    }
    if (startPosition != Long.MAX_VALUE) {
      replayAfter(startPosition);
    } else {
      onFinished.run();
    }
  }

  /**
   * A lost run without any block may stand for history that retention had deleted. Its coverage
   * would hide that the table lacks those records.
   */
  private List<SealedRun> listCoveredRuns() {
    return closure.getRunsList().stream()
        .filter(run -> !run.getLost() || closure.getEndPosition() > 0)
        .toList();
  }

  private void replayAfter(long position) {
    if (position >= closure.getEndPosition()) {
      for (SealedRun run : listCoveredRuns()) {
        // Earlier positions are covered too, but perhaps by an import.
        producerState.addCoverage(
            HashInterval.fromProto(run.getInterval()),
            Math.max(run.getStartPosition(), startPosition),
            run.getEndPosition());
      }
      onFinished.run();
      return;
    }
    reader.readBlocks(position, this::onRead);
  }

  private void onRead(List<Block> blocks) {
    // After an unreadable block the coverage stays missing, and is fetched from another broker.
    if (!blocks.isEmpty()) {
      blocks.stream()
          .filter(block -> block.getLastPosition() <= closure.getEndPosition())
          .forEach(blockConsumer);
      replayAfter(blocks.getLast().getLastPosition());
    } else {
      onFinished.run();
    }
  }
}
