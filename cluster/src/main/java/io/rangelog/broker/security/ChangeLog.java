package io.rangelog.broker.security;

import com.google.protobuf.TextFormat;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.StatusCode;
import java.util.List;
import java.util.Optional;

/** Describes the administrative changes, so that the log names the token behind each. */
final class ChangeLog {
  private static final int MAX_REQUEST_LENGTH = 500;
  private static final List<Right> ADMIN_ONLY = List.of(Right.ADMIN);

  private ChangeLog() {}

  /** Returns nothing for a request that cannot have changed anything. */
  static Optional<String> describeChange(
      Grant grant, ControlRequest request, ControlResponse response) {
    if (request.hasGetHealth()
        || request.hasProgressTopicId()
        || response.hasNewTicket()
        || response.getFailure().getCode() == StatusCode.PERMISSION_DENIED
        || !isAdministrative(AccessRules.getRequirement(request))) {
      return Optional.empty();
    }
    // The printer escapes line breaks, so a name cannot forge a line of the log.
    String text =
        TextFormat.printer()
            .emittingSingleLine(true)
            .printToString(selectLoggedFields(request))
            .strip();
    return Optional.of(
        "Token '%s' requested {%s}: %s"
            .formatted(
                grant.name(),
                text.substring(0, Math.min(text.length(), MAX_REQUEST_LENGTH)),
                describeOutcome(response)));
  }

  /** A URI may hold credentials, and a record's key is the topic's data. */
  private static ControlRequest selectLoggedFields(ControlRequest request) {
    ControlRequest.Builder logged =
        request.toBuilder().clearRequestId().clearIdempotencyKey().clearTicket().clearRevocable();
    if (request.hasRestoreFromArchive()) {
      logged.getRestoreFromArchiveBuilder().clearUri();
    }
    if (request.getGroupRequest().hasSkip()) {
      logged.getGroupRequestBuilder().getSkipBuilder().clearKey();
    }
    return logged.build();
  }

  private static String describeOutcome(ControlResponse response) {
    if (response.hasGroupResponse()) {
      return response.getGroupResponse().getStatus().name();
    }
    return response.hasFailure() ? response.getFailure().getCode().name() : "OK";
  }

  private static boolean isAdministrative(Requirement requirement) {
    return switch (requirement) {
      case Requirement.ClusterAdmin _ -> true;
      case Requirement.OnTopic onTopic -> onTopic.rights().equals(ADMIN_ONLY);
      case Requirement.OnTopicId onTopicId -> onTopicId.rights().equals(ADMIN_ONLY);
      case Requirement.Both both -> isAdministrative(both.first());
      case Requirement.AnyToken _,
          Requirement.OnEachTopic _,
          Requirement.InGroup _,
          Requirement.NoRule _ ->
          false;
    };
  }
}
