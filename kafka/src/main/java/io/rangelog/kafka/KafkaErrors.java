package io.rangelog.kafka;

import io.rangelog.client.RangelogException;
import io.rangelog.runtime.ProduceBudget;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest;

/** Converts failures into Kafka's error codes. */
final class KafkaErrors {
  static final String NO_TRANSACTIONS_MESSAGE =
      "Rangelog has no transactions; remove transactional.id from the producer";
  private static final String NO_CONSUMERS_MESSAGE =
      "Rangelog's Kafka listener supports only producers; read the records with a Rangelog client";

  /** A message can quote the request, and its response has a reservation per field. */
  private static final int MAX_MESSAGE_LENGTH = 256;

  private KafkaErrors() {}

  static FindCoordinatorResponseData refuseCoordinator(FindCoordinatorRequestData request) {
    boolean isTransactional =
        request.keyType() == FindCoordinatorRequest.CoordinatorType.TRANSACTION.id();
    return new FindCoordinatorResponseData()
        .setNodeId(-1)
        .setPort(-1)
        // Some clients show only the text of the code, which for INVALID_REQUEST is "malformed".
        .setErrorCode(
            (isTransactional ? Errors.INVALID_REQUEST : Errors.UNSUPPORTED_VERSION).code())
        .setErrorMessage(isTransactional ? NO_TRANSACTIONS_MESSAGE : NO_CONSUMERS_MESSAGE);
  }

  /**
   * A consumer reports the error of a partition, but silently retries after one of the whole
   * response.
   */
  static FetchResponseData refuseFetch(FetchRequest request) {
    AbstractResponse response =
        request.getErrorResponse(new UnsupportedVersionException(NO_CONSUMERS_MESSAGE));
    return ((FetchResponseData) response.data()).setErrorCode(Errors.NONE.code());
  }

  /** Rethrows a failure after which the connection or its client is unusable. */
  static ApiError convertFailure(Throwable failure) {
    Throwable cause = Errors.maybeUnwrapException(failure);
    Errors error =
        switch (cause) {
          case ApiException e -> Errors.forException(e);
          case UnavailableTopicException _ -> Errors.NOT_LEADER_OR_FOLLOWER;
          case ProduceBudget.ExhaustedException _ -> Errors.REQUEST_TIMED_OUT;
          case IllegalArgumentException _ -> Errors.INVALID_TOPIC_EXCEPTION;
          case RangelogException e -> selectError(e).orElseThrow(() -> e);
          default -> throw new CompletionException(cause);
        };
    String message = Objects.requireNonNullElse(cause.getMessage(), error.message());
    return new ApiError(
        error, message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)));
  }

  static boolean isTemporary(RangelogException failure) {
    return selectError(failure).equals(Optional.of(Errors.REQUEST_TIMED_OUT));
  }

  /** A producer repeats a request that has timed out, with the same sequences. */
  private static Optional<Errors> selectError(RangelogException failure) {
    return Optional.ofNullable(
        switch (failure.getCode()) {
          case TOPIC_NOT_FOUND -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
          case TOPIC_ALREADY_EXISTS -> Errors.TOPIC_ALREADY_EXISTS;
          case PERMISSION_DENIED -> Errors.TOPIC_AUTHORIZATION_FAILED;
          case INVALID_ARGUMENT, UNSUPPORTED_VERSION -> Errors.INVALID_REQUEST;
          case UNAUTHENTICATED, TLS_FAILED, CLOSED, INTERNAL -> null;
          default -> Errors.REQUEST_TIMED_OUT;
        });
  }
}
