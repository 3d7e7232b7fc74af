package io.rangelog.bench.load;

import io.rangelog.bench.check.Lane;
import io.rangelog.bench.check.Violations;
import io.rangelog.bench.driver.DriverProducer;
import io.rangelog.bench.driver.SendOutcome;
import io.rangelog.bench.measure.LatencySeries;
import io.rangelog.bench.measure.RunClock;
import io.rangelog.bench.measure.Timeline;
import org.jspecify.annotations.Nullable;

/** Enters the outcomes of one client's sends into the ledger and the latency series. */
record SendTracker(
    RunClock clock,
    LatencySeries.Recorder acknowledgements,
    Violations violations,
    FailedSendCounter failedSends,
    boolean allowsFailedSends) {

  DriverProducer.Callback trackSend(Lane lane, long sequence, long scheduledNanos) {
    return (outcome, failure) -> {
      if (outcome == SendOutcome.ACKNOWLEDGED) {
        acknowledgements.recordLatency(clock.getNanos(), scheduledNanos);
      } else {
        failedSends.addFailure(failure);
        if (!allowsFailedSends) {
          reportFailure(lane, sequence, scheduledNanos, failure);
        }
      }
      // Last, because the run may end as soon as the ledger has every outcome.
      lane.recordOutcome(sequence, outcome);
    };
  }

  private void reportFailure(
      Lane lane, long sequence, long scheduledNanos, @Nullable Throwable failure) {
    violations.add(
        Violations.Kind.SEND_FAILED,
        () ->
            String.format(
                "sequence %d of %s, scheduled at %s s, failed without an injected quorum loss: %s",
                sequence, lane, Timeline.convertToSeconds(scheduledNanos), failure));
  }
}
