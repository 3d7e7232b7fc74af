package io.rangelog.simulator.checker;

import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.KeyLogs;
import io.rangelog.simulator.observation.ClusterModel;

/** All checkers of one run. */
public final class Checkers {
  private final ClusterModel model;
  private final DiskChecker diskChecker;
  private final ProducerStateChecker producerStateChecker;

  /** Attaches the invariant checkers to {@code model}. */
  public Checkers(ClusterModel model) {
    this.model = model;
    this.diskChecker = new DiskChecker(model);
    this.producerStateChecker = new ProducerStateChecker(model);
    model.addListener(new TilingChecker(model));
    model.addListener(new RetentionChecker(model));
    model.addListener(new CommitChecker(model));
    model.addListener(new SealChecker(model));
    model.addListener(producerStateChecker);
    model.addListener(new LostStateChecker(model));
    model.addListener(new SubscriptionChecker(model));
    model.addListener(diskChecker);
  }

  /** Checks a converged run, whose history includes a final read of each topic from earliest. */
  public void checkFinalState() {
    diskChecker.checkReplicas();
    producerStateChecker.checkOccurrences();
    SendOrderChecker.checkOccurrences(model);
    LookupChecker.create(model).checkLookups();
    checkHistory(model.getHistory(), model.getNowNanos());
  }

  static void checkHistory(History history, long endNanos) {
    KeyLogs logs = new KeyLogs(history);
    DeduplicationChecker.checkHistory(history, logs);
    DurabilityChecker.checkHistory(history, logs, endNanos);
    KeyOrderChecker.checkLogs(logs);
    CursorChecker.checkHistory(history, logs);
    AnswerChecker.checkHistory(history, logs);
    history.getGroups().forEach(group -> GroupChecker.checkGroup(group, logs));
  }
}
