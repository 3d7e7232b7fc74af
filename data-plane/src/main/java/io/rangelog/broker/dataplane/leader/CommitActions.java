package io.rangelog.broker.dataplane.leader;

import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.protocol.SpanSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What has to happen when one block commits. */
final class CommitActions {
  /** A list node. Most blocks of a quiet stream have only one, and so need no array. */
  private static final class Acknowledgement {
    final RecordSender sender;
    final ProduceOutcome outcome;
    final SpanSet serials = new SpanSet();
    @Nullable Acknowledgement next;

    Acknowledgement(RecordSender sender, ProduceOutcome outcome) {
      this.sender = sender;
      this.outcome = outcome;
    }
  }

  private @Nullable Acknowledgement first;
  private @Nullable Acknowledgement last;
  private @Nullable List<Runnable> callbacks;

  void addAcknowledgement(RecordSender sender, ProduceOutcome outcome, long serial) {
    if (last == null || !last.sender.equals(sender) || last.outcome != outcome) {
      Acknowledgement added = new Acknowledgement(sender, outcome);
      if (last == null) {
        first = added;
      } else {
        last.next = added;
      }
      last = added;
    }
    last.serials.add(serial);
  }

  boolean hasAcknowledgements() {
    return first != null;
  }

  void addCallback(Runnable callback) {
    if (callbacks == null) {
      callbacks = new ArrayList<>(1);
    }
    callbacks.add(callback);
  }

  void run() {
    for (Acknowledgement each = first; each != null; each = each.next) {
      each.sender.acknowledge(each.outcome, each.serials);
    }
    if (callbacks != null) {
      callbacks.forEach(Runnable::run);
    }
  }

  /** Moves the waiting senders into {@code senders}. They will resend and wait anew. */
  void drainSenders(Set<RecordSender> senders) {
    for (Acknowledgement each = first; each != null; each = each.next) {
      senders.add(each.sender);
    }
    first = null;
    last = null;
  }
}
