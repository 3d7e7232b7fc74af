package io.rangelog.gateway.api;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.rangelog.gateway.http.HttpException;
import io.rangelog.gateway.http.Request;
import io.rangelog.gateway.http.Response;
import io.rangelog.gateway.http.Route;
import io.rangelog.protocol.ClusterIds;
import java.util.function.Supplier;

/**
 * Names this broker's cluster in the response of each handler, and refuses a request that names
 * another. It precedes authentication, because another cluster's verdict on a token means nothing.
 * Thread-safe.
 */
final class ClusterCheck {
  private static final String PARAMETER = "clusterId";

  private final Supplier<String> clusterIdSupplier;
  private volatile String knownClusterId = "";

  /** {@code clusterIdSupplier} returns the empty string until the broker has joined a cluster. */
  ClusterCheck(Supplier<String> clusterIdSupplier) {
    this.clusterIdSupplier = clusterIdSupplier;
  }

  Route wrapRoute(Route route) {
    return route.withParameter(
        PARAMETER,
        request -> {
          checkRequest(request);
          Response response = route.handler().handleRequest(request);
          String clusterId = getClusterId();
          return clusterId.isEmpty()
              ? response
              : response.withHeader(Response.CLUSTER_ID_HEADER, clusterId);
        });
  }

  private void checkRequest(Request request) {
    String text = request.findParameter(PARAMETER);
    if (text == null) {
      return;
    }
    String expectedId = ClusterIds.formatId(ClusterIds.parseId(text));
    String clusterId = getClusterId();
    if (clusterId.isEmpty()) {
      throw HttpException.createOverloaded("the broker has not joined a cluster yet");
    }
    if (!clusterId.equals(expectedId)) {
      throw new HttpException(
          HttpResponseStatus.MISDIRECTED_REQUEST,
          "WRONG_CLUSTER",
          "the broker does not belong to cluster " + expectedId);
    }
  }

  private String getClusterId() {
    String clusterId = knownClusterId;
    if (clusterId.isEmpty()) {
      clusterId = clusterIdSupplier.get();
      if (!clusterId.isEmpty()) {
        knownClusterId = clusterId;
      }
    }
    return clusterId;
  }
}
