package io.rangelog.broker.security;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.GroupInput;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.protocol.proto.GroupSummary;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.Placement;
import io.rangelog.protocol.proto.Subscribe;
import io.rangelog.protocol.proto.TopicList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The right that each request and frame needs, and what each response may show. The switches have
 * no default, so that a new request, response or frame type does not compile without a rule.
 */
final class AccessRules {
  /** Whoever may describe a group may learn the positions that measure its lag. */
  private static final List<Right> LAG_RIGHTS = List.of(Right.CONSUME, Right.ADMIN);

  private AccessRules() {}

  static Requirement getRequirement(ControlRequest request) {
    return switch (request.getBodyCase()) {
      case GET_CLUSTER_STATUS, LIST_TOPICS -> new Requirement.AnyToken();
      case SET_BROKER_MODE,
          FINALIZE_UPGRADE,
          DECLARE_BROKER_LOST,
          RESTORE_CLUSTER,
          RESTORE_FROM_ARCHIVE,
          ACKNOWLEDGE_LOSS,
          INIT_CLUSTER ->
          new Requirement.ClusterAdmin();
      // With some findings filtered out, a broker could seem safe to stop when it is not.
      case GET_HEALTH ->
          request.getGetHealth().getBrokerIdsCount() > 0
              ? new Requirement.ClusterAdmin()
              : new Requirement.AnyToken();
      case CREATE_TOPIC, ALTER_TOPIC, DELETE_TOPIC, FORCE_OPERATIONS ->
          requireOnTarget(request, Right.ADMIN);
      case DESCRIBE_TOPIC, LIST_SEALS, LIST_UPLOADS -> requireOnTarget(request, Right.values());
      case LOCATE ->
          request.getLocate().getPositionsOnly()
              ? requireOnTarget(request, Right.CONSUME, Right.ADMIN)
              : requireOnTarget(request, Right.CONSUME);
      case LOCATE_KEY -> requireOnTarget(request, Right.CONSUME);
      case GET_ROUTES ->
          switch (request.getGetRoutes().getPurpose()) {
            case PRODUCE -> requireOnTarget(request, Right.PRODUCE);
            case CONSUME -> requireOnTarget(request, Right.CONSUME);
            case PURPOSE_UNSPECIFIED, UNRECOGNIZED -> requireOnTarget(request, Right.values());
          };
      case GROUP_REQUEST ->
          switch (request.getGroupRequest().getBodyCase()) {
            case JOIN, HEARTBEAT, WATCH, OPEN_OUTBOX ->
                new Requirement.InGroup(
                    request.getGroupRequest().getGroupName(),
                    new Requirement.Both(
                        requireOnInputs(request, Right.CONSUME), requireOnOutputs(request)));
            case DESCRIBE, LIST_GROUPS -> requireOnTarget(request, Right.CONSUME, Right.ADMIN);
            case DELETE, DISCARD_OUTPUT -> requireOnTarget(request, Right.ADMIN);
            case RESET, SKIP ->
                new Requirement.Both(
                    requireOnTarget(request, Right.ADMIN), requireOnInputs(request, Right.CONSUME));
            case GET_STAGING_POSITION, BODY_NOT_SET -> new Requirement.NoRule();
          };
      case BODY_NOT_SET -> new Requirement.NoRule();
    };
  }

  /** Removes what {@code grant} must not see: everything about topics on which it has no right. */
  static ControlResponse filterResponse(Grant grant, ControlResponse response) {
    return switch (response.getBodyCase()) {
      case TOPIC_LIST ->
          response.toBuilder()
              .setTopicList(
                  TopicList.newBuilder()
                      .addAllNames(
                          response.getTopicList().getNamesList().stream()
                              .filter(name -> isVisible(grant, name))
                              .toList()))
              .build();
      case HEALTH ->
          response.toBuilder().setHealth(filterHealth(grant, response.getHealth())).build();
      // These name no topic, or only the one that the request was checked for.
      case FAILURE,
          NEW_TICKET,
          BROKER_MODE,
          BROKER_LOST,
          FEATURE_VERSION,
          RESTORE_APPLIED,
          RESTORE_PROGRESS,
          LOSS_ACKNOWLEDGED,
          CLUSTER_STATUS,
          TOPIC_STATE,
          ROUTES,
          LOCATIONS,
          KEY_LOCATIONS,
          FORCED_PROGRESS,
          SEAL_LIST,
          UPLOAD_LIST,
          GROUP_RESPONSE,
          BODY_NOT_SET ->
          response;
    };
  }

  /** Returns the rights on the stream's topic, any of which allows {@code request}. */
  static List<Right> getTopicRights(Subscribe request) {
    // A series of filters would reveal header values.
    return request.getPositionsOnly() && !request.hasFilter()
        ? LAG_RIGHTS
        : getTopicRights(FrameType.SUBSCRIBE);
  }

  /** Returns the rights on a frame's topic, any of which allows it; none if it names no topic. */
  static List<Right> getTopicRights(FrameType type) {
    return switch (type) {
      case PRODUCE, LEADER_PROBE -> List.of(Right.PRODUCE);
      case BARRIER_REQUEST -> LAG_RIGHTS;
      case SUBSCRIBE, LOOKUP_REQUEST -> List.of(Right.CONSUME);
      // The handler of each connection kind closes the connection on a type that is not its own.
      case HELLO,
          HELLO_RESPONSE,
          HEARTBEAT,
          CONTROL_REQUEST,
          CONTROL_RESPONSE,
          PRODUCE_ACKNOWLEDGEMENT,
          PRODUCE_REJECTION,
          ROUTE_HINT,
          BARRIER_RESPONSE,
          CHANNEL_BATCH,
          CHANNEL_OPEN,
          CHANNEL_CLOSE,
          CHANNEL_REOPEN,
          CREDIT,
          DELIVERY,
          REDIRECT,
          COMPRESSED_DELIVERY,
          DELIVERY_BATCH,
          DELIVERY_STATUS,
          LOOKUP_RESPONSE,
          SESSION_SELECT,
          SESSION_CLOSE,
          PEER_CONTROL,
          STREAM_START,
          STREAM_APPEND,
          STREAM_COMMIT,
          STREAM_ACKNOWLEDGEMENT,
          STREAM_NOTICE,
          TRANSFER_REQUEST,
          TRANSFER_RESPONSE ->
          List.of();
    };
  }

  /** Returns {@code response} without what only a consumer may learn about the records' keys. */
  static ControlResponse removeKeyHashes(ControlResponse response) {
    ControlResponse.Builder builder = response.toBuilder();
    for (GroupSummary.Builder group : builder.getGroupResponseBuilder().getGroupsBuilderList()) {
      group.clearFailingKeys();
      group.getPendingSkipsBuilderList().forEach(GroupSummary.PendingSkip.Builder::clearKeyHash);
    }
    return builder.build();
  }

  private static Health filterHealth(Grant grant, Health health) {
    if (grant.clusterAdmin() || Stream.of(Right.values()).anyMatch(grant::allowsAllTopics)) {
      return health;
    }
    return health.toBuilder()
        .clearFindings()
        .addAllFindings(filterFindings(grant, health.getFindingsList()))
        .clearAdvisories()
        .addAllAdvisories(filterFindings(grant, health.getAdvisoriesList()))
        .setPlacement(filterPlacement(grant, health.getPlacement()))
        .build();
  }

  private static Placement filterPlacement(Grant grant, Placement placement) {
    return placement.toBuilder()
        .clearHotKeys()
        .addAllHotKeys(
            placement.getHotKeysList().stream()
                .filter(key -> isVisible(grant, key.getTopicName()))
                .toList())
        .clearMoves()
        .addAllMoves(
            placement.getMovesList().stream()
                .filter(move -> isVisible(grant, move.getTopicName()))
                .toList())
        .build();
  }

  private static List<Health.Finding> filterFindings(Grant grant, List<Health.Finding> findings) {
    return findings.stream()
        .filter(
            finding -> finding.getTopicName().isEmpty() || isVisible(grant, finding.getTopicName()))
        .map(AccessRules::removeObjectKeys)
        .toList();
  }

  /** An error of the store may quote the key of any topic's object, which has the topic's name. */
  private static Health.Finding removeObjectKeys(Health.Finding finding) {
    return finding.getKind() == Health.Finding.Kind.ARCHIVE_FAILING
            && finding.getTopicName().isEmpty()
        ? finding.toBuilder().setError("a token with cluster-admin sees the cause").build()
        : finding;
  }

  static boolean isVisible(Grant grant, String topicName) {
    return Stream.of(Right.values()).anyMatch(right -> grant.allowsTopic(right, topicName));
  }

  /** Covers each topic that a group request names. */
  private static Requirement requireOnInputs(ControlRequest request, Right right) {
    GroupRequest body = request.getGroupRequest();
    List<String> furtherNames =
        Stream.of(
                body.getJoin().getFurtherInputsList().stream().map(GroupInput::getTopicName),
                Stream.of(body.getSkip().getInputTopic()).filter(name -> !name.isEmpty()),
                body.getReset().getFurtherInputsList().stream().map(GroupInput::getTopicName),
                body.getHeartbeat().getFurtherInputsList().stream()
                    .map(GroupRequest.Heartbeat.Input::getTopicName))
            .flatMap(names -> names)
            .toList();
    return new Requirement.Both(
        requireOnTarget(request, right), new Requirement.OnEachTopic(furtherNames, right));
  }

  private static Requirement requireOnOutputs(ControlRequest request) {
    return new Requirement.OnEachTopic(
        request.getGroupRequest().getHeartbeat().getOutbox().getOutputTopicsList(), Right.PRODUCE);
  }

  static Requirement requireOnTarget(ControlRequest request, Right... rights) {
    if (request.hasTopicName()) {
      return new Requirement.OnTopic(request.getTopicName(), List.of(rights));
    }
    return request.hasTopicId()
        ? new Requirement.OnTopicId(request.getTopicId(), List.of(rights))
        : new Requirement.NoRule();
  }
}
