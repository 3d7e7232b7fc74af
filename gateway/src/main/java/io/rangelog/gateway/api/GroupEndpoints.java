package io.rangelog.gateway.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.rangelog.client.Cursor;
import io.rangelog.client.GroupAdmin;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.StartPosition;
import io.rangelog.gateway.api.ClientPool.Session;
import io.rangelog.gateway.http.Request;
import io.rangelog.gateway.http.Response;
import io.rangelog.gateway.http.Route;
import io.rangelog.gateway.json.GroupReports;
import io.rangelog.gateway.json.StartPositions;
import io.rangelog.runtime.Durations;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Consumer groups: their administration, and workers that join, poll, commit and leave. */
final class GroupEndpoints {
  private static final String GROUP_PATH = "/v1/topics/{topic}/groups/{group}";
  private static final String WORKER_PATH = GROUP_PATH + "/workers/{worker}";
  private static final Duration DEFAULT_PROCESSING_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration MAX_PROCESSING_TIMEOUT = Duration.ofMinutes(10);

  /** A worker reads at most half of this per commit, which limits its rate. */
  private static final long WORKER_PREFETCH_BYTES = 2 << 20;

  private record ResetBody(@Nullable String to, @Nullable String cursor) {}

  private record JoinBody(
      @Nullable String name, @Nullable String from, @Nullable String processingTimeout) {}

  private record CommitBody(@Nullable String batchId) {}

  private final WorkerRegistry workers;

  GroupEndpoints(WorkerRegistry workers) {
    this.workers = workers;
  }

  List<Route> createRoutes(ClientPool clients) {
    return List.of(
        Route.create(HttpMethod.GET, "/v1/groups", clients.wrapHandler(this::listAllGroups)),
        Route.create(
            HttpMethod.GET, "/v1/groups/metrics", clients.wrapHandler(this::exportMetrics)),
        Route.create(
            HttpMethod.GET, "/v1/topics/{topic}/groups", clients.wrapHandler(this::listGroups)),
        Route.create(HttpMethod.GET, GROUP_PATH, clients.wrapHandler(this::describeGroup)),
        Route.create(HttpMethod.DELETE, GROUP_PATH, clients.wrapHandler(this::deleteGroup)),
        Route.create(HttpMethod.POST, GROUP_PATH + "/reset", clients.wrapHandler(this::resetGroup)),
        Route.create(
            HttpMethod.POST, GROUP_PATH + "/workers", clients.wrapHandler(this::joinGroup)),
        Route.create(HttpMethod.DELETE, WORKER_PATH, clients.wrapHandler(this::leaveGroup)),
        Route.create(
            HttpMethod.POST,
            WORKER_PATH + "/poll",
            clients.wrapHandler(this::pollBatch),
            "timeout",
            "maxRecords",
            "appendTime"),
        Route.create(
            HttpMethod.POST, WORKER_PATH + "/commit", clients.wrapHandler(this::commitBatch)));
  }

  private Response listAllGroups(Request request, Session session) {
    return Response.createJson(GroupReports.listGroups(getAdmin(session).listAllGroups()));
  }

  private Response exportMetrics(Request request, Session session) {
    return Response.createText(
        HttpResponseStatus.OK.code(),
        GroupMetrics.CONTENT_TYPE,
        GroupMetrics.formatMetrics(getAdmin(session).listAllGroups()));
  }

  private Response listGroups(Request request, Session session) {
    return Response.createJson(
        GroupReports.listGroups(getAdmin(session).listGroups(getTopic(request))));
  }

  private Response describeGroup(Request request, Session session) {
    return Response.createJson(
        GroupReports.describeGroup(
            getAdmin(session).describeGroup(getTopic(request), getGroup(request))));
  }

  private Response deleteGroup(Request request, Session session) {
    getAdmin(session).deleteGroup(getTopic(request), getGroup(request));
    return Response.createJson(createObject());
  }

  private Response resetGroup(Request request, Session session) throws IOException {
    ResetBody body = JsonBody.readBody(request, ResetBody.class);
    if ((body.to() == null) == (body.cursor() == null)) {
      throw new IllegalArgumentException("the body must have either \"to\" or \"cursor\"");
    }
    StartPosition start =
        body.cursor() != null
            ? StartPosition.after(Cursor.parse(body.cursor()))
            : StartPositions.parseStartPosition(
                "field \"to\"", JsonBody.requireField("to", body.to()));
    getAdmin(session).resetGroup(getTopic(request), getGroup(request), start);
    return Response.createJson(createObject());
  }

  private Response joinGroup(Request request, Session session) throws IOException {
    JoinBody body = JsonBody.readBody(request, JoinBody.class);
    Duration timeout =
        body.processingTimeout() == null
            ? DEFAULT_PROCESSING_TIMEOUT
            : Durations.parseDuration(body.processingTimeout());
    if (timeout.compareTo(MAX_PROCESSING_TIMEOUT) > 0) {
      throw new IllegalArgumentException(
          "field \"processingTimeout\" must be at most "
              + Durations.formatDuration(MAX_PROCESSING_TIMEOUT));
    }
    GroupOptions options =
        GroupOptions.createDefault()
            .withWorkerName(Objects.requireNonNullElse(body.name(), ""))
            .withStart(
                StartPositions.parseStartPosition(
                    "field \"from\"", Objects.requireNonNullElse(body.from(), "earliest")))
            .withProcessingTimeout(timeout)
            .withConsumerOptions(HttpConsumerPool.OPTIONS.withPrefetchBytes(WORKER_PREFETCH_BYTES));
    String workerId = workers.joinGroup(session, getTopic(request), getGroup(request), options);
    return Response.createJson(
        HttpResponseStatus.CREATED, createObject().put("workerId", workerId));
  }

  private Response leaveGroup(Request request, Session session) {
    workers.leaveGroup(createKey(request, session));
    return Response.createJson(createObject());
  }

  private Response pollBatch(Request request, Session session) throws InterruptedException {
    PollSettings settings = PollSettings.readRequest(request, Duration.ZERO);
    ByteBuf body = Unpooled.buffer();
    body.writeCharSequence("{\"records\":", US_ASCII);
    long batchId =
        workers.useWorker(
            createKey(request, session), worker -> worker.pollBatch(settings, request, body));
    body.writeCharSequence(",\"batchId\":\"" + batchId + "\"}\n", US_ASCII);
    return Response.create(HttpResponseStatus.OK, Response.JSON_TYPE, body).markRepeatable();
  }

  private Response commitBatch(Request request, Session session)
      throws IOException, InterruptedException {
    String batchId =
        JsonBody.requireField("batchId", JsonBody.readBody(request, CommitBody.class).batchId());
    return workers.useWorker(
        createKey(request, session),
        worker -> {
          worker.commitBatch(batchId);
          return Response.createJson(createObject());
        });
  }

  private static WorkerRegistry.Key createKey(Request request, Session session) {
    return new WorkerRegistry.Key(
        session, getTopic(request), getGroup(request), request.getPathParameter("worker"));
  }

  private static ObjectNode createObject() {
    return JsonNodeFactory.instance.objectNode();
  }

  private static GroupAdmin getAdmin(Session session) {
    return session.getClient().getGroupAdmin();
  }

  private static String getTopic(Request request) {
    return request.getPathParameter("topic");
  }

  private static String getGroup(Request request) {
    return request.getPathParameter("group");
  }
}
