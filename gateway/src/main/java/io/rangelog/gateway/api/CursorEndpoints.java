package io.rangelog.gateway.api;

import io.netty.handler.codec.http.HttpMethod;
import io.rangelog.client.Cursor;
import io.rangelog.gateway.api.ClientPool.Session;
import io.rangelog.gateway.http.Request;
import io.rangelog.gateway.http.Response;
import io.rangelog.gateway.http.Route;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.JsonNodeFactory;

/** Resolves a start to a cursor, and splits and merges cursors by key. */
final class CursorEndpoints {
  private static final int MAX_CURSOR_COUNT = 1024;

  private record SplitBody(@Nullable String cursor, @Nullable Integer count) {}

  private record MergeBody(@Nullable List<String> cursors) {}

  private CursorEndpoints() {}

  static List<Route> createRoutes(ClientPool clients, StateBudget stateBudget) {
    return List.of(
        Route.create(
            HttpMethod.GET,
            "/v1/topics/{topic}/cursor",
            clients.wrapHandler((request, session) -> resolveCursor(request, session, stateBudget)),
            "from",
            "cursor"),
        Route.create(
            HttpMethod.POST,
            "/v1/cursors/split",
            clients.wrapHandler((request, _) -> splitCursor(request))),
        Route.create(
            HttpMethod.POST,
            "/v1/cursors/merge",
            clients.wrapHandler((request, _) -> mergeCursors(request))));
  }

  private static Response resolveCursor(Request request, Session session, StateBudget stateBudget) {
    // The lookup may wait for a coordinator, and holds the cursor and its rebased copy.
    try (var _ =
        stateBudget.reserveRequestBytes(session, 2 * StateSizes.estimateParsedBytes(request))) {
      return createResponse(
          session
              .getClient()
              .resolveCursor(
                  request.getPathParameter("topic"),
                  ConsumeEndpoints.readStart(request, request.findParameter("cursor"))));
    }
  }

  private static Response splitCursor(Request request) throws IOException {
    SplitBody body = JsonBody.readBody(request, SplitBody.class);
    int count = JsonBody.requireField("count", body.count());
    checkCount("field \"count\"", count);
    List<String> slices =
        Cursor.parse(JsonBody.requireField("cursor", body.cursor())).split(count).stream()
            .map(Cursor::encode)
            .toList();
    return Response.createJson(JsonNodeFactory.instance.objectNode().putPOJO("cursors", slices));
  }

  private static Response mergeCursors(Request request) throws IOException {
    List<String> texts =
        JsonBody.requireField("cursors", JsonBody.readBody(request, MergeBody.class).cursors());
    checkCount("the length of field \"cursors\"", texts.size());
    return createResponse(mergeHalves(texts));
  }

  /** Merging one cursor at a time would copy the result for each. */
  private static Cursor mergeHalves(List<String> texts) {
    int middleIndex = texts.size() / 2;
    return middleIndex == 0
        ? Cursor.parse(texts.getFirst())
        : mergeHalves(texts.subList(0, middleIndex))
            .merge(mergeHalves(texts.subList(middleIndex, texts.size())));
  }

  private static void checkCount(String name, int count) {
    if (count < 1 || count > MAX_CURSOR_COUNT) {
      throw new IllegalArgumentException(
          "%s must be from 1 to %d, but is %d".formatted(name, MAX_CURSOR_COUNT, count));
    }
  }

  private static Response createResponse(Cursor cursor) {
    return Response.createJson(
        JsonNodeFactory.instance.objectNode().put("cursor", cursor.encode()));
  }
}
