package io.rangelog.kafka;

import io.rangelog.client.RangelogException;
import io.rangelog.runtime.ProduceBudget;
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
      "Rangelog's Kafka listener only takes records in; read them with a Rangelog client";

  private KafkaErrors() {}

  static FindCoordinatorResponseData refuseCoordinator(FindCoordinatorRequestData request) {
    boolean isTransactional =
        request.keyType() == FindCoordinatorRequest.CoordinatorType.TRANSACTION.id();
    return new FindCoordinatorResponseData()
        .setNodeId(-1)
        .setPort(-1)
        .setErrorCode(Errors.INVALID_REQUEST.code())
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
    return switch (Errors.maybeUnwrapException(failure)) {
      case ApiException e -> new ApiError(Errors.forException(e), e.getMessage());
      case ProduceBudget.ExhaustedException e ->
          new ApiError(Errors.REQUEST_TIMED_OUT, e.getMessage());
      case IllegalArgumentException e ->
          new ApiError(Errors.INVALID_TOPIC_EXCEPTION, e.getMessage());
      case RangelogException e -> new ApiError(selectError(e), e.getMessage());
      case Throwable e -> throw new CompletionException(e);
    };
  }

  /** A producer repeats a request that has timed out, with the same sequences. */
  private static Errors selectError(RangelogException failure) {
    return switch (failure.getCode()) {
      case TOPIC_NOT_FOUND -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
      case TOPIC_ALREADY_EXISTS -> Errors.TOPIC_ALREADY_EXISTS;
      case PERMISSION_DENIED -> Errors.TOPIC_AUTHORIZATION_FAILED;
      case INVALID_ARGUMENT, UNSUPPORTED_VERSION -> Errors.INVALID_REQUEST;
      case UNAUTHENTICATED, TLS_FAILED, CLOSED, INTERNAL -> throw failure;
      default -> Errors.REQUEST_TIMED_OUT;
    };
  }
}
