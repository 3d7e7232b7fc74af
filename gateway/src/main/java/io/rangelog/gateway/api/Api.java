package io.rangelog.gateway.api;

import io.rangelog.client.RangelogClient;
import io.rangelog.gateway.http.HttpException;
import io.rangelog.gateway.http.Route;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The routes of the API and the clients behind them. Thread-safe. */
public final class Api implements AutoCloseable {
  private final ApiLimits limits;
  private final ClientPool clients;
  private final HttpConsumerPool consumers;
  private final WorkerRegistry workers;
  private final PrefetchBudget prefetchBudget;

  /** {@code clientFactory} takes a bearer token, which is empty for a request without one. */
  public Api(Function<String, RangelogClient> clientFactory, ApiLimits limits) {
    this.limits = limits;
    this.clients = new ClientPool(clientFactory, limits.maxClientCount(), System::nanoTime);
    this.consumers = new HttpConsumerPool(limits, System::nanoTime);
    clients.setBodyBudget(consumers.getStateBudget());
    this.workers = new WorkerRegistry(consumers, System::nanoTime);
    this.prefetchBudget = new PrefetchBudget(limits.maxPrefetchedBytes(), limits.sharedHeap());
  }

  /** {@code clusterId} returns the empty string until the broker has joined a cluster. */
  public List<Route> createRoutes(Supplier<String> clusterId) {
    EncodingBudget encodingBudget =
        new EncodingBudget(limits.maxEncodingBytes(), limits.sharedHeap());
    CompressionSettings compression = new CompressionSettings();
    List<Route> routes = new ArrayList<>(new TopicEndpoints().createRoutes(clients));
    OutageShedder shedder = new OutageShedder(clients::listClients);
    routes.add(new ProduceEndpoint(limits, clients.getProducers(), shedder).createRoute(clients));
    routes.addAll(
        new ConsumeEndpoints(consumers, encodingBudget).createRoutes(clients, compression));
    routes.addAll(new WorkerEndpoints(workers, encodingBudget).createRoutes(clients, compression));
    routes.add(new LatestEndpoint(consumers.getStateBudget(), encodingBudget).createRoute(clients));
    routes.addAll(new GroupEndpoints().createRoutes(clients));
    routes.addAll(CursorEndpoints.createRoutes(clients, consumers.getStateBudget()));
    return routes.stream().map(new ClusterCheck(clusterId)::wrapRoute).toList();
  }

  /**
   * {@code authenticator} maps a bearer token to that of its client, or throws {@link
   * HttpException}. It runs before a client is opened, so an unknown token takes no slot.
   */
  public void setAuthenticator(UnaryOperator<String> authenticator) {
    clients.setAuthenticator(authenticator);
  }

  /** {@code resolver} maps a token to its producer namespace, or throws {@link HttpException}. */
  public void setNamespaceResolver(UnaryOperator<String> resolver) {
    clients.setNamespaceResolver(resolver);
  }

  public void discardPrefetchedRecords() {
    consumers.invalidateLeases();
  }

  /** Closes what has timed out or exceeds a limit, and returns the delay until the next call. */
  public Duration closeIdleResources() {
    workers.closeExpiredWorkers();
    consumers.closeExpiredLeases();
    prefetchBudget.enforceLimit(
        Stream.concat(consumers.listHolders().stream(), workers.listHolders().stream()).toList(),
        consumers.getStateBudget().getUsedBytes());
    clients.closeIdleClients();
    // Consumers prefetch about a gigabyte per second, without any request.
    return Duration.ofMillis(
        consumers.hasConsumers() || limits.sharedHeap().isSmallHeap() ? 20 : 1000);
  }

  /** Waits for the commits of open batches. The result completes when all workers have left. */
  public CompletableFuture<Void> drainWorkers(Duration commitTimeout) throws InterruptedException {
    return workers.drainWorkers(commitTimeout);
  }

  /** Must follow the abort of one client. Later requests with its token open a new one. */
  public void discardClient(RangelogClient client) {
    clients.discardClient(client);
  }

  /** Must follow an exception on a loop of the clients. */
  public void abortClients(Throwable error) {
    clients.abortClients(error);
  }

  @Override
  public void close() {
    clients.close();
  }
}
