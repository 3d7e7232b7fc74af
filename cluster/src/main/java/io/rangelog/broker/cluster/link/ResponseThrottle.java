package io.rangelog.broker.cluster.link;

import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.MemoryBudgets;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the large responses of all coordinators of one broker, which take its heap, its control
 * loop and its peer links. A large response is charged for a time in proportion to its size.
 * Requests that are known to be expensive run one at a time; the others run at once.
 */
public final class ResponseThrottle {
  private static final int MAX_UNCHARGED_RESPONSE_BYTES = 64 << 10;
  private static final long MAX_CHARGED_BYTES = MemoryBudgets.LARGE_RESPONSE_BYTES;
  private static final long CHARGE_NANOS_PER_BYTE = 60;
  private static final int MAX_CHEAP_POSITION_COUNT = 4096;
  private static final long MAX_WAITING_BYTES = MemoryBudgets.LARGE_RESPONSE_BYTES;
  private static final int REQUEST_OVERHEAD_BYTES = 1 << 10;

  /** Below the time after which a client repeats an administrative request. */
  private static final long MAX_WAIT_NANOS = 1_000_000_000;

  /** A shard that does not answer must not stop the requests of the others. */
  private static final long MAX_RUN_NANOS = 2_000_000_000;

  private static final ControlResponse REFUSAL =
      ControlResponse.newBuilder()
          .setFailure(
              Failure.newBuilder()
                  .setCode(StatusCode.UNAVAILABLE)
                  .setMessage("the coordinator is busy with other large responses"))
          .build();

  /** Computes one response, and passes it to {@code responder} at most once. */
  public interface RequestTask {
    void start(Consumer<ControlResponse> responder);
  }

  private record WaitingRequest(
      RequestTask task, Consumer<ControlResponse> responder, long sizeBytes, long arrivalNanos) {}

  private final EventLoop loop;
  private final ArrayDeque<WaitingRequest> waitingRequests = new ArrayDeque<>();
  private long waitingBytes;
  private long chargedBytes;
  private @Nullable WaitingRequest runningRequest;

  public ResponseThrottle(EventLoop loop) {
    this.loop = loop;
  }

  /** Passes the response of {@code task}, or a retryable failure, to {@code responder}. */
  public void submitRequest(
      ControlRequest request, RequestTask task, Consumer<ControlResponse> responder) {
    if (request.hasGetHealth()) {
      // A failure would be reported as an unavailable shard.
      task.start(responder);
    } else if (!isExpensive(request)) {
      task.start(response -> responder.accept(chargeResponse(response)));
    } else if (waitingBytes > MAX_WAITING_BYTES) {
      responder.accept(REFUSAL);
    } else {
      long sizeBytes = (long) request.getSerializedSize() + REQUEST_OVERHEAD_BYTES;
      waitingBytes += sizeBytes;
      waitingRequests.add(new WaitingRequest(task, responder, sizeBytes, loop.getMonotonicNanos()));
      startNextRequest();
    }
  }

  private static boolean isExpensive(ControlRequest request) {
    return request.getDescribeTopic().getIncludeRanges()
        || request.hasListSeals()
        || request.hasListUploads()
        || request.getLocate().getPositionsCount() > MAX_CHEAP_POSITION_COUNT;
  }

  private ControlResponse chargeResponse(ControlResponse response) {
    int sizeBytes = response.getSerializedSize();
    if (sizeBytes <= MAX_UNCHARGED_RESPONSE_BYTES) {
      return response;
    } else if (chargedBytes > MAX_CHARGED_BYTES && !response.getTicketConsumed()) {
      return REFUSAL;
    }
    chargedBytes += sizeBytes;
    loop.schedule(sizeBytes * CHARGE_NANOS_PER_BYTE, () -> chargedBytes -= sizeBytes);
    return response;
  }

  private void startNextRequest() {
    while (runningRequest == null && !waitingRequests.isEmpty()) {
      WaitingRequest request = waitingRequests.remove();
      waitingBytes -= request.sizeBytes();
      if (loop.getMonotonicNanos() - request.arrivalNanos() > MAX_WAIT_NANOS) {
        request.responder().accept(REFUSAL);
      } else {
        runningRequest = request;
        long startNanos = loop.getMonotonicNanos();
        EventLoop.Timer timeout = loop.schedule(MAX_RUN_NANOS, () -> endTurn(request));
        request
            .task()
            .start(
                response -> {
                  timeout.cancel();
                  finishRequest(request, response, startNanos);
                });
      }
    }
  }

  /** A failure may have taken as long to compute as the largest response. */
  private void finishRequest(WaitingRequest request, ControlResponse response, long startNanos) {
    long failureNanos =
        response.hasFailure() ? Math.min(MAX_WAIT_NANOS, loop.getMonotonicNanos() - startNanos) : 0;
    loop.schedule(
        failureNanos + response.getSerializedSize() * CHARGE_NANOS_PER_BYTE,
        () -> endTurn(request));
    request.responder().accept(response);
  }

  private void endTurn(WaitingRequest request) {
    if (request.equals(runningRequest)) {
      runningRequest = null;
      startNextRequest();
    }
  }
}
