package io.rangelog.broker.replica;

import io.rangelog.broker.data.DataContext;
import io.rangelog.broker.data.ReportSender;
import io.rangelog.broker.data.TransferClient;
import io.rangelog.broker.delivery.DeliveryService;
import io.rangelog.broker.producerstate.ProducerStates;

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
