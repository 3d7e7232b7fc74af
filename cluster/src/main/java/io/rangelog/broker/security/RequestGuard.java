package io.rangelog.broker.security;

import io.rangelog.broker.cluster.routing.Failures;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.StatusCode;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the control requests of one token, and passes the allowed ones to the router. */
record RequestGuard(
    Grant grant,
    Supplier<List<Grant>> allGrants,
    TopicNames names,
    PendingBytes pendingBytes,
    BiConsumer<ControlRequest, Consumer<ControlResponse>> router) {
  private static final Logger LOG = LoggerFactory.getLogger(RequestGuard.class);
  private static final int MAX_QUOTED_NAME_LENGTH = 256;

  /** Calls {@code responder} exactly once, possibly inline. */
  void routeRequest(ControlRequest request, Consumer<ControlResponse> responder) {
    int sizeBytes = request.getSerializedSize();
    if (!pendingBytes.reserveBytes(grant.name(), sizeBytes)) {
      responder.accept(
          Failures.createResponse(
              StatusCode.UNAVAILABLE,
              "token '%s' has reached the limit of %d bytes of pending requests"
                  .formatted(grant.name(), PendingBytes.MAX_BYTES)));
      return;
    }
    Consumer<ControlResponse> finishRequest =
        response -> {
          pendingBytes.releaseBytes(grant.name(), sizeBytes);
          ChangeLog.describeChange(grant, request, response).ifPresent(LOG::info);
          responder.accept(AccessRules.filterResponse(grant, addSharedTokens(response)));
        };
    checkRequirement(
        AccessRules.getRequirement(request),
        request,
        () ->
            router.accept(
                addOwner(request), response -> checkKeyHashes(request, response, finishRequest)),
        finishRequest);
  }

  private ControlRequest addOwner(ControlRequest request) {
    if (!request.hasGroupRequest()) {
      return request;
    }
    return request.toBuilder()
        .setGroupRequest(request.getGroupRequest().toBuilder().setOwnerId(grant.computeOwnerId()))
        .build();
  }

  private ControlResponse addSharedTokens(ControlResponse response) {
    if (!response.hasClusterStatus() || !grant.clusterAdmin()) {
      return response;
    }
    ControlResponse.Builder builder = response.toBuilder();
    allGrants.get().stream()
        .filter(RequestGuard::lacksIsolation)
        .map(Grant::name)
        .distinct()
        .forEach(builder.getClusterStatusBuilder()::addTokensWithoutIsolation);
    return builder.build();
  }

  private static boolean lacksIsolation(Grant other) {
    return (other.canProduce() && other.isolation().namespace() == null)
        || (!other.getPatterns(Right.CONSUME).isEmpty()
            && other.isolation().equals(Isolation.NONE));
  }

  private void checkKeyHashes(
      ControlRequest request, ControlResponse response, Consumer<ControlResponse> responder) {
    if (response.getGroupResponse().getGroupsCount() == 0) {
      responder.accept(response);
      return;
    }
    checkRequirement(
        AccessRules.requireOnTarget(request, Right.CONSUME),
        request,
        () -> responder.accept(response),
        _ -> responder.accept(AccessRules.removeKeyHashes(response)));
  }

  private void checkRequirement(
      Requirement requirement,
      ControlRequest request,
      Runnable onAllowed,
      Consumer<ControlResponse> responder) {
    switch (requirement) {
      case Requirement.AnyToken _ -> onAllowed.run();
      case Requirement.ClusterAdmin _ -> {
        if (grant.clusterAdmin()) {
          onAllowed.run();
        } else {
          responder.accept(createDenial("lacks the cluster-admin right"));
        }
      }
      case Requirement.OnTopic(String topicName, List<Right> rights) -> {
        if (rights.stream().anyMatch(right -> grant.allowsTopic(right, topicName))) {
          onAllowed.run();
        } else {
          responder.accept(createTopicDenial(topicName, rights));
        }
      }
      case Requirement.OnTopicId(long topicId, List<Right> rights) -> {
        if (rights.stream().anyMatch(right -> grant.allowsWithoutName(right, topicId))) {
          onAllowed.run();
        } else {
          names.resolveName(
              topicId,
              name ->
                  checkRequirement(
                      new Requirement.OnTopic(name, rights), request, onAllowed, responder),
              responder);
        }
      }
      case Requirement.OnEachTopic(List<String> topicNames, Right right) ->
          topicNames.stream()
              .filter(name -> !grant.allowsTopic(right, name))
              .findFirst()
              .ifPresentOrElse(
                  name -> responder.accept(createTopicDenial(name, List.of(right))), onAllowed);
      case Requirement.InGroup(String groupName, Requirement onTopic) -> {
        if (grant.isolation().allowsGroup(groupName)) {
          checkRequirement(onTopic, request, onAllowed, responder);
        } else {
          responder.accept(
              createDenial(
                  "may consume only in the groups %s, and not in group '%s'"
                      .formatted(grant.isolation().groupPatterns(), truncateName(groupName))));
        }
      }
      case Requirement.Both(Requirement first, Requirement second) ->
          checkRequirement(
              first,
              request,
              () -> checkRequirement(second, request, onAllowed, responder),
              responder);
      case Requirement.NoRule _ ->
          responder.accept(
              createDenial(
                  "may not send body %s with target %s, for which no rule exists"
                      .formatted(request.getBodyCase(), request.getTargetCase())));
    }
  }

  private ControlResponse createTopicDenial(String topicName, List<Right> rights) {
    return createDenial(
        "lacks the %s right on topic '%s'"
            .formatted(
                rights.stream().map(Right::getKeyword).collect(Collectors.joining(" or ")),
                truncateName(topicName)));
  }

  private static String truncateName(String name) {
    return name.substring(0, Math.min(name.length(), MAX_QUOTED_NAME_LENGTH));
  }

  private ControlResponse createDenial(String reason) {
    return Failures.createResponse(
        StatusCode.PERMISSION_DENIED, "token '" + grant.name() + "' " + reason);
  }
}
