package io.rangelog.runtime.netty;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Runs one lookup per host name at a time, so a name that hangs takes one thread. Thread-safe. */
final class HostResolver {
  private final Executor executor;
  private final Function<String, List<InetAddress>> lookup;
  private final Map<String, CompletableFuture<List<InetAddress>>> lookupsByHost = new HashMap<>();

  HostResolver(Executor executor, Function<String, List<InetAddress>> lookup) {
    this.executor = executor;
    this.lookup = lookup;
  }

  /**
   * Joins the running lookup of {@code host}, or starts one.
   *
   * @throws java.util.concurrent.RejectedExecutionException if the executor has no free thread
   */
  synchronized CompletableFuture<List<InetAddress>> resolveHost(String host) {
    lookupsByHost.values().removeIf(CompletableFuture::isDone);
    return lookupsByHost.computeIfAbsent(
        host, name -> CompletableFuture.supplyAsync(() -> lookup.apply(name), executor));
  }
}
