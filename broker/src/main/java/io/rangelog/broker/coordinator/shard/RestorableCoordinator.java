package io.rangelog.broker.coordinator.shard;

import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.cluster.ShardCoordinator;
import io.rangelog.broker.coordinator.CoordinatorConfig;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.RangeBudget;
import io.rangelog.broker.coordinator.Responses;
import io.rangelog.broker.coordinator.TermLoop;
import io.rangelog.broker.coordinator.backup.RestoreSteps;
import io.rangelog.broker.metadata.Effects;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.StatusCode;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds {@code cluster restore --from} to a coordinator, which is stopped while the shard is filled.
 */
final class RestorableCoordinator implements ShardCoordinator {
  private final ShardContext<Effects> context;
  private final TermLoop loop;
  private final CoordinatorContext services;
  private final Optional<RestoreSteps> steps;
  private final Supplier<ShardCoordinator> delegateFactory;
  private Optional<ShardCoordinator> delegate = Optional.empty();

  /** {@code backups} is null if this broker has no archive. */
  RestorableCoordinator(
      ShardContext<Effects> context,
      CoordinatorConfig config,
      ShardMetadata metadata,
      RangeBudget rangeBudget,
      @Nullable Backups backups,
      Supplier<ShardCoordinator> delegateFactory) {
    this.context = context;
    this.delegateFactory = delegateFactory;
    loop = new TermLoop(context.getLoop());
    services =
        CoordinatorContext.createServices(context, config, loop, metadata, rangeBudget, _ -> {});
    steps =
        Optional.ofNullable(backups)
            .map(present -> new RestoreSteps(services, context, present, this::setLocked));
    setLocked(metadata.getArchiveLedger().findRunningRestore().isPresent());
  }

  @Override
  public void onRequest(ControlRequest request, Consumer<ControlResponse> responder) {
    if (!request.hasRestoreFromArchive()) {
      delegate.ifPresentOrElse(
          present -> present.onRequest(request, responder),
          () ->
              responder.accept(
                  Responses.createFailure(
                      StatusCode.UNAVAILABLE,
                      "shard %d is being restored; if 'rangelog cluster restore --from' has ended, repeat it"
                          .formatted(services.metadata().getShard()))));
    } else if (steps.isEmpty()) {
      responder.accept(
          Responses.createFailure(
              StatusCode.INVALID_ARGUMENT,
              "cannot restore: the brokers were started without --archive"));
    } else {
      services.brokers().updateGossip(context.getBrokers());
      steps.get().onRequest(request.getRestoreFromArchive(), responder);
    }
  }

  @Override
  public void onReports(StreamReports reports) {
    delegate.ifPresent(present -> present.onReports(reports));
  }

  @Override
  public void onBrokersChanged() {
    delegate.ifPresentOrElse(
        ShardCoordinator::onBrokersChanged,
        () -> services.brokers().updateGossip(context.getBrokers()));
  }

  @Override
  public void stop() {
    loop.stop();
    delegate.ifPresent(ShardCoordinator::stop);
  }

  private void setLocked(boolean isLocked) {
    if (isLocked) {
      delegate.ifPresent(ShardCoordinator::stop);
      delegate = Optional.empty();
    } else if (delegate.isEmpty()) {
      delegate = Optional.of(delegateFactory.get());
    }
  }
}
