package io.rangelog.bench.run;

import io.rangelog.bench.check.Violations;
import io.rangelog.bench.consume.ConsumerPool;
import io.rangelog.bench.measure.Report;
import io.rangelog.bench.measure.StageMeter;
import io.rangelog.bench.measure.StallMeter;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * What one generator process adds to the report, besides its windows.
 *
 * @param classCounts in the scenario's order of consumer classes
 */
record GeneratorResult(
    Report.Generator summary,
    long sentBytes,
    Map<String, Long> failedSendCounts,
    long loadEndNanos,
    int cursorMaxBytes,
    long redeliveryCount,
    long skippedCheckCount,
    Histogram boundaryMicros,
    long lateSealCount,
    StallMeter.@Nullable Sample stalls,
    StageMeter.Sample stages,
    List<ConsumerPool.ClassCounts> classCounts,
    Violations.Snapshot violations) {}
