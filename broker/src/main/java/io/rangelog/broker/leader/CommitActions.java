package io.rangelog.broker.leader;

import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.protocol.SpanSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** What has to happen when one block commits. */
final class CommitActions {
  private record Acknowledgement(RecordSender sender, ProduceOutcome outcome, SpanSet serials) {}

  private final List<Acknowledgement> acknowledgements = new ArrayList<>();
  private final List<Runnable> callbacks = new ArrayList<>(1);

  void addAcknowledgement(RecordSender sender, ProduceOutcome outcome, long serial) {
    Acknowledgement last = acknowledgements.isEmpty() ? null : acknowledgements.getLast();
    if (last == null || !last.sender.equals(sender) || last.outcome != outcome) {
      last = new Acknowledgement(sender, outcome, new SpanSet());
      acknowledgements.add(last);
    }
    last.serials.add(serial);
  }

  boolean hasAcknowledgements() {
    return !acknowledgements.isEmpty();
  }

  void addCallback(Runnable callback) {
    callbacks.add(callback);
  }

  void run() {
    for (Acknowledgement acknowledgement : acknowledgements) {
      acknowledgement.sender.acknowledge(acknowledgement.outcome, acknowledgement.serials);
    }
    callbacks.forEach(Runnable::run);
  }

  /** Moves the waiting senders into {@code senders}. They will resend and wait anew. */
  void drainSenders(Set<RecordSender> senders) {
    acknowledgements.forEach(acknowledgement -> senders.add(acknowledgement.sender));
    acknowledgements.clear();
  }
}
