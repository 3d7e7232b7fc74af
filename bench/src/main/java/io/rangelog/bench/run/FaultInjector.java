package io.rangelog.bench.run;

import io.rangelog.bench.driver.BrokerControl;
import io.rangelog.bench.driver.FaultControl;
import io.rangelog.bench.proxy.AcknowledgementDrop;
import io.rangelog.bench.proxy.FaultProxy;
import io.rangelog.bench.proxy.LateResend;
import io.rangelog.bench.proxy.NetworkFault;
import io.rangelog.bench.proxy.Partition;
import io.rangelog.bench.scenario.Effect;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Applies effects to brokers, and undoes them. Thread-safe. */
record FaultInjector(BrokerControl brokers, Duration normalFsyncDelay) {
  /** Undoes an effect, and returns false if it had changed nothing. */
  interface Undo {
    boolean undoEffect() throws IOException, InterruptedException;
  }

  private interface BrokerAction {
    void apply(int brokerIndex) throws IOException, InterruptedException;
  }

  Undo applyEffect(Effect effect, List<Integer> indexes) throws IOException, InterruptedException {
    return switch (effect) {
      case Effect.Stop.KILL -> applyAction(indexes, brokers::killBroker, brokers::restartBroker);
      case Effect.Stop.GRACEFUL_RESTART ->
          applyAction(indexes, brokers::stopBroker, brokers::restartBroker);
      case Effect.Stop.WIPE -> applyAction(indexes, this::wipeBroker, brokers::restartBroker);
      case Effect.Stop.PAUSE -> applyAction(indexes, brokers::pauseBroker, brokers::resumeBroker);
      case Effect.FsyncDelay(Duration delay) ->
          applyAction(
              indexes,
              index -> getFaultControl().setFsyncDelay(index, delay),
              index -> getFaultControl().setFsyncDelay(index, normalFsyncDelay));
      case Effect.CpuLimit(double share) ->
          applyAction(
              indexes,
              index -> getFaultControl().setCpuShare(index, share),
              index -> getFaultControl().setCpuShare(index, 1));
      case Effect.Cut cut -> addNetworkFault(new Partition(indexes, cut));
      case Effect.Produce.DROP_ACKNOWLEDGEMENTS ->
          addNetworkFault(new AcknowledgementDrop(indexes));
      case Effect.Produce.LATE_RESEND -> addNetworkFault(new LateResend(indexes));
    };
  }

  /**
   * Returns when Rangelog's brokers serve, since their return disturbs traffic, not their start.
   */
  void restartBrokers(List<Integer> indexes) throws IOException, InterruptedException {
    applyConcurrently(indexes, brokers::restartBroker);
    if (brokers instanceof FaultControl control) {
      control.waitUntilReady();
    }
  }

  FaultControl getFaultControl() {
    if (brokers instanceof FaultControl control) {
      return control;
    }
    throw new UnsupportedOperationException("the fault requires a local Rangelog cluster");
  }

  private void wipeBroker(int index) throws IOException, InterruptedException {
    brokers.killBroker(index);
    getFaultControl().wipeBroker(index);
  }

  private Undo addNetworkFault(NetworkFault fault) {
    FaultProxy proxy = getFaultControl().getProxy();
    proxy.addFault(fault);
    return () -> proxy.removeFault(fault);
  }

  private static Undo applyAction(List<Integer> indexes, BrokerAction action, BrokerAction inverse)
      throws IOException, InterruptedException {
    applyConcurrently(indexes, action);
    return () -> {
      applyConcurrently(indexes, inverse);
      return true;
    };
  }

  /** The brokers of a rack fail at the same time. */
  private static void applyConcurrently(List<Integer> indexes, BrokerAction action)
      throws IOException, InterruptedException {
    List<Callable<Integer>> tasks = new ArrayList<>();
    for (int index : indexes) {
      tasks.add(
          () -> {
            action.apply(index);
            return index;
          });
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Integer> result : executor.invokeAll(tasks)) {
        if (result.state() == Future.State.FAILED) {
          throw new IOException(result.exceptionNow().getMessage(), result.exceptionNow());
        }
      }
    }
  }
}
