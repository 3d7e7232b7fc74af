package io.rangelog.bench.run;

import io.rangelog.bench.check.Violations;
import io.rangelog.bench.driver.BrokerControl;
import io.rangelog.bench.driver.Driver;
import io.rangelog.bench.measure.Report.EventResult;
import io.rangelog.bench.measure.RunClock;
import io.rangelog.bench.measure.Timeline;
import io.rangelog.bench.scenario.Event;
import io.rangelog.bench.scenario.Scenario;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Runs the events: those on brokers one after another, forced operations concurrently. */
final class EventRunner implements AutoCloseable {
  private final Scenario scenario;
  private final List<Driver.Topic> topics;
  private final @Nullable BrokerControl brokers;
  private final RunClock clock;
  private final Violations violations;
  private final ProgressPrinter progress;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Queue<EventResult> results = new ConcurrentLinkedQueue<>();
  private volatile boolean isClosed;

  EventRunner(
      Scenario scenario,
      List<Driver.Topic> topics,
      @Nullable BrokerControl brokers,
      RunClock clock,
      Violations violations,
      ProgressPrinter progress) {
    this.scenario = scenario;
    this.topics = topics;
    this.brokers = brokers;
    this.clock = clock;
    this.violations = violations;
    this.progress = progress;
  }

  void start() {
    List<Event> events = scenario.schedule().events();
    for (Event event : events) {
      if (event instanceof Event.Force) {
        executor.execute(() -> runEvents(List.of(event)));
      }
    }
    executor.execute(
        () -> runEvents(events.stream().filter(event -> !(event instanceof Event.Force)).toList()));
  }

  int getPendingCount() {
    return scenario.schedule().events().size() - results.size();
  }

  List<EventResult> getResults() {
    return results.stream().sorted(Comparator.comparingDouble(EventResult::startSeconds)).toList();
  }

  @Override
  public void close() {
    isClosed = true;
    executor.shutdownNow();
  }

  private void runEvents(List<Event> events) {
    for (Event event : events) {
      String description = describeEvent(event);
      long startNanos = 0;
      try {
        clock.sleepUntil(event.time());
        startNanos = clock.getNanos();
        progress.printNote(description);
        applyEvent(event);
      } catch (IOException | InterruptedException | RuntimeException e) {
        if (isClosed) {
          return;
        }
        violations.addFailure(description, e);
      }
      results.add(
          new EventResult(
              description,
              Timeline.convertToSeconds(startNanos),
              Timeline.convertToSeconds(clock.getNanos())));
    }
  }

  private void applyEvent(Event event) throws IOException, InterruptedException {
    switch (event) {
      case Event.Force force ->
          topics.get(force.topicIndex()).forceOperations(force.operation(), force.count());
      case Event.Kill kill -> getBrokers().killBroker(kill.brokerIndex());
      case Event.Restart restart -> getBrokers().restartBroker(restart.brokerIndex());
      case Event.Pause pause -> getBrokers().pauseBroker(pause.brokerIndex());
      case Event.Resume resume -> getBrokers().resumeBroker(resume.brokerIndex());
      case Event.EvictPageCache _ -> getBrokers().evictPageCache();
      case Event.Join join -> getBrokers().addBrokers(join.count());
    }
  }

  private String describeEvent(Event event) {
    return switch (event) {
      case Event.Force force ->
          String.format(
              "force %d %s operations on %s",
              force.count(),
              force.operation().name().toLowerCase(Locale.ROOT),
              scenario.topics().get(force.topicIndex()).name());
      case Event.Kill kill -> "kill -9 broker " + kill.brokerIndex();
      case Event.Restart restart -> "restart broker " + restart.brokerIndex();
      case Event.Pause pause -> "pause broker " + pause.brokerIndex();
      case Event.Resume resume -> "resume broker " + resume.brokerIndex();
      case Event.EvictPageCache _ -> "evict the brokers' files from the page cache";
      case Event.Join join -> "add " + join.count() + " brokers";
    };
  }

  private BrokerControl getBrokers() {
    return Objects.requireNonNull(brokers, "broker events require a local cluster");
  }
}
