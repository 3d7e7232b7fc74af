package io.rangelog.gateway.api;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.rangelog.client.Checkpoint;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.Futures;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.HeaderFilter;
import io.rangelog.client.group.GroupMembership;
import io.rangelog.gateway.api.ClientPool.Session;
import io.rangelog.gateway.http.Request;
import io.rangelog.gateway.http.Response;
import io.rangelog.gateway.http.Route;
import io.rangelog.gateway.json.StartPositions;
import io.rangelog.runtime.Durations;
import io.rangelog.runtime.netty.ProcessNames;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The requests of a group's workers. */
final class WorkerEndpoints {
  private static final String WORKERS_PATH = GroupEndpoints.GROUP_PATH + "/workers";
  private static final String WORKER_PATH = WORKERS_PATH + "/{worker}";
  private static final Duration DEFAULT_PROCESSING_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration MAX_PROCESSING_TIMEOUT = Duration.ofMinutes(10);

  /** A worker reads at most half of this per commit, which limits its rate. */
  private static final long PREFETCH_BYTES = 2 << 20;

  private record JoinBody(
      @Nullable String name,
      @Nullable String from,
      @Nullable List<String> filter,
      @Nullable String processingTimeout,
      @Nullable String sessionTimeout,
      @Nullable Boolean checkpointStore,
      @Nullable String groupId,
      @Nullable String generationToken) {}

  private record CommitBody(@Nullable String batchId, @Nullable Integer recordCount) {}

  /** The numbers are strings, because JavaScript rounds large integers. */
  private record ClaimBody(@Nullable String storeId, @Nullable List<Row> checkpoints) {}

  private record Row(@Nullable String generation, @Nullable String cursor) {
    Checkpoint toCheckpoint() {
      return new Checkpoint(
          parseLong("generation", generation),
          Cursor.parse(JsonBody.requireField("cursor", cursor)));
    }
  }

  private final WorkerRegistry workers;
  private final EncodingBudget encodingBudget;

  WorkerEndpoints(WorkerRegistry workers, EncodingBudget encodingBudget) {
    this.workers = workers;
    this.encodingBudget = encodingBudget;
  }

  List<Route> createRoutes(ClientPool clients, CompressionSettings compression) {
    return List.of(
        Route.create(HttpMethod.POST, WORKERS_PATH, clients.wrapHandler(this::joinGroup)),
        Route.create(HttpMethod.DELETE, WORKER_PATH, clients.wrapHandler(this::leaveGroup)),
        Route.create(
            HttpMethod.POST, WORKER_PATH + "/heartbeat", clients.wrapHandler(this::renewSession)),
        Route.create(
            HttpMethod.POST,
            WORKER_PATH + "/poll",
            clients.wrapHandler(compression.wrapHandler(this::pollBatch)),
            "timeout",
            "maxRecords",
            "appendTime",
            "valueJson"),
        Route.create(
            HttpMethod.POST, WORKER_PATH + "/commit", clients.wrapHandler(this::commitBatch)),
        Route.create(HttpMethod.POST, WORKER_PATH + "/claim", clients.wrapHandler(this::claimKeys)),
        Route.create(
            HttpMethod.POST,
            WORKER_PATH + "/checkpoint",
            clients.wrapHandler(this::describeCheckpoint)));
  }

  private Response joinGroup(Request request, Session session) throws IOException {
    JoinBody body = JsonBody.readBody(request, JoinBody.class);
    GroupMembership previous = readMembership(body);
    WorkerRegistry.Key key =
        new WorkerRegistry.Key(
            session,
            request.getPathParameter("topic"),
            request.getPathParameter("group"),
            UUID.randomUUID().toString());
    GroupMembership membership =
        workers.joinGroup(
            key,
            createOptions(body),
            /* sendsHeartbeats= */ body.sessionTimeout() != null,
            options ->
                Futures.awaitResult(
                    session
                        .getGatewayClient()
                        .joinWorkerAsync(
                            key.topic(),
                            key.group(),
                            options,
                            RequestGuard.createForPlainRequest(request),
                            previous)));
    if (!request.checkConnection().join()) {
      // Nobody learns the worker's ID, so its keys would wait for its timeout.
      workers.leaveGroup(key);
    }
    return Response.createJson(
        HttpResponseStatus.CREATED,
        InstanceIds.describeGeneration(membership.maxSeenGeneration())
            .put("workerId", key.workerId())
            .put("groupId", InstanceIds.formatGroupId(membership)));
  }

  private static @Nullable GroupMembership readMembership(JoinBody body) {
    if (body.groupId() == null) {
      if (body.generationToken() != null) {
        throw new IllegalArgumentException("field \"generationToken\" requires \"groupId\"");
      }
      return null;
    }
    return InstanceIds.parseGroupId(
        body.groupId(),
        body.generationToken() == null
            ? 0
            : InstanceIds.parseGenerationToken(body.generationToken()));
  }

  private static GroupOptions createOptions(JoinBody body) {
    Duration timeout =
        body.processingTimeout() == null
            ? DEFAULT_PROCESSING_TIMEOUT
            : Durations.parseDuration(body.processingTimeout());
    if (timeout.compareTo(MAX_PROCESSING_TIMEOUT) > 0) {
      throw new IllegalArgumentException(
          "field \"processingTimeout\" must be at most "
              + Durations.formatDuration(MAX_PROCESSING_TIMEOUT));
    }
    HeaderFilter filter =
        HeaderFilter.parseConditions(Objects.requireNonNullElse(body.filter(), List.of()));
    GroupOptions options =
        GroupOptions.createDefault()
            .withWorkerName(
                body.name() == null || body.name().isEmpty()
                    ? ProcessNames.readOwnName()
                    : body.name())
            .withStart(
                StartPositions.parseStartPosition(
                    "field \"from\"", Objects.requireNonNullElse(body.from(), "earliest")))
            .withProcessingTimeout(timeout)
            .withConsumerOptions(
                ConsumerOptions.createDefault()
                    .withPrefetchBytes(PREFETCH_BYTES)
                    .withFilter(filter));
    if (body.sessionTimeout() != null) {
      options = options.withSessionTimeout(Durations.parseDuration(body.sessionTimeout()));
    }
    return Boolean.TRUE.equals(body.checkpointStore())
        ? options.withCheckpointStore(new RemoteCheckpointStore())
        : options;
  }

  private Response leaveGroup(Request request, Session session) {
    workers.leaveGroup(createKey(request, session));
    return Response.createJson(createObject());
  }

  private Response renewSession(Request request, Session session) {
    workers.renewSession(createKey(request, session));
    return Response.createJson(createObject());
  }

  private Response pollBatch(Request request, Session session) throws InterruptedException {
    PollSettings settings = PollSettings.readRequest(request, Duration.ZERO);
    return workers.pollWorker(
        createKey(request, session), worker -> worker.pollBatch(encodingBudget, settings, request));
  }

  private Response commitBatch(Request request, Session session)
      throws IOException, InterruptedException {
    CommitBody body = JsonBody.readBody(request, CommitBody.class);
    String batchId = JsonBody.requireField("batchId", body.batchId());
    return workers.useWorker(
        createKey(request, session),
        worker -> {
          worker.commitBatch(batchId, body.recordCount());
          return Response.createJson(createObject());
        });
  }

  private Response describeCheckpoint(Request request, Session session)
      throws IOException, InterruptedException {
    CommitBody body = JsonBody.readBody(request, CommitBody.class);
    String batchId = JsonBody.requireField("batchId", body.batchId());
    return Response.createJson(
        workers.useWorker(
            createKey(request, session),
            worker -> worker.describeCheckpoint(batchId, body.recordCount())));
  }

  private Response claimKeys(Request request, Session session)
      throws IOException, InterruptedException {
    ClaimBody body = JsonBody.readBody(request, ClaimBody.class);
    RemoteCheckpointStore.Snapshot snapshot =
        new RemoteCheckpointStore.Snapshot(
            parseLong("storeId", body.storeId()),
            JsonBody.requireField("checkpoints", body.checkpoints()).stream()
                .map(Row::toCheckpoint)
                .toList());
    RemoteCheckpointStore.Changes changes =
        workers.useWorker(createKey(request, session), worker -> worker.claimKeys(snapshot));
    ObjectNode report = createObject();
    addRows(report.putArray("delete"), changes.deleted());
    addRows(report.putArray("insert"), changes.inserted());
    return Response.createJson(report);
  }

  private static void addRows(ArrayNode rows, List<Checkpoint> checkpoints) {
    for (Checkpoint checkpoint : checkpoints) {
      rows.addObject()
          .put("generation", Long.toString(checkpoint.generation()))
          .put("cursor", checkpoint.cursor().encode());
    }
  }

  private static long parseLong(String fieldName, @Nullable String text) {
    try {
      return Long.parseLong(JsonBody.requireField(fieldName, text));
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(
          "field \"%s\" must hold a 64-bit integer, but is '%.40s'".formatted(fieldName, text), e);
    }
  }

  private static WorkerRegistry.Key createKey(Request request, Session session) {
    return new WorkerRegistry.Key(
        session,
        request.getPathParameter("topic"),
        request.getPathParameter("group"),
        request.getPathParameter("worker"));
  }

  private static ObjectNode createObject() {
    return JsonNodeFactory.instance.objectNode();
  }
}
