package io.rangelog.audit.workload;

import static io.rangelog.audit.workload.Credential.ADMIN;
import static io.rangelog.audit.workload.Credential.CLUSTER_ADMIN;
import static io.rangelog.audit.workload.Credential.CONSUME;
import static io.rangelog.audit.workload.Credential.PRODUCE;

import io.rangelog.audit.history.HistoryEvent;
import io.rangelog.audit.history.HistoryFile;
import io.rangelog.client.Admin;
import io.rangelog.client.Consumer;
import io.rangelog.client.Cursor;
import io.rangelog.client.GroupAdmin;
import io.rangelog.client.GroupDescription;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RangelogException;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.ForceOperations.Kind;
import io.rangelog.protocol.proto.TopicSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Makes each call with every token that lacks its right, according to docs/operate/security.md, and
 * samples what those calls would change before and after.
 */
final class AccessWorkload {
  /** A group without workers, so that only a missing right prevents its reset or deletion. */
  private static final String IDLE_GROUP = "idle";

  /** The group whose workers, which joined with the right, are then used without it. */
  private static final String AUTHORIZED_GROUP = "authorized";

  /** The name of the group, and the suffix of the topic, that forbidden calls would create. */
  private static final String FORBIDDEN_NAME = "forbidden";

  private static final long CALL_INTERVAL_NANOS = 100_000_000;
  private static final Payload PAYLOAD = new Payload(HistoryEvent.FORBIDDEN_PRODUCER, 0);

  /** A call, and the tokens that may make it. */
  private record Call(String name, List<Credential> permitted, Runnable action) {}

  private final ClientLauncher launcher;
  private final String topic;
  private final String forbiddenTopic;

  AccessWorkload(ClientLauncher launcher) {
    this.launcher = launcher;
    topic = launcher.topic();
    forbiddenTopic = topic + "-" + FORBIDDEN_NAME;
  }

  Thread startCallers(long endNanos) {
    return launcher.startThread(
        HistoryFile.ACCESS_PREFIX + "calls",
        history -> {
          Cursor cursor;
          try (RangelogClient client = launcher.connectClient(CONSUME)) {
            client.joinGroup(topic, IDLE_GROUP).close();
            client.joinGroup(topic, AUTHORIZED_GROUP).close();
            cursor = client.resolveCursor(topic, StartPosition.earliest());
          }
          history.append(sampleProtectedState());
          BooleanSupplier stopped = () -> System.nanoTime() >= endNanos;
          List<Thread> callers = new ArrayList<>();
          for (Credential credential : Credential.values()) {
            Thread.Builder builder = Thread.ofPlatform().name("access-" + credential);
            callers.add(builder.start(() -> callNatively(history, credential, cursor, stopped)));
            if (launcher.cluster().hasHttp()) {
              List<Call> calls = listHttpCalls(credential);
              callers.add(builder.start(() -> makeCalls(history, credential, calls, stopped)));
            }
          }
          ClientLauncher.joinThreads(callers);
          history.append(sampleProtectedState());
        });
  }

  /** Keeps a client for 10 s, so that it follows failovers, and new ones reach other brokers. */
  private void callNatively(
      HistoryFile history, Credential credential, Cursor cursor, BooleanSupplier stopped) {
    while (!stopped.getAsBoolean()) {
      BooleanSupplier timedOut = AuditReader.createDeadline(Duration.ofSeconds(10));
      try (RangelogClient client = launcher.connectClient(credential)) {
        List<Call> calls = listNativeCalls(client, cursor);
        makeCalls(
            history, credential, calls, () -> timedOut.getAsBoolean() || stopped.getAsBoolean());
      }
    }
  }

  private static void makeCalls(
      HistoryFile history, Credential credential, List<Call> calls, BooleanSupplier stopped) {
    List<Call> forbidden = calls.stream().filter(c -> !c.permitted().contains(credential)).toList();
    while (!stopped.getAsBoolean()) {
      Call call = forbidden.get(ThreadLocalRandom.current().nextInt(forbidden.size()));
      long invokedNanos = System.nanoTime();
      String error = "";
      try {
        call.action().run();
      } catch (RangelogException | HttpFailure e) {
        error = String.valueOf(e.getMessage());
      } catch (CompletionException e) {
        error =
            e.getCause() instanceof RangelogException cause
                ? String.valueOf(cause.getMessage())
                : e.toString();
      }
      history.append(
          new HistoryEvent.ForbiddenCallCompleted(
              System.nanoTime(),
              invokedNanos,
              credential.isAuthenticated(),
              call.name() + " with " + credential,
              error));
      LockSupport.parkNanos(CALL_INTERVAL_NANOS);
    }
  }

  private List<Call> listNativeCalls(RangelogClient client, Cursor cursor) {
    Admin admin = client.getAdmin();
    GroupAdmin groups = client.getGroupAdmin();
    byte[] key = Payload.encodeKey(PAYLOAD.key);
    TopicSettings settings = TopicSettings.newBuilder().setRetentionMillis(1000).build();
    StartPosition latest = StartPosition.latest();
    return List.of(
        createCall(
            "send", () -> client.createProducer(topic).send(key, PAYLOAD.value).join(), PRODUCE),
        createCall("poll", () -> pollUntilRecord(client, cursor), CONSUME),
        createCall("resolveCursor", () -> client.resolveCursor(topic, latest), CONSUME),
        createCall("joinGroup", () -> client.joinGroup(topic, FORBIDDEN_NAME).close(), CONSUME),
        createCall("listGroups", () -> groups.listGroups(topic), CONSUME, ADMIN),
        createCall("describeGroup", () -> groups.describeGroup(topic, IDLE_GROUP), CONSUME, ADMIN),
        createCall("resetGroup", () -> groups.resetGroup(topic, IDLE_GROUP, latest)),
        createCall("deleteGroup", () -> groups.deleteGroup(topic, IDLE_GROUP), ADMIN),
        createCall(
            "describeTopic", () -> admin.describeTopic(topic, false), PRODUCE, CONSUME, ADMIN),
        createCall("createTopic", () -> admin.createTopic(forbiddenTopic), ADMIN),
        createCall("alterTopic", () -> admin.alterTopic(topic, settings), ADMIN),
        createCall("deleteTopic", () -> admin.deleteTopic(topic), ADMIN),
        createCall("split", () -> admin.forceOperations(topic, Kind.SPLIT, 1), ADMIN),
        createCall("drain", () -> admin.drainBrokerAsync(0, _ -> {}).join(), CLUSTER_ADMIN),
        createCall("activate", () -> admin.activateBroker(0), CLUSTER_ADMIN),
        createCall("safeToStop", () -> admin.getHealthWithout(List.of(0)), CLUSTER_ADMIN));
  }

  private List<Call> listHttpCalls(Credential credential) {
    HttpApi api = new HttpApi(launcher.cluster(), credential, topic);
    HttpApi authorized = new HttpApi(launcher.cluster(), CONSUME, topic);
    String path = api.topicPath;
    String groupPath = path + "/groups/" + IDLE_GROUP;
    String line = PAYLOAD.encodeJsonLine(false);
    String sequencedPath = path + HttpSender.REQUEST_PATH + "&firstSequence=" + Integer.MAX_VALUE;
    String newTopic = "{\"name\": \"" + forbiddenTopic + "\"}";
    return List.of(
        createRequest(api, "POST", path + "/records", line, PRODUCE),
        createRequest(api, "POST", sequencedPath, line, PRODUCE),
        createRequest(api, "GET", path + "/records", "", CONSUME),
        createCall("events", () -> readFirstEvent(api), CONSUME),
        createCall("long poll of an open consumer", () -> resumeLongPoll(authorized, api), CONSUME),
        createCall("poll of a joined worker", () -> pollWorker(authorized, api), CONSUME),
        createRequest(api, "POST", path + "/groups/" + FORBIDDEN_NAME + "/workers", "", CONSUME),
        createRequest(api, "GET", path + "/groups", "", CONSUME, ADMIN),
        createRequest(api, "GET", groupPath, "", CONSUME, ADMIN),
        createRequest(api, "POST", groupPath + "/reset", "{\"to\": \"latest\"}"),
        createRequest(api, "DELETE", groupPath, "", ADMIN),
        createRequest(api, "GET", path, "", PRODUCE, CONSUME, ADMIN),
        createRequest(api, "GET", path + "/key-space", "", PRODUCE, CONSUME, ADMIN),
        createRequest(api, "POST", "/v1/topics", newTopic, ADMIN),
        createRequest(api, "PATCH", path, "{\"retention\": \"1s\"}", ADMIN),
        createRequest(api, "DELETE", path, "", ADMIN),
        createRequest(api, "POST", path + "/merge", "", ADMIN),
        createRequest(api, "POST", path + "/handoff", "", ADMIN));
  }

  private void pollUntilRecord(RangelogClient client, Cursor cursor) {
    try (Consumer consumer = client.createConsumer(topic, StartPosition.after(cursor))) {
      // The poll returns at the first record or error, which an outage may delay.
      consumer.poll(AuditReader.READ_TO_END_TIMEOUT);
    }
  }

  private static void readFirstEvent(HttpApi api) {
    try (HttpConsumer consumer = new HttpConsumer(api, StartPosition.earliest(), false, true)) {
      consumer.poll();
    }
  }

  /** Uses a cursor on the broker that has just returned it to a token with the right. */
  private static void resumeLongPoll(HttpApi authorized, HttpApi api) {
    String url = api.chooseBroker() + api.topicPath + "/records?maxRecords=1&timeout=100ms";
    String cursor = requestField(authorized, "GET", url + "&from=latest", "", "cursor");
    api.sendRequest("GET", url + "&cursor=" + cursor, "");
  }

  private static void pollWorker(HttpApi authorized, HttpApi api) {
    String url = api.chooseBroker() + api.topicPath + "/groups/" + AUTHORIZED_GROUP + "/workers";
    String workerId =
        requestField(authorized, "POST", url, "{\"processingTimeout\": \"1s\"}", "workerId");
    api.sendRequest("POST", url + "/" + workerId + "/poll?timeout=100ms", "");
  }

  private static String requestField(
      HttpApi api, String method, String url, String body, String field) {
    return api.sendRequest(method, url, body).required(field).asString();
  }

  private HistoryEvent sampleProtectedState() {
    try (RangelogClient client = launcher.connectClient(ADMIN)) {
      Admin admin = client.getAdmin();
      List<GroupDescription> groups = client.getGroupAdmin().listGroups(topic);
      return new HistoryEvent.ProtectedStateSampled(
          "retentionMillis=%d forbiddenTopic=%s forbiddenGroup=%s modes=%s idleCursor=%s"
              .formatted(
                  admin.describeTopic(topic, false).getSettings().getRetentionMillis(),
                  admin.listTopics().contains(forbiddenTopic),
                  groups.stream().anyMatch(group -> group.name().equals(FORBIDDEN_NAME)),
                  admin.getClusterStatus().getBrokersList().stream()
                      .map(broker -> broker.getMode())
                      .distinct()
                      .toList(),
                  groups.stream()
                      .filter(group -> group.name().equals(IDLE_GROUP))
                      .map(GroupDescription::cursor)
                      .toList()));
    }
  }

  private static Call createRequest(
      HttpApi api, String method, String path, String body, Credential... permitted) {
    Runnable action = () -> api.sendRequest(method, api.chooseBroker() + path, body);
    return createCall(method + " " + path, action, permitted);
  }

  private static Call createCall(String name, Runnable action, Credential... permitted) {
    return new Call(name, List.of(permitted), action);
  }
}
