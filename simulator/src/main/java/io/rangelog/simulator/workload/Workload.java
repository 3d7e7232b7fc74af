package io.rangelog.simulator.workload;

import io.rangelog.broker.security.TokenTable;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.ForwardingMode;
import io.rangelog.client.RelayMode;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.Read;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.scenario.Draws;
import io.rangelog.simulator.scenario.SimulationScenario;
import io.rangelog.simulator.scenario.TopicPlan;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Creates the client hosts and applications of a run, and leads them through convergence. */
public final class Workload {
  /** Runs the operators, the probes and the final checks. No fault targets it. */
  public static final String PROBE_HOST = "probe";

  /** Bounds the search for a key in each range; a narrower range holds no key of the workload. */
  private static final int MAX_KEY_INDEX = 1 << 14;

  /** The records and the read of one topic's probe. */
  public record Probe(List<SentRecord> records, Read read) {}

  private final RandomGenerator random;
  private final History history;
  private final SimulationScenario scenario;
  private final ClientHost probeHost;
  private final List<ClientHost> clientHosts = new ArrayList<>();
  private final List<Operator> operators = new ArrayList<>();
  private final List<TopicRecreator> recreators = new ArrayList<>();
  private final List<Writer> writers = new ArrayList<>();
  private final List<Reader> readers = new ArrayList<>();
  private final List<GroupApplication> groups = new ArrayList<>();
  private final Map<ProbeWriter, Reader> probes = new LinkedHashMap<>();
  private final List<SentRecord> finalRecords = new ArrayList<>();
  private final LookupCaller lookups;

  public Workload(
      Scheduler scheduler, SimulatedNetwork network, History history, SimulationScenario scenario) {
    this.random = scheduler.splitRandom();
    this.history = history;
    this.scenario = scenario;
    history.setMaxSpanCount(scenario.dataPlane().maxSpanCount());
    List<String> seeds = scenario.getSeedAddresses();
    this.probeHost =
        createHost(
            scheduler,
            network,
            PROBE_HOST,
            ClientConfig.createBuilder(seeds).setAlwaysLinger(scenario.hasLingeringClients()));
    for (int index = 0; index < scenario.clientCount(); index++) {
      clientHosts.add(
          createHost(scheduler, network, "client" + index, drawConfig(random, scenario)));
    }
    for (TopicPlan plan : scenario.topics()) {
      operators.add(new Operator(random, plan, scenario, () -> startApplications(plan)));
      probeHost.addApplication(operators.getLast());
    }
    if (Draws.drawChance(random, 0.3)) {
      recreators.add(new TopicRecreator(random, history));
      probeHost.addApplication(recreators.getLast());
    }
    this.lookups =
        new LookupCaller(
            new SplittableRandom(scenario.seed()),
            history,
            topic -> scenario.topics().stream().anyMatch(plan -> plan.topic().equals(topic)),
            error -> scenario.mixesReleases() && error.getCode() == ErrorCode.UNSUPPORTED_VERSION);
    // A barrier is a write, which would hide the stall of an idle stream in the other runs.
    if (scenario.runsLookups()) {
      listAllHosts().forEach(host -> host.addApplication(lookups));
    }
  }

  /** Returns the tokens of a run that {@linkplain SimulationScenario#usesTokens uses them}. */
  public TokenTable createTokenTable() {
    return WorkloadTokens.createTable(listAllHosts().stream().map(ClientHost::getHost).toList());
  }

  public List<ClientHost> getClientHosts() {
    return clientHosts;
  }

  public ClientHost getProbeHost() {
    return probeHost;
  }

  public ClientSession getProbeSession() {
    return probeHost.getSession();
  }

  public List<String> findMissingTopics() {
    return operators.stream()
        .filter(operator -> !operator.isCreated())
        .map(Operator::toString)
        .toList();
  }

  public void stopWriters() {
    writers.forEach(Writer::stop);
    lookups.stop();
  }

  /** Returns the reads whose consumers are running. */
  public List<Read> getActiveReads() {
    return readers.stream()
        .filter(reader -> reader.getStage() != Reader.Stage.FINISHED)
        .map(reader -> reader.getReads().getLast())
        .toList();
  }

  /** Starts no more sends, forced operations, restarts or lag. */
  public void stop() {
    operators.forEach(Operator::stop);
    recreators.forEach(TopicRecreator::stop);
    stopWriters();
    readers.forEach(Reader::beginDraining);
    groups.forEach(GroupApplication::beginDraining);
  }

  public List<String> findPendingCalls() {
    List<String> callers = new ArrayList<>();
    operators.stream().filter(Operator::isCalling).forEach(each -> callers.add(each.toString()));
    recreators.stream()
        .filter(TopicRecreator::isBusy)
        .forEach(each -> callers.add(each.toString()));
    writers.stream().filter(Writer::hasPendingSends).forEach(_ -> callers.add("writer"));
    readers.stream()
        .filter(each -> !each.isStarted())
        .forEach(each -> callers.add(each.toString()));
    groups.stream().filter(each -> !each.isJoined()).forEach(each -> callers.add(each.toString()));
    return callers;
  }

  /** Sends one new record to each of the {@code ranges} of {@code topic}. */
  public void sendFinalRecords(HistoryTopic topic, List<HashInterval> ranges) {
    IntervalMap<HashInterval> emptyRanges = new IntervalMap<>();
    ranges.forEach(range -> emptyRanges.put(range, range));
    List<SentRecord> records = new ArrayList<>();
    for (int index = 1; index <= MAX_KEY_INDEX && !emptyRanges.isEmpty(); index++) {
      String key = Traffic.formatKey(index);
      HashInterval range = emptyRanges.get(Hashes.hashKey(key.getBytes(StandardCharsets.UTF_8)));
      if (range != null) {
        emptyRanges.put(range, null);
        records.add(history.createRecord(topic, "final", key, Integer.BYTES));
      }
    }
    finalRecords.addAll(records);
    probeHost.addApplication(
        session ->
            session.callUntilSuccess(
                () -> session.client().createProducerAsync(topic.name()),
                producer ->
                    records.forEach(
                        WorkloadSender.createAutomatic(session, producer)::sendRecord)));
  }

  public List<SentRecord> findUnacknowledgedFinalRecords() {
    return finalRecords.stream().filter(record -> !record.isAcknowledged()).toList();
  }

  /** Describes, for each running consumer, the first final record that it lacks. */
  public List<String> findUnreadFinalRecords() {
    return readers.stream()
        .flatMap(
            reader ->
                finalRecords.stream()
                    .filter(record -> record.getTopic().equals(reader.getTopic()))
                    .filter(record -> !reader.hasReceived(record))
                    .limit(1)
                    .map(record -> reader + " lacks " + record))
        .toList();
  }

  /** Makes every reader read to the end once more. */
  public void finishReaders() {
    readers.forEach(Reader::beginFinishing);
  }

  /** Reads {@code topic} from earliest to the end, and looks up some of its keys. */
  public void startFinalRead(HistoryTopic topic) {
    addReader(probeHost, topic, "final", ReaderStyle.PROMPT).beginFinishing();
    probeHost.addApplication(session -> lookups.startFinalLookups(session, topic));
  }

  public List<String> findPendingLookups() {
    return lookups.hasPendingFinalLookups() ? List.of("final lookups") : List.of();
  }

  public List<String> findUnfinishedReaders() {
    return readers.stream()
        .filter(reader -> reader.getStage() != Reader.Stage.FINISHED)
        .map(Reader::toString)
        .toList();
  }

  /** Describes, for each consumer group, the first acknowledged record that it lacks. */
  public List<String> findUnprocessedGroupRecords() {
    long nowNanos = probeHost.getSession().getNowNanos();
    return groups.stream()
        .flatMap(group -> group.findUnprocessedRecord(nowNanos).stream())
        .toList();
  }

  public void startFinalGroupChecks() {
    groups.forEach(group -> probeHost.addApplication(group.createFinalCheck()));
  }

  public List<String> findUnsettledGroups() {
    return groups.stream()
        .filter(group -> !group.isSettled())
        .map(GroupApplication::toString)
        .toList();
  }

  public List<Probe> getProbes() {
    return probes.entrySet().stream()
        .map(
            probe -> new Probe(probe.getKey().getRecords(), probe.getValue().getReads().getFirst()))
        .toList();
  }

  private void startApplications(TopicPlan plan) {
    HistoryTopic topic = plan.topic();
    ProbeWriter probeWriter = new ProbeWriter(history, topic);
    addWriter(probeHost, probeWriter);
    probes.put(probeWriter, addReader(probeHost, topic, "probe", ReaderStyle.PROMPT));
    if (scenario.expiresProducerIds()) {
      int producerCount = Math.toIntExact(scenario.dataPlane().maxProducerCount() * 3L / 4);
      addWriter(
          probeHost,
          new ShortLivedWriter(
              "short-lived",
              new Traffic(random, history, plan),
              producerCount,
              scenario.durationNanos() / 4));
    }
    for (int index = random.nextInt(4); index >= 0; index--) {
      ClientHost host = Draws.drawElement(random, clientHosts);
      String name = host.getHost() + "/writer" + index;
      Traffic traffic = new Traffic(random, history, plan);
      if (scenario.expiresNamedProducers()) {
        // The other named writers may repeat a record after they have been idle.
        addWriter(host, new SlowWriter(name, traffic));
        addWriter(host, new AutomaticWriter(random, name + "/automatic", traffic));
        continue;
      }
      addWriter(
          host,
          // Named IDs do not expire, so one per record would exhaust a small limit.
          switch (random.nextInt(scenario.expiresProducerIds() ? 2 : 3)) {
            case 0 -> new AutomaticWriter(random, name, traffic);
            case 1 -> new OutboxWriter(random, name, name, traffic);
            default -> new ChurnWriter(random, name, name, traffic);
          });
    }
    if (scenario.usesTokens()
        && !scenario.expiresProducerIds()
        && !scenario.expiresNamedProducers()) {
      addWritersWithEqualIds(plan);
    }
    for (int index = random.nextInt(3); index >= 0; index--) {
      addReader(
          Draws.drawElement(random, clientHosts),
          topic,
          "reader" + index,
          ReaderStyle.draw(random));
    }
    for (int index = Draws.drawElement(random, List.of(0, 0, 1, 1, 2)); index > 0; index--) {
      addGroup(topic, "group" + index);
    }
  }

  /** Only the namespaces of their tokens keep these writers' sequences apart. */
  private void addWritersWithEqualIds(TopicPlan plan) {
    for (ClientHost host : listAllHosts()) {
      String name = host.getHost() + "/shared";
      addWriter(host, new ChurnWriter(random, name, "shared", new Traffic(random, history, plan)));
      addWriter(host, new OutboxWriter(random, name, "shared", new Traffic(random, history, plan)));
    }
  }

  private List<ClientHost> listAllHosts() {
    return Stream.concat(Stream.of(probeHost), clientHosts.stream()).toList();
  }

  private ClientHost createHost(
      Scheduler scheduler, SimulatedNetwork network, String name, ClientConfig.Builder config) {
    if (!scenario.usesTokens()) {
      return new ClientHost(scheduler, network, name, config);
    }
    config.setSecurity(WorkloadTokens.createSecurity(name, /* isRotated= */ false));
    ClientHost host = new ClientHost(scheduler, network, name, config);
    host.setSecurity(WorkloadTokens.createSecurity(name, /* isRotated= */ true));
    return host;
  }

  private void addGroup(HistoryTopic topic, String name) {
    GroupApplication group =
        new GroupApplication(
            random,
            history,
            topic,
            name,
            /* mayFilter= */ !scenario.mixesReleases(),
            probeHost.getSession().getNowNanos());
    groups.add(group);
    probeHost.addApplication(group.createMonitor());
    if (!scenario.mixesReleases() && random.nextBoolean()) {
      probeHost.addApplication(session -> new GroupOperator(group, session).scheduleSkip());
    }
    for (int index = random.nextInt(5); index >= 0; index--) {
      Draws.drawElement(random, clientHosts).addApplication(group.createInstance());
    }
  }

  private void addWriter(ClientHost host, Writer writer) {
    writers.add(writer);
    host.addApplication(writer);
  }

  private Reader addReader(ClientHost host, HistoryTopic topic, String name, ReaderStyle style) {
    Reader reader =
        new Reader(random, history, topic, host.getHost() + "/" + topic.name() + "/" + name, style);
    readers.add(reader);
    host.addApplication(reader);
    return reader;
  }

  private static ClientConfig.Builder drawConfig(
      RandomGenerator random, SimulationScenario scenario) {
    return ClientConfig.createBuilder(scenario.getSeedAddresses())
        .setRack(random.nextBoolean() ? "" : scenario.getRack(random.nextInt(3)))
        .setSendBufferBytes(Draws.drawLogUniform(random, 16 << 10, 16 << 20))
        .setForwardingMode(
            scenario.seed() % 2 == 0 ? ForwardingMode.ONE_LINK : ForwardingMode.LINK_PER_RACK)
        .setConnectionWindowBytes(Draws.drawLogUniform(random, 512, 4 << 20))
        .setSendTimeout(Duration.ofNanos(Draws.drawNanos(random, 500, 60_000)))
        .setRequestTimeout(Duration.ofNanos(Draws.drawNanos(random, 2_000, 30_000)))
        .setSilenceTimeout(Duration.ofNanos(Draws.drawNanos(random, 500, 3_000)))
        .setMinFlushInterval(Duration.ofNanos(Draws.drawLogUniform(random, 1_000, 10_000_000)))
        // No simulated consumer has enough sources to choose a relay by itself.
        .setRelayMode(RelayMode.ALWAYS)
        .setAlwaysLinger(scenario.hasLingeringClients());
  }
}
