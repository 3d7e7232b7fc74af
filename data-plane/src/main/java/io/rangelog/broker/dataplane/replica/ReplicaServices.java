package io.rangelog.broker.dataplane.replica;

import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.common.ReportSender;
import io.rangelog.broker.dataplane.common.TransferClient;
import io.rangelog.broker.dataplane.delivery.DeliveryService;
import io.rangelog.broker.dataplane.producerstate.ProducerStates;
import io.rangelog.broker.dataplane.replica.repair.RepairBudget;

/** What all stream copies of a broker share. It gives no access to other copies. */
record ReplicaServices(
    DataContext context,
    DeliveryService delivery,
    ProducerStates producerStates,
    TransferClient transferClient,
    ReportSender reportSender,
    SyncBatch syncBatch,
    RepairBudget repairBudget,
    CatchUpMonitor catchUpMonitor) {}
