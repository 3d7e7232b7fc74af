package io.rangelog.bench.kafka.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.bench.measure.Report;
import io.rangelog.bench.run.ProgressPrinter;
import java.io.OutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class KafkaRunTest {
  static final String SCENARIO =
      """
      {
        "name": "test", "duration": "2s",
        "cluster": {"brokers": 1},
        "load": {"rate": [{"recordsPerSecond": 500}], "arrivals": "uniform", "clients": 2},
        "topics": [{"name": "parcels", "keys": [{"type": "zipf", "keyCount": 100}]}],
        "consumers": {"classes": [
          {"name": "sliced", "services": 2, "slices": 2, "workers": 2},
          {"name": "restarting", "restartEvery": "300ms"},
          {"name": "latest", "start": "latest", "joinAt": "1s"},
          {"name": "time", "start": "time", "startTime": "1s", "joinAt": "1500ms"}
        ]},
        "kafka": {"partitions": 5, "jvmOptions": ["-Xms64m", "-Xmx384m", "-XX:TieredStopAtLevel=1"]}
      }
      """;

  @Test
  void passesCheckerOnRealBroker() throws Exception {
    Report report =
        KafkaRun.parse(JsonMapper.shared().readTree(SCENARIO), "test.json", true)
            .run(new ProgressPrinter(new PrintStream(OutputStream.nullOutputStream())));

    assertThat(report.verification().violations()).isEmpty();
    assertThat(report.consumerClasses().get("sliced").deliver().count()).isEqualTo(1000);
    assertThat(report.consumerClasses().get("restarting").deliver().count()).isEqualTo(1000);
    assertThat(report.brokerCpuSeconds()).isPositive();
  }
}
