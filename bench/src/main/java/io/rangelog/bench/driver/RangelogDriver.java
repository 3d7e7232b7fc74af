package io.rangelog.bench.driver;

import io.rangelog.bench.scenario.GeneratorShare;
import io.rangelog.bench.scenario.Scenario;
import io.rangelog.bench.scenario.TopicSpec;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RangelogException;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.TopicSettings;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Drives Rangelog through its public client, with default settings except the send timeout. */
public final class RangelogDriver implements SharedClusterDriver {
  private final ClientFactory clientFactory;
  private final RangelogClient adminClient;
  private final List<RangelogClient> producerClients;
  private final List<RangelogClient> consumerClients;
  private final ConsumerOptions consumerOptions;
  private final String topicSuffix;
  private final List<String> topicNames = new CopyOnWriteArrayList<>();

  /** Creates the clients. {@code topicSuffix} keeps runs on a shared cluster apart. */
  public RangelogDriver(
      ClientConfig.Builder bootstrap, Scenario scenario, GeneratorShare share, String topicSuffix) {
    ClientConfig config =
        bootstrap
            .setSendTimeout(scenario.load().sendTimeout())
            .setSendBufferBytes(scenario.load().sendBufferBytes())
            .setForwardingMode(scenario.load().forwarding())
            .setAlwaysLinger(scenario.load().alwaysLinger())
            .setRelayMode(scenario.consumers().relay())
            .build();
    this.topicSuffix = topicSuffix;
    consumerOptions =
        ConsumerOptions.createDefault().withCompression(scenario.consumers().compression());
    adminClient = RangelogClient.connect(config);
    clientFactory = new ClientFactory(config.security(), scenario.ioThreadCount());
    producerClients =
        clientFactory.connectClients(config, share.divideCount(scenario.load().clientCount()));
    String rack = scenario.consumers().rack();
    ClientConfig consumerConfig = rack.isEmpty() ? config : bootstrap.setRack(rack).build();
    consumerClients =
        clientFactory.connectClients(
            consumerConfig, share.divideCount(scenario.consumers().clientCount()));
  }

  @Override
  public Topic createTopic(TopicSpec spec) {
    TopicSettings.Builder settings = TopicSettings.newBuilder().setAutoscale(spec.autoscale());
    if (spec.splitRecordsPerSecond() != null) {
      settings.setSplitRecordsPerSecond(spec.splitRecordsPerSecond());
    }
    if (spec.retention() != null) {
      settings.setRetentionMillis(spec.retention().toMillis());
    }
    if (!spec.isCompressed()) {
      settings.setCompression(TopicSettings.Compression.NONE);
    }
    String name = spec.name() + topicSuffix;
    int rangeCount = spec.rangeCount() == null ? 0 : spec.rangeCount();
    adminClient.getAdmin().createTopic(name, rangeCount, settings.build());
    topicNames.add(name);
    return openTopic(spec);
  }

  @Override
  public Topic openTopic(TopicSpec spec) {
    return new RangelogTopic(
        spec.name() + topicSuffix,
        spec,
        adminClient,
        producerClients,
        consumerClients,
        consumerOptions);
  }

  @Override
  public long hashKey(byte[] key) {
    return Hashes.hashKey(key);
  }

  @Override
  public int getBrokerCount() {
    List<ClusterStatus.Broker> brokers = adminClient.getAdmin().getClusterStatus().getBrokersList();
    return (int) brokers.stream().filter(ClusterStatus.Broker::getAlive).count();
  }

  @Override
  public OptionalLong countElections() {
    try {
      return OptionalLong.of(adminClient.getAdmin().getClusterStatus().getElectionCount());
    } catch (RangelogException e) {
      // A run that has lost its cluster must still write its report.
      return OptionalLong.empty();
    }
  }

  @Override
  public synchronized void deleteTopics(Consumer<String> failureListener) {
    try {
      // Each deletion waits for its streams to be fenced, and a run may have hundreds of topics.
      topicNames.parallelStream().forEach(adminClient.getAdmin()::deleteTopic);
    } catch (RangelogException e) {
      failureListener.accept("Not all of " + topicNames + " were deleted: " + e.getMessage());
    }
    topicNames.clear();
  }

  @Override
  public void close() {
    consumerClients.forEach(RangelogClient::close);
    producerClients.forEach(RangelogClient::close);
    adminClient.close();
    clientFactory.close();
  }
}
