package io.rangelog.broker;

import io.rangelog.broker.archive.ArchiveRuntime;
import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.Backups;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The threads, network and disk on which one broker runs, real or simulated. */
public record BrokerRuntime(
    EventLoop controlLoop,
    EventLoop dataLoop,
    List<EventLoop> ioLoops,
    List<EventLoop> compressionLoops,
    List<EventLoop> deliveryLoops,
    Network network,
    Disk disk,
    @Nullable ArchiveRuntime archive) {
  /** Creates the runtime of a broker without I/O loops, compression loops and an archive. */
  public BrokerRuntime(
      EventLoop controlLoop,
      EventLoop dataLoop,
      List<EventLoop> deliveryLoops,
      Network network,
      Disk disk) {
    this(
        controlLoop,
        dataLoop,
        /* ioLoops= */ List.of(),
        /* compressionLoops= */ List.of(),
        deliveryLoops,
        network,
        disk,
        /* archive= */ null);
  }

  public @Nullable ArchiveStore findArchiveStore() {
    return archive == null ? null : archive.store();
  }

  public @Nullable Backups findBackups() {
    return archive == null ? null : archive.backups();
  }
}
