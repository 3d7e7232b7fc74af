package io.rangelog.client.forwarding;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.ClusterStatus;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForwarderSetsTest {
  @ParameterizedTest
  @CsvSource({"9,3,3", "12,3,3", "9,1,3", "30,3,6", "90,3,9", "91,2,10", "1000,3,33"})
  void groupsDivideEachRackAndGrowWithTheSquareRoot(
      int brokerCount, int rackCount, int expectedGroupCount) {
    List<List<String>> groups =
        ForwarderSets.divideBrokers(createStatus(brokerCount, rackCount), false);

    assertThat(groups).hasSize(expectedGroupCount);
    assertThat(groups.stream().flatMap(List::stream)).hasSize(brokerCount).doesNotHaveDuplicates();
    for (List<String> group : groups) {
      assertThat(group.stream().map(address -> Integer.parseInt(address) % rackCount).distinct())
          .hasSize(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"3,3", "8,1", "12,6"})
  void smallClustersAndSmallRacksHaveNoGroups(int brokerCount, int rackCount) {
    assertThat(ForwarderSets.divideBrokers(createStatus(brokerCount, rackCount), false)).isEmpty();
  }

  private static ClusterStatus createStatus(int brokerCount, int rackCount) {
    ClusterStatus.Builder status = ClusterStatus.newBuilder();
    for (int id = 0; id < brokerCount; id++) {
      status
          .addBrokersBuilder()
          .getEndpointBuilder()
          .setBrokerId(id)
          .setAddress(Integer.toString(id))
          .setRack("rack-" + id % rackCount);
    }
    return status.build();
  }
}
