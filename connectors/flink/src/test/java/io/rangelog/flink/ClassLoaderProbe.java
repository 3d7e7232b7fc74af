package io.rangelog.flink;

import io.rangelog.client.ClientConfig;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import java.io.File;
import java.lang.ref.WeakReference;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;

/**
 * Uses a source's client in a class loader of its own, as Flink does for a job, and exits with 0
 * once that loader is collected. It needs a process in which nothing else has loaded Netty.
 */
public final class ClassLoaderProbe {
  private static final int MAX_COLLECTION_COUNT = 200;

  private ClassLoaderProbe() {}

  /** The arguments are the bootstrap addresses and a topic. */
  public static void main(String[] arguments) throws Exception {
    // As for a Flink task, the thread ends with its thread-local values.
    FutureTask<WeakReference<ClassLoader>> task =
        new FutureTask<>(() -> runInNewLoader(arguments[0], arguments[1]));
    new Thread(task).start();
    WeakReference<ClassLoader> loader = task.get();
    for (int count = 0; count < MAX_COLLECTION_COUNT && !loader.refersTo(null); count++) {
      System.gc();
      Thread.sleep(100);
    }
    System.exit(loader.refersTo(null) ? 0 : 1);
  }

  public static void useClient(String bootstrap, String topic) {
    SourceSettings settings =
        new SourceSettings(
            UUID.randomUUID(),
            () -> ClientConfig.createDefault(bootstrap),
            topic,
            StartPosition::latest,
            ConsumerOptions::createDefault,
            /* isBounded= */ false,
            /* splitCount= */ 1,
            /* watermarkDelay= */ null,
            /* continuesAfterDataLoss= */ false);
    try (RangelogClient client = settings.connectClient()) {
      client.resolveCursor(topic, StartPosition.latest());
    }
  }

  private static WeakReference<ClassLoader> runInNewLoader(String bootstrap, String topic)
      throws Exception {
    List<URL> urls = new ArrayList<>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    try (URLClassLoader loader =
        new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      loader
          .loadClass(ClassLoaderProbe.class.getName())
          .getMethod("useClient", String.class, String.class)
          .invoke(null, bootstrap, topic);
      return new WeakReference<>(loader);
    }
  }
}
