package io.rangelog.gateway.api;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.rangelog.client.Cursor;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.Futures;
import io.rangelog.client.GroupAdmin;
import io.rangelog.client.RangelogException;
import io.rangelog.client.SkippedRecords;
import io.rangelog.client.StartPosition;
import io.rangelog.client.group.VisibleGroups;
import io.rangelog.gateway.api.ClientPool.Session;
import io.rangelog.gateway.http.Request;
import io.rangelog.gateway.http.Response;
import io.rangelog.gateway.http.Route;
import io.rangelog.gateway.json.GroupReports;
import io.rangelog.gateway.json.Selections;
import io.rangelog.gateway.json.StartPositions;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The administration of consumer groups. */
final class GroupEndpoints {
  static final String GROUP_PATH = "/v1/topics/{topic}/groups/{group}";

  private record ResetBody(@Nullable String to, @Nullable String cursor) {}

  private record SkipBody(
      @Nullable String key,
      @Nullable String keyBase64,
      @Nullable String appendTime,
      @Nullable Boolean backlog) {}

  List<Route> createRoutes(ClientPool clients) {
    return List.of(
        Route.create(HttpMethod.GET, "/v1/groups", clients.wrapHandler(this::listAllGroups)),
        Route.create(
            HttpMethod.GET, "/v1/groups/metrics", clients.wrapHandler(this::exportMetrics)),
        Route.create(
            HttpMethod.GET, "/v1/topics/{topic}/groups", clients.wrapHandler(this::listGroups)),
        Route.create(HttpMethod.GET, GROUP_PATH, clients.wrapHandler(this::describeGroup)),
        RequestGuard.createRoute(
            HttpMethod.DELETE, GROUP_PATH, clients.wrapHandler(this::deleteGroup)),
        RequestGuard.createRoute(
            HttpMethod.POST, GROUP_PATH + "/reset", clients.wrapHandler(this::resetGroup)),
        RequestGuard.createRoute(
            HttpMethod.POST, GROUP_PATH + "/skip", clients.wrapHandler(this::skipRecords)));
  }

  private Response listAllGroups(Request request, Session session) {
    return Response.createJson(GroupReports.listGroups(getAdmin(session).listAllGroups()));
  }

  private Response exportMetrics(Request request, Session session) {
    VisibleGroups visible =
        Futures.awaitResult(session.getGatewayClient().listVisibleGroupsAsync());
    if (visible.topicCount() == 0 && session.hasToken() && hasTopics(session)) {
      // An empty scrape would look like one without lagging groups.
      throw new RangelogException(
          ErrorCode.PERMISSION_DENIED,
          "the token has the consume or admin right on no topic, so it sees no group");
    }
    return Response.createText(
        HttpResponseStatus.OK.code(),
        GroupMetrics.CONTENT_TYPE,
        GroupMetrics.formatMetrics(visible));
  }

  private static boolean hasTopics(Session session) {
    return session.getClient().getAdmin().getHealth().getShardsList().stream()
        .anyMatch(shard -> shard.getTopicCount() > 0);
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
    changeGroup(
        request,
        session,
        List.of("delete"),
        admin -> admin.deleteGroupAsync(getTopic(request), getGroup(request)));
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
    changeGroup(
        request,
        session,
        List.of("reset", body),
        admin -> admin.resetGroupAsync(getTopic(request), getGroup(request), start));
    return Response.createJson(createObject());
  }

  private Response skipRecords(Request request, Session session) throws IOException {
    SkipBody body = JsonBody.readBody(request, SkipBody.class);
    byte[] key =
        JsonBody.requireField(
            "key",
            Selections.parseKey(
                "field \"key\"", body.key(), "field \"keyBase64\"", body.keyBase64()));
    Instant appendTime = Selections.parseTime("field \"appendTime\"", body.appendTime());
    if ((appendTime != null) == Boolean.TRUE.equals(body.backlog())) {
      throw new IllegalArgumentException(
          "the body must have either \"appendTime\" or \"backlog\": true");
    }
    SkippedRecords skipped =
        changeGroup(
            request,
            session,
            List.of("skip", body),
            admin ->
                appendTime == null
                    ? admin.skipBacklogAsync(getTopic(request), getGroup(request), key)
                    : admin.skipRecordAsync(getTopic(request), getGroup(request), key, appendTime));
    return Response.createJson(
        createObject()
            .put("recordCount", skipped.recordCount())
            .put("cursor", skipped.start().encode())
            .put("end", skipped.end().encode())
            .put("mayIncludeCommitted", skipped.mayIncludeCommitted()));
  }

  private static ObjectNode createObject() {
    return JsonNodeFactory.instance.objectNode();
  }

  private static <T> T changeGroup(
      Request request,
      Session session,
      List<Object> arguments,
      Function<GroupAdmin, CompletableFuture<T>> change) {
    return RequestGuard.runChange(
        request,
        arguments,
        guard ->
            Futures.awaitResult(change.apply(session.getGatewayClient().createGroupAdmin(guard))));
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
