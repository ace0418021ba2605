package dev.keelson.command;

import dev.keelson.bucket.Buckets;
import dev.keelson.cluster.ClusterSettings;
import dev.keelson.group.ConsumerSettings;
import dev.keelson.group.state.GroupLimits;
import dev.keelson.http.network.HostNames;
import dev.keelson.kafka.configs.BrokerSettings;
import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.MqttSettings;
import dev.keelson.mqtt.topic.TopicMap;
import dev.keelson.mqtt.topic.TopicRule;
import dev.keelson.node.NodeSettings;
import dev.keelson.node.Server;
import dev.keelson.node.Version;
import dev.keelson.node.memory.Memory;
import dev.keelson.node.net.CannotStartException;
import dev.keelson.peer.Address;
import dev.keelson.peer.identity.RestartWait;
import dev.keelson.schema.Feature;
import dev.keelson.schema.Release;
import dev.keelson.store.disk.VolumeCaps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "server",
    description = "Run one node, until SIGTERM.",
    sortOptions = false,
    abbreviateSynopsis = true)
public final class ServerCommand implements Callable<Integer> {
  private static final Pattern SIZE = Pattern.compile("(\\d{1,7})([mMgG])(i?B)?");
  private static final String SIZED_FOR_MIB = "keelson.memory.mib";
  private static final int MAX_PARTITIONS = dev.keelson.cluster.Command.MAX_ITEMS;
  private static final long NO_ROOM_BYTES = 1 << 20;
  private static final Set<String> EVERY_ADDRESS = Set.of("0.0.0.0", "[::]");

  @Option(
      names = "--id",
      paramLabel = "N",
      required = true,
      description = "This node's number, from 1. It is also its Kafka broker id.")
  int id;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      required = true,
      description = "Its data folder, which is made if need be.")
  Path data = Path.of("");

  @Option(
      names = "--seeds",
      paramLabel = "HOST:PORT",
      required = true,
      split = ",",
      description = "The peer addresses of the first nodes; the same list on every node.")
  List<Address> seeds = List.of();

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "For Kafka clients (default: ${DEFAULT-VALUE}).")
  Address kafka = new Address("127.0.0.1", 9092);

  @Option(
      names = "--peer-listen",
      paramLabel = "HOST:PORT",
      description = "For other nodes (default: ${DEFAULT-VALUE}).")
  Address peer = new Address("127.0.0.1", 7100);

  @Option(
      names = "--http-listen",
      paramLabel = "HOST:PORT",
      description = "For devices, commands, metrics and the console (default: ${DEFAULT-VALUE}).")
  Address http = new Address("127.0.0.1", 8080);

  // This lets devices publish over MQTT with no broker in between. It is off since it is one more
  // port to guard. Turn it on for such devices. Its cost is in journal/mqtt-publishing.md.
  @Option(
      names = "--mqtt-listen",
      paramLabel = "HOST:PORT",
      description = "For MQTT clients. Without it, there is no such port.")
  @Nullable Address mqtt;

  @Option(
      names = "--mqtt-rules",
      paramLabel = "FILTER=STREAM",
      split = ",",
      description =
          "Which MQTT topics go to which stream, as in fleet/{key}/scans=scans; the same list on every node. Otherwise a topic is STREAM/KEY.")
  List<String> mqttRules = List.of();

  @Option(
      names = "--advertise",
      paramLabel = "HOST",
      description = "The name by which others reach all three, if not the one listened on.")
  @Nullable String advertisedHost;

  @Option(
      names = "--advertise-kafka",
      paramLabel = "HOST:PORT",
      description = "Overrides that for Kafka clients, as when a port is forwarded.")
  @Nullable Address advertisedKafka;

  @Option(names = "--advertise-peer", paramLabel = "HOST:PORT", description = "Likewise for nodes.")
  @Nullable Address advertisedPeer;

  @Option(names = "--advertise-http", paramLabel = "HOST:PORT", description = "Likewise for HTTP.")
  @Nullable Address advertisedHttp;

  // With racks, a stream outlives the loss of one. They are off since a node cannot know its rack,
  // and a small or misspelt rack is overloaded: 2,460 replicas on one node where the mean was 180.
  // Name them when the nodes are in three or more racks of about equal size. See
  // journal/cluster-racks.md.
  @Option(
      names = "--rack",
      paramLabel = "NAME",
      description = "A stream's replicas go to different racks, even at the cost of uneven load.")
  String rack = "";

  // bin/keelson has the same default.
  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description =
          "For the heap and all buffers, as in 2g, or auto to fit a container's limit (default: ${DEFAULT-VALUE}). The JVM itself needs about 250m more.")
  String memory = "640m";

  @Option(
      names = "--capacity",
      paramLabel = "N",
      description =
          "How many publishes of 1 KB a second this node can lead. Load is balanced in proportion, and sooner as it nears this. 0 turns that off. Default: 5000 for each core, up to 16 cores.")
  int capacity = 5_000 * Math.min(16, Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--rebuild-after",
      paramLabel = "SECONDS",
      description =
          "How long a node may be down before its replicas are rebuilt elsewhere (default: ${DEFAULT-VALUE}).")
  long rebuildAfterSeconds = ClusterSettings.DEFAULT_REBUILD_AFTER_NANOS / Nanos.seconds(1);

  // A limit lets a partition serve again by itself when one machine reboots while another is away.
  // It is off since a volume that was rolled back can then lose saved messages. Set it only if no
  // volume is ever restored, and an outage costs more than that risk. The gain was not measured.
  // See journal/peer-restart-rule.md and journal/bugs/l2-old-disk-votes.md.
  @Option(
      names = "--restart-wait",
      paramLabel = "SECONDS",
      description =
          "The longest that a replica waits, after a reboot, for its partition's absent voters. Once it stops waiting, a volume that was rolled back can lose saved messages. Default: no limit.")
  @Nullable Integer restartWaitSeconds;

  @Option(
      names = "--max-feature-level",
      paramLabel = "N",
      description =
          "Support no higher feature level, as an earlier release would. A new cluster then starts no higher (default: ${DEFAULT-VALUE}).")
  int maxFeatureLevel = Feature.LEVELS.max();

  @Option(
      names = "--auto-create-topics",
      paramLabel = "true|false",
      arity = "1",
      description =
          "Create a topic when a Kafka or MQTT client that may do so first uses it (default: ${DEFAULT-VALUE}).")
  boolean autoCreateTopics = BrokerSettings.DEFAULT.autoCreateTopics();

  @Option(
      names = "--default-partitions",
      paramLabel = "N",
      description =
          "The size of such a topic, and of one that a Kafka client creates without giving a size (default: ${DEFAULT-VALUE}).")
  int defaultPartitions = BrokerSettings.DEFAULT.defaultPartitions();

  // This saves each commit of Java and kafka-python one retry.backoff.ms. It is off since a program
  // that does not flush could then lose messages. See
  // journal/bugs/j1-java-commits-ahead-of-its-messages.md.
  @Option(
      names = "--producers-flush-before-commit",
      description =
          "Promise that every Java and kafka-python producer calls flush() right before it commits a transaction. Their commits are then not made to repeat, which saves retry.backoff.ms. A producer that breaks the promise can lose its last messages.")
  boolean producersFlush;

  @Option(
      names = "--consumer-session-timeout",
      paramLabel = "SECONDS",
      description =
          "How long a consumer with group.protocol=consumer may be silent before its partitions go to others. Classic consumers choose their own. Default: ${DEFAULT-VALUE}.")
  int consumerSessionSeconds = ConsumerSettings.DEFAULT_SESSION_MILLIS / 1000;

  // An archive keeps history at an eighth of the price, and lets a new replica skip it. It is off
  // since it needs a bucket. Turn it on wherever streams keep more than a few hours. See
  // journal/archive-tiering.md.
  @Option(
      names = "--archive",
      paramLabel = "URL",
      description =
          "Keep every stream's history in s3://BUCKET/PREFIX or file:///FOLDER; the same on every node. S3 is reached by the usual AWS_* variables.")
  @Nullable String archive;

  @Option(
      names = "--archive-grace",
      paramLabel = "SECONDS",
      description =
          "How long the archive keeps an object after its messages have been deleted (default: ${DEFAULT-VALUE}).")
  int archiveGraceSeconds = 86_400;

  // This keeps strangers out. It is off since it needs certificates and users, which a first run on
  // loopback does not. It costs 21% more CPU a message at 100,000 a second, and 45% at 200,000 (one
  // run each). Turn it on whenever others can reach the node. The gain is not one that was
  // measured. See journal/tls-in-lanes.md and journal/security-sign-in.md.
  @Option(
      names = "--security",
      paramLabel = "DIR",
      description =
          "This node's folder from `keelson secure`. Turns on TLS, sign-in and access rules.")
  @Nullable Path security;

  // This lets other machines connect with no certificates, and so saves the CPU that --security
  // costs, as measured in journal/tls-in-lanes.md. It is off since anyone who reaches a port can
  // then read and delete everything, under any host name (journal/bugs/x5-any-host.md). Turn it on
  // only in a network where everyone is trusted.
  @Option(names = "--insecure", description = "Listen beyond loopback without --security.")
  boolean insecure;

  // This lets a benchmark or a drill inject faults with no root. It is off since a request can then
  // cripple the node. Turn it on only in clusters for tests. The gain was not measured. See
  // journal/sick-machine-faults.md.
  @Option(
      names = "--faults",
      description = "Let `keelson fault` slow this node's disk, network or CPU.")
  boolean faults;

  // A delay gives a folder in memory the timing of a disk, so that local nodes do not share one
  // real disk. It is off since it only slows a real disk. Set it for benchmarks in memory: those in
  // journal/earlier-runs.md used 2 ms. The gain was not measured.
  @Option(
      names = "--fsync-delay-ms",
      paramLabel = "MS",
      description =
          "With --faults, add this to every fsync, so that memory can stand in for a disk.")
  double fsyncDelayMillis;

  // This shows how a node fares on a network volume, without one. It is off since it only slows a
  // real disk. Set it for benchmarks in memory, as in journal/store-paced-by-publishes.md.
  @Option(
      names = "--disk-caps",
      paramLabel = "MB,OPERATIONS",
      description = "With --faults, let the disk serve only so much a second, such as 125,3000.")
  @Nullable String diskCaps;

  @Override
  public Integer call() throws IOException {
    try {
      Server.run(settings());
    } catch (CannotStartException e) {
      throw new CommandFailure(String.valueOf(e.getMessage()), e);
    } catch (IOException e) {
      if (data.toFile().isDirectory() && data.toFile().getUsableSpace() < NO_ROOM_BYTES) {
        throw new CommandFailure(
            "the disk of %s is full (%s). Make room, but delete nothing in that folder."
                .formatted(data, e.getMessage()),
            e);
      }
      throw e;
    }
    return 0;
  }

  NodeSettings settings() {
    var listen = new NodeSettings.Listen(kafka, peer, http, mqtt);
    require(id >= 1, "nodes are numbered from 1. Give another --id.");
    require(rebuildAfterSeconds > 0, "--rebuild-after must be a second or more.");
    require(capacity >= 0, "--capacity must be 0 or more.");
    require(
        restartWaitSeconds == null || restartWaitSeconds >= 0, "--restart-wait must be 0 or more.");
    require(
        maxFeatureLevel >= Feature.BASE_LEVEL,
        "--max-feature-level must be " + Feature.BASE_LEVEL + " or more.");
    require(
        defaultPartitions >= 1 && defaultPartitions <= MAX_PARTITIONS,
        "--default-partitions must be from 1 to " + MAX_PARTITIONS + ".");
    require(
        consumerSessionSeconds >= GroupLimits.MIN_SESSION_MILLIS / 1000
            && consumerSessionSeconds <= GroupLimits.MAX_SESSION_MILLIS / 1000,
        "--consumer-session-timeout must be from 1 to 1800.");
    require(faults || fsyncDelayMillis == 0, "--fsync-delay-ms needs --faults.");
    require(
        diskCaps == null || (faults && diskCaps.matches("[1-9]\\d{0,6}, *[1-9]\\d{0,8}")),
        "--disk-caps needs --faults, and two numbers, such as 125,3000.");
    require(
        Set.copyOf(seeds).size() == seeds.size(), "--seeds names a node twice. Name each once.");
    require(
        security != null || insecure || listen.isLoopback(),
        "anyone who could reach this node could read and change everything. Give --security a"
            + " folder from `keelson secure`, or accept that with --insecure.");
    NodeSettings.Archiving archiving = archiving();
    return new NodeSettings(
        id,
        data,
        List.copyOf(seeds),
        listen,
        security != null || insecure
            ? HostNames.ANY
            : new HostNames.Own(List.of(http.host(), advertised(http, advertisedHttp).host())),
        new ClusterSettings(
            rack,
            advertised(kafka, advertisedKafka),
            advertised(http, advertisedHttp),
            advertised(peer, advertisedPeer),
            archiving == null ? memory().maxReplicas() : memory().maxArchivedReplicas(),
            capacity,
            Nanos.seconds(Math.min(rebuildAfterSeconds, Integer.MAX_VALUE)),
            /* growsController= */ true,
            /* makesSpares= */ true,
            Release.ofThisBuild(Version.current()).limitedTo(maxFeatureLevel)),
        new BrokerSettings(autoCreateTopics, defaultPartitions, !producersFlush),
        new MqttSettings(topicMap(), autoCreateTopics ? defaultPartitions : 0),
        memory(),
        restartWaitSeconds == null ? RestartWait.NO_LIMIT : Nanos.seconds(restartWaitSeconds),
        consumerSessionSeconds * 1000,
        security,
        archiving,
        faults ? new NodeSettings.Faults(Math.round(fsyncDelayMillis * 1e6), caps()) : null);
  }

  private @Nullable VolumeCaps caps() {
    if (diskCaps == null) {
      return null;
    }
    String[] numbers = diskCaps.split(", *", -1);
    return new VolumeCaps(Long.parseLong(numbers[0]) * 1_000_000, Long.parseLong(numbers[1]));
  }

  private TopicMap topicMap() {
    try {
      return new TopicMap(mqttRules.stream().map(TopicRule::parse).toList());
    } catch (IllegalArgumentException e) {
      throw new CommandFailure("in --mqtt-rules, " + e.getMessage(), e);
    }
  }

  private NodeSettings.@Nullable Archiving archiving() {
    require(archiveGraceSeconds > 0, "--archive-grace must be a second or more.");
    if (archive == null || archive.isEmpty()) {
      return null;
    }
    try {
      return new NodeSettings.Archiving(
          archive, Buckets.open(archive), Nanos.seconds(archiveGraceSeconds));
    } catch (IllegalArgumentException e) {
      throw new CommandFailure(String.valueOf(e.getMessage()), e);
    }
  }

  private Address advertised(Address listened, @Nullable Address given) {
    String host = advertisedHost == null ? listened.host() : advertisedHost;
    Address address = given;
    if (address == null) {
      try {
        address = new Address(Address.parseHost(host), listened.port());
      } catch (IllegalArgumentException e) {
        throw new CommandFailure("--advertise takes only a host, and " + e.getMessage() + ".", e);
      }
    }
    require(
        !EVERY_ADDRESS.contains(address.host()),
        "others cannot reach this node at " + address + ". Give its name with --advertise HOST.");
    require(address.port() != 0, "others cannot reach port 0. Choose a port.");
    return address;
  }

  private Memory memory() {
    if (memory.equals("auto")) {
      // bin/keelson has worked this out, to size the heap.
      return new Memory(Long.getLong(SIZED_FOR_MIB, 640) << 20);
    }
    Matcher size = SIZE.matcher(memory);
    require(size.matches(), "--memory " + memory + " is not a size. Write one like 640m or 4g.");
    long bytes = Long.parseLong(size.group(1)) << (size.group(2).equalsIgnoreCase("g") ? 30 : 20);
    require(
        bytes >= Memory.MIN_BYTES, "--memory must be " + (Memory.MIN_BYTES >> 20) + "m or more.");
    // Budgets that outgrow the heap would end the node only when a disk stalls and they fill.
    require(
        Long.getLong(SIZED_FOR_MIB, bytes >> 20) == bytes >> 20,
        "the JVM was not sized for --memory " + memory + ". Give it to bin/keelson as a flag.");
    return new Memory(bytes);
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new CommandFailure(otherwise);
    }
  }
}
