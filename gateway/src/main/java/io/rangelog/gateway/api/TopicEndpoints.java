package io.rangelog.gateway.api;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.rangelog.client.Admin;
import io.rangelog.gateway.api.ClientPool.Session;
import io.rangelog.gateway.http.HttpException;
import io.rangelog.gateway.http.Request;
import io.rangelog.gateway.http.Response;
import io.rangelog.gateway.http.Route;
import io.rangelog.gateway.json.HealthReports;
import io.rangelog.gateway.json.HotKeyReport;
import io.rangelog.gateway.json.Reports;
import io.rangelog.protocol.CompressionNames;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.SealList.Seal;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.runtime.Durations;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Cluster status and topic administration. */
final class TopicEndpoints {
  private static final String TOPIC_PATH = "/v1/topics/{topic}";
  private static final long RANGE_REPORT_TIMEOUT_SECONDS = 10;

  private record CreateBody(
      @Nullable String name,
      @Nullable Integer ranges,
      @Nullable String retention,
      @Nullable String localRetention,
      @Nullable Long retentionBytes,
      @Nullable Double splitRate,
      @Nullable Boolean autoscale,
      @Nullable String compression) {
    SettingsBody toSettingsBody() {
      return new SettingsBody(
          retention, localRetention, retentionBytes, splitRate, autoscale, compression);
    }
  }

  private record SettingsBody(
      @Nullable String retention,
      @Nullable String localRetention,
      @Nullable Long retentionBytes,
      @Nullable Double splitRate,
      @Nullable Boolean autoscale,
      @Nullable String compression) {}

  private record ForceBody(@Nullable Integer count) {}

  /** The description of 300,000 ranges takes tens of megabytes until its report is written. */
  private final Semaphore rangeReportPermits = new Semaphore(2, /* fair= */ true);

  List<Route> createRoutes(ClientPool clients) {
    return List.of(
        Route.create(HttpMethod.GET, "/v1/cluster", clients.wrapHandler(this::describeCluster)),
        Route.create(HttpMethod.GET, "/v1/health", clients.wrapProbeHandler(this::describeHealth))
            .toProbe(),
        Route.create(HttpMethod.GET, "/v1/topics", clients.wrapHandler(this::listTopics)),
        RequestGuard.createRoute(
            HttpMethod.POST, "/v1/topics", clients.wrapHandler(this::createTopic)),
        Route.create(
            HttpMethod.GET, TOPIC_PATH, clients.wrapHandler(this::describeTopic), "ranges"),
        RequestGuard.createRoute(
            HttpMethod.PATCH, TOPIC_PATH, clients.wrapHandler(this::alterTopic)),
        RequestGuard.createRoute(
            HttpMethod.DELETE, TOPIC_PATH, clients.wrapHandler(this::deleteTopic)),
        Route.create(
            HttpMethod.GET,
            TOPIC_PATH + "/key-space",
            clients.wrapHandler(this::describeKeySpace),
            "window",
            "depth",
            "index"),
        Route.create(
            HttpMethod.GET, TOPIC_PATH + "/hot-keys", clients.wrapHandler(this::findHotKeys)),
        createForceRoute(clients, "/split", ForceOperations.Kind.SPLIT),
        createForceRoute(clients, "/merge", ForceOperations.Kind.MERGE),
        createForceRoute(clients, "/handoff", ForceOperations.Kind.HANDOFF));
  }

  private Response describeCluster(Request request, Session session) {
    ClusterStatus status = getAdmin(session).getClusterStatus();
    ObjectNode report = Reports.describeCluster(status);
    for (int index = 0; index < status.getBrokersCount(); index++) {
      int port = status.getBrokers(index).getHttpPort();
      if (port != 0) {
        report.withObject("/brokers/" + index).put("httpPort", port);
      }
    }
    return Response.createJson(report);
  }

  private Response describeHealth(Request request, Session session) {
    return Response.createJson(HealthReports.describeHealth(getAdmin(session).getHealth()));
  }

  private Response listTopics(Request request, Session session) {
    ObjectNode report = JsonNodeFactory.instance.objectNode();
    getAdmin(session).listTopics().forEach(report.putArray("topics")::add);
    return Response.createJson(report);
  }

  private Response createTopic(Request request, Session session) throws IOException {
    CreateBody body = JsonBody.readBody(request, CreateBody.class);
    TopicState topic =
        changeTopic(
            request,
            session,
            List.of("create", body),
            admin ->
                admin.createTopic(
                    JsonBody.requireField("name", body.name()),
                    JsonBody.getPositiveInt("ranges", body.ranges(), 0),
                    readSettings(body.toSettingsBody())));
    return Response.createJson(
        HttpResponseStatus.CREATED, Reports.describeTopic(topic, /* includeRanges= */ false));
  }

  private Response describeTopic(Request request, Session session) throws InterruptedException {
    String name = request.getPathParameter("topic");
    Admin admin = getAdmin(session);
    if (!request.getBoolean("ranges")) {
      return createSummary(admin.describeTopic(name, false));
    }
    acquireRangeReportPermit();
    try {
      return Response.createStream(
          Response.JSON_TYPE,
          new RangeReportStream(admin.describeTopic(name, true), rangeReportPermits::release));
    } catch (RuntimeException e) {
      rangeReportPermits.release();
      throw e;
    }
  }

  private Response describeKeySpace(Request request, Session session) throws InterruptedException {
    String name = request.getPathParameter("topic");
    Duration window =
        request.getDuration(
            "window", Duration.ofMinutes(1), Duration.ofSeconds(1), Duration.ofDays(365));
    int depth = (int) request.getLong("depth", 0, 0, KeySpaceReport.MAX_DEPTH);
    long index = request.getLong("index", 0, 0, (1L << depth) - 1);
    Admin admin = getAdmin(session);
    return createRangeReport(
        () -> {
          TopicState topic = admin.describeTopic(name, true);
          List<Seal> seals = admin.listSeals(name, 0);
          return new KeySpaceReport(depth, index, Instant.now(), window).createReport(topic, seals);
        });
  }

  private Response findHotKeys(Request request, Session session) throws InterruptedException {
    return createRangeReport(
        () -> HotKeyReport.createReport(session.getClient(), request.getPathParameter("topic")));
  }

  private Response alterTopic(Request request, Session session) throws IOException {
    SettingsBody body = JsonBody.readBody(request, SettingsBody.class);
    TopicSettings settings = readSettings(body);
    if (settings.equals(TopicSettings.getDefaultInstance())) {
      throw new IllegalArgumentException(
          "the body must have retention, retentionBytes, localRetention, compression, splitRate or autoscale");
    }
    return createSummary(
        changeTopic(
            request,
            session,
            List.of("alter", body),
            admin -> admin.alterTopic(request.getPathParameter("topic"), settings)));
  }

  private Response deleteTopic(Request request, Session session) {
    return createSummary(
        changeTopic(
            request,
            session,
            List.of("delete"),
            admin -> admin.deleteTopic(request.getPathParameter("topic"))));
  }

  private static Route createForceRoute(
      ClientPool clients, String pathSuffix, ForceOperations.Kind kind) {
    return RequestGuard.createRoute(
        HttpMethod.POST,
        TOPIC_PATH + pathSuffix,
        clients.wrapHandler(
            (request, session) -> {
              int count =
                  JsonBody.getPositiveInt(
                      "count", JsonBody.readBody(request, ForceBody.class).count(), 1);
              return createSummary(
                  changeTopic(
                      request,
                      session,
                      List.of(kind, count),
                      admin ->
                          admin.forceOperations(request.getPathParameter("topic"), kind, count)));
            }));
  }

  private void acquireRangeReportPermit() throws InterruptedException {
    if (!rangeReportPermits.tryAcquire(RANGE_REPORT_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      throw HttpException.createOverloaded(
          "other reports of ranges took more than " + RANGE_REPORT_TIMEOUT_SECONDS + " s");
    }
  }

  private Response createRangeReport(Supplier<JsonNode> report) throws InterruptedException {
    acquireRangeReportPermit();
    try {
      return Response.createJson(report.get());
    } finally {
      rangeReportPermits.release();
    }
  }

  private static TopicSettings readSettings(SettingsBody body) {
    TopicSettings.Builder settings = TopicSettings.newBuilder();
    if (body.retention() != null) {
      settings.setRetentionMillis(Durations.parseDuration(body.retention()).toMillis());
    }
    if (body.localRetention() != null) {
      settings.setLocalRetentionMillis(Durations.parseDuration(body.localRetention()).toMillis());
    }
    if (body.retentionBytes() != null) {
      settings.setRetentionBytes(body.retentionBytes());
    }
    if (body.splitRate() != null) {
      if (!Double.isFinite(body.splitRate())) {
        throw new IllegalArgumentException("field \"splitRate\" must be a finite number");
      }
      settings.setSplitRecordsPerSecond(body.splitRate());
    }
    if (body.compression() != null) {
      settings.setCompression(CompressionNames.parseName(body.compression()));
    }
    if (body.autoscale() != null) {
      settings.setAutoscale(body.autoscale());
    }
    return settings.build();
  }

  private static Response createSummary(TopicState topic) {
    return Response.createJson(Reports.describeTopic(topic, /* includeRanges= */ false));
  }

  private static TopicState changeTopic(
      Request request,
      Session session,
      List<Object> arguments,
      Function<Admin, TopicState> change) {
    return RequestGuard.runChange(
        request, arguments, guard -> change.apply(session.getGatewayClient().createAdmin(guard)));
  }

  private static Admin getAdmin(Session session) {
    return session.getClient().getAdmin();
  }
}
