package io.rangelog.gateway.api;

import java.lang.reflect.Proxy;
import java.util.function.Function;

/** Implementations of the client's interfaces that need no cluster. */
final class Fakes {
  private Fakes() {}

  static <T> T createFake(Class<T> type, Function<String, Object> resultByMethodName) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> resultByMethodName.apply(method.getName())));
  }
}
