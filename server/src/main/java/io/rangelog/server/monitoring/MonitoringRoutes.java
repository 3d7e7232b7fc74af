package io.rangelog.server.monitoring;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.rangelog.broker.BrokerProbe;
import io.rangelog.broker.DataStatistics;
import io.rangelog.broker.cluster.MemberStatus;
import io.rangelog.broker.cluster.node.CatchUpCheck;
import io.rangelog.gateway.http.HttpException;
import io.rangelog.gateway.http.Response;
import io.rangelog.gateway.http.Route;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.Health;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** /healthz, /readyz and /metrics. They need no token, so they name no topic. */
public final class MonitoringRoutes {
  /** Exceeds the time for which a broker waits for one of its own coordinators. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(6);

  private static final String TEXT_TYPE = "text/plain; charset=utf-8";

  private final BrokerProbe probe;
  private final CatchUpCheck catchUpCheck;
  private final Path dataDirectory;
  private final List<MetricSource> metricSources;

  /** One scrape runs at a time, so that callers cannot fill the loops' queues. */
  private final Lock scrapeLock = new ReentrantLock();

  /**
   * Created at the first scrape, so that a broker that nobody scrapes loads none of its classes.
   */
  private @Nullable PrometheusRegistry jvmRegistry;

  public MonitoringRoutes(BrokerProbe probe, Path dataDirectory, List<MetricSource> metricSources) {
    this.metricSources = metricSources;
    this.probe = probe;
    this.catchUpCheck = probe.startCatchUpCheck();
    this.dataDirectory = dataDirectory;
  }

  public List<Route> createRoutes() {
    return List.of(
        Route.create(HttpMethod.GET, "/healthz", _ -> checkLiveness()),
        Route.create(HttpMethod.GET, "/readyz", _ -> checkReadiness()),
        Route.create(
            HttpMethod.GET, "/metrics", request -> scrapeMetrics(request.findBearerToken())));
  }

  private Response checkLiveness() throws InterruptedException {
    readValue(probe.probeLoops());
    return Response.createText(200, TEXT_TYPE, "ok\n");
  }

  private Response checkReadiness() throws InterruptedException {
    readValue(probe.probeLoops());
    Optional<DataStatistics> data = readValue(probe.readDataStatistics());
    return findObstacle(readValue(probe.readMemberStatus()), data)
        .map(obstacle -> Response.createText(503, TEXT_TYPE, obstacle + "\n"))
        .orElseGet(
            () -> Response.createText(200, TEXT_TYPE, describeReadiness(data.orElseThrow())));
  }

  /** A full broker is ready, because it serves reads and the commands that free space. */
  private static String describeReadiness(DataStatistics data) {
    return switch (data.diskSpace()) {
      case SUFFICIENT, UNRECOGNIZED -> "ready\n";
      case LOW -> "ready, disk space low\n";
      case FULL, EXHAUSTED -> "ready, disk full\n";
    };
  }

  /**
   * Depends on other brokers only until this one has caught up, so that a lost quorum does not take
   * all brokers out of a load balancer.
   */
  private Optional<String> findObstacle(
      Optional<MemberStatus> member, Optional<DataStatistics> data) {
    if (member.isEmpty() || data.isEmpty()) {
      return Optional.of("starting");
    }
    MemberStatus status = member.get();
    if (status.stopping()) {
      return Optional.of("stopping");
    }
    if (!status.serving()) {
      return Optional.of("disk hung");
    }
    return status.mode() == BrokerMode.ACTIVE
        ? catchUpCheck.findObstacle().map(reason -> "catching up: " + reason)
        : Optional.of(status.mode().name().toLowerCase(Locale.ROOT));
  }

  private Response scrapeMetrics(String token) throws IOException, InterruptedException {
    scrapeLock.lockInterruptibly();
    try {
      if (jvmRegistry == null) {
        jvmRegistry = new PrometheusRegistry();
        JvmMetrics.builder().register(jvmRegistry);
      }
      Optional<MemberStatus> member = readValue(probe.readMemberStatus());
      Optional<DataStatistics> data = readValue(probe.readDataStatistics());
      BrokerMetrics metrics = new BrokerMetrics(jvmRegistry.scrape());
      metrics.addProcess(findObstacle(member, data).isEmpty(), Files.getFileStore(dataDirectory));
      metricSources.forEach(source -> source.addMetrics(metrics));
      data.ifPresent(metrics::addDataPlane);
      probe.sumClientBytes(token).forEach(metrics::addClientBytes);
      probe.findArchiveStore().ifPresent(metrics::addArchive);
      if (member.isPresent()) {
        metrics.addCluster(
            probe.getBrokerId(), member.get().mode(), readValue(probe.readClusterStatus()));
        Health health = readValue(probe.readHealth());
        metrics.addShards(health);
        metrics.addDiskWaits(member.get().waits(), health);
      }
      ByteArrayOutputStream text = new ByteArrayOutputStream();
      PrometheusTextFormatWriter.create().write(text, metrics.createSnapshots());
      return Response.createText(
          200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toString(StandardCharsets.UTF_8));
    } finally {
      scrapeLock.unlock();
    }
  }

  private static <T> T readValue(CompletableFuture<T> future) throws InterruptedException {
    try {
      return future.get(READ_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new HttpException(
          HttpResponseStatus.SERVICE_UNAVAILABLE,
          "UNAVAILABLE",
          "an event loop did not answer within " + READ_TIMEOUT.toSeconds() + " s");
    }
  }
}
