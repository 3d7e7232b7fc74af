package io.rangelog.client.group;

import io.rangelog.protocol.proto.OutboxProgress;
import java.util.List;

/**
 * What a heartbeat has to tell the coordinator.
 *
 * @param cursors for each topic, of the commits whose outputs are staged
 * @param hasReadToEnd the answer will tell whether keys were moving when the end was reached
 * @param outputs has the counts that belong to {@code cursors}, and the input position
 */
record WorkerProgress(
    Assignment assignment,
    List<InputPositions> cursors,
    boolean canRelease,
    boolean hasReadToEnd,
    StoreClaims.Report claims,
    OutboxProgress outputs,
    long reportedLossNumber) {}
