package io.rangelog.server;

import io.rangelog.broker.Broker;
import java.io.IOException;
import org.slf4j.LoggerFactory;

/**
 * Carries the anonymous entry of the {@link NamespaceFile} into restore points, and from a restore
 * into that file. It runs on the thread of the tokens file's {@code loader}.
 */
record AnonymousProducerSync(Broker broker, NamespaceFile namespaces, FileWatcher.Loader loader)
    implements FileWatcher.Loader {
  @Override
  public void loadFiles() throws IOException {
    loader.loadFiles();
  }

  @Override
  public void onPoll() {
    try {
      if (broker.hasRestoredAnonymousProducers()) {
        namespaces.addRestoredAnonymousClients();
      }
      broker.setAnonymousProducers(namespaces.hasAnonymousClients());
    } catch (IOException e) {
      // The next load of the tokens file reports it.
      LoggerFactory.getLogger(AnonymousProducerSync.class).debug("Cannot read the namespaces", e);
    }
  }
}
