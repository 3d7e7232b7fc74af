package io.rangelog.broker.dataplane.lookup;

import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.delivery.DeliveryService;
import io.rangelog.broker.dataplane.produce.ProduceService;
import io.rangelog.broker.security.TopicAccess;
import io.rangelog.protocol.version.FeatureGate;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.protocol.version.RequestFeatures;
import io.rangelog.protocol.version.VersionFailures;
import io.rangelog.runtime.Network;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Spreads lookup connections over the delivery loops. */
public final class LookupService {
  private final FeatureGate features;
  private final List<LookupWorker> workers;
  private final AtomicInteger connectionCount = new AtomicInteger();

  public LookupService(DataContext context, DeliveryService delivery, ProduceService produce) {
    this.features = context.features();
    LookupBarriers barriers = new LookupBarriers(context.loop(), produce::findLeader);
    this.workers =
        delivery.listLoops().stream()
            .map(loop -> new LookupWorker(loop, context, delivery, barriers))
            .toList();
  }

  /** Any thread may call this. */
  public Network.Admission admitClient(TopicAccess access) {
    if (!features.isEnabled(FeatureVersion.V0_5)) {
      return new Network.Refuse(
          VersionFailures.createNotFinalized(
              new RequestFeatures.Feature("a key lookup", FeatureVersion.V0_5)));
    }
    LookupWorker worker =
        workers.get(Math.floorMod(connectionCount.getAndIncrement(), workers.size()));
    return new Network.Accept(
        worker.getLoop(), connection -> new LookupConnection(worker, connection, access));
  }
}
