package dev.keelson.cli.bench;

import dev.keelson.bench.Fault;
import dev.keelson.bench.Generator;
import dev.keelson.bench.Testbed;
import dev.keelson.bench.Topics;
import dev.keelson.bench.flood.Flood;
import dev.keelson.bench.flood.Flooder;
import dev.keelson.bench.job.Broker;
import dev.keelson.bench.job.ClientSettings;
import dev.keelson.bench.job.ClientSettings.Consumers;
import dev.keelson.bench.job.Job;
import dev.keelson.bench.result.Nodes;
import dev.keelson.bench.result.Result;
import dev.keelson.bench.result.Watch;
import dev.keelson.bench.result.Workload;
import dev.keelson.bench.result.Workload.Bursts;
import dev.keelson.bench.result.Workload.Sizes;
import dev.keelson.bench.socket.DeviceCredentials;
import dev.keelson.command.CommandFailure;
import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import dev.keelson.peer.Address;
import dev.keelson.security.setup.Keyring;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "bench",
    description = "Load a Keelson or Kafka cluster, time every answer and check it.",
    sortOptions = false,
    abbreviateSynopsis = true,
    subcommands = {
      BenchCreateCommand.class,
      BenchMergeCommand.class,
      BenchPlotCommand.class,
      BenchEchoCommand.class,
      BenchCrowdCommand.class,
      BenchGroupsCommand.class,
      BenchQueuesCommand.class,
      BenchDoorsCommand.class,
      BenchCompactionCommand.class,
      BenchKeysCommand.class,
      BenchScaleCommand.class,
      BenchZonesCommand.class,
      BenchStarvedCommand.class,
      BenchHistoryCommand.class
    })
public final class BenchCommand implements Callable<Integer> {
  @Mixin BenchStreams streams = new BenchStreams();

  // This saves making the streams by hand. It is off so that a mistyped name makes no streams in a
  // real cluster. Turn it on for a first run. The gain was not measured, and there is no journal
  // entry.
  @Option(names = "--create", description = "First create the streams that do not exist.")
  boolean create;

  @Option(
      names = "--producers",
      paramLabel = "N",
      description = "Each has its own connection (default: 1000).")
  int producers = 1000;

  // This measures what devices see. It is off since the usual load, over Kafka's protocol, also
  // runs against Kafka. Turn it on if the real publishers use HTTP. The gain was not measured, and
  // there is no journal entry.
  @Option(names = "--http", description = "Publish over HTTP, each producer through a random node.")
  boolean http;

  // This measures trucks. It is off since the usual load also runs against Kafka. Turn it on if the
  // real publishers use MQTT. See journal/mqtt-publishing.md.
  @Option(
      names = "--mqtt",
      description = "Publish over MQTT to local nodes, each producer through a random one.")
  boolean mqtt;

  // This shows what forwarding costs, to compare with --http and --mqtt. It is off since Kafka's
  // clients do not behave so. Turn it on only with no faults. See journal/mqtt-publishing.md.
  @Option(
      names = "--any-node",
      description = "Have each Kafka producer keep to a random node, whoever leads.")
  boolean anyNode;

  // This measures a fleet's main job. It is off since securing the nodes and signing 30,000 devices
  // in takes a minute. Turn it on to include TLS. See journal/http-speed.md.
  @Option(
      names = "--identities",
      paramLabel = "PROOF",
      description =
          "Secure the local nodes, and give each device its own certificate or token, or all one password.")
  @Nullable String identities;

  // This measures devices that send a backlog, which costs less for each message. It is off since
  // the times then include the gathering. See journal/http-speed.md.
  @Option(
      names = "--batch",
      paramLabel = "N",
      description = "With --http, gather N messages for each request, for up to 2 s.")
  int batchMessages;

  private @Nullable Path keyring;

  @Mixin BenchRun run = new BenchRun();

  @Option(
      names = "--skew",
      paramLabel = "X",
      description = "Zipf exponent of the streams' rates (default: 0.6).")
  double skew = 0.6;

  @Option(
      names = "--size-sigma",
      paramLabel = "X",
      description = "Log-normal spread of sizes (default: 0.5).")
  double sizeSigma = Sizes.USUAL.sigma();

  @Option(names = "--size-max", paramLabel = "BYTES", description = "Default: 65536.")
  int maxBytes = Sizes.USUAL.maxBytes();

  // This shows what compression gains. It is off since noise is the worst case, and can have any
  // size. Turn it on if the real messages are text. See journal/store-packed-log.md.
  @Option(
      names = "--json-events",
      description = "Send tracking events of 810 bytes, which compress, instead of noise.")
  boolean jsonEvents;

  @Option(
      names = "--burst",
      paramLabel = "EVERY,LENGTH,FACTOR",
      description = "Multiply the rate for the last LENGTH of every EVERY seconds.")
  @Nullable String burst;

  @Option(
      names = "--consumers",
      paramLabel = "N",
      description = "Live, each reading everything (default: 1).")
  int consumers = 1;

  @Option(names = "--replay-at", paramLabel = "SECOND", description = "Add one far behind.")
  @Nullable Integer replayAtSecond;

  @Option(names = "--stall-at", paramLabel = "SECOND", description = "Add one that hangs.")
  @Nullable Integer stallAtSecond;

  // This also finds messages that were lost after the consumers had read them. It is off since it
  // lengthens the run. Turn it on for runs that kill nodes or wipe disks. The gain was not
  // measured, and there is no journal entry.
  @Option(names = "--reread", description = "Read and check everything again at the end.")
  boolean reread;

  @Option(names = "--request-timeout", paramLabel = "MS", description = "Default: 30000.")
  int requestTimeoutMillis = ClientSettings.JAVA_REQUEST_TIMEOUT_MILLIS;

  @Option(names = "--connect-timeout", paramLabel = "MS", description = "Default: 10000.")
  int connectTimeoutMillis = ClientSettings.JAVA_CONNECT_TIMEOUT_MILLIS;

  @Option(
      names = "--watch",
      paramLabel = "NODES[:FROM-TO]",
      split = ",",
      description = "Report apart the streams with a replica here, and these seconds.")
  List<String> watched = List.of();

  @Mixin BenchOutput output = new BenchOutput();

  @Option(names = "--local", paramLabel = "N", description = "Start N nodes here, and load those.")
  int localNodes;

  @Option(
      names = "--faults",
      paramLabel = "SCHEDULE",
      description = {
        "Such as '10 slow 2 2000; 40 heal 2'. Each step is a second, a verb, and nodes such as 2,"
            + " 1+4 or 1-120/3. Without --local, it only says what is done from outside.",
        "  slow NODES MS, spiky NODES MS PERCENT, freeze NODES; heal",
        "  cut NODES, lossy NODES PERCENT, delay or distant NODES MS; join",
        "  pause NODES, stutter NODES MS, starve NODES FACTOR; resume",
        "  kill NODES, stop NODES; start",
        "  roll GAP_SECONDS"
      })
  String schedule = "";

  @Option(
      names = "--floods",
      paramLabel = "KIND[:CONNECTIONS]",
      split = ",",
      description =
          "Flood local node 1 in each of these ways in turn: large, batches, tiny, bombs, replay,"
              + " metadata, http-tiny, http-large.")
  List<String> floodWords = List.of();

  @Option(names = "--racks", paramLabel = "N", description = "Deal local nodes out to N racks.")
  int racks;

  @Option(names = "--fsync", paramLabel = "MS", description = "Added to each (default: 2).")
  int fsyncMillis = 2;

  @Option(
      names = "--under",
      paramLabel = "DIR",
      description = "Where local nodes keep their data until the end, such as /dev/shm.")
  Path dataParent = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--logs", paramLabel = "DIR", description = "Save local nodes' logs here.")
  @Nullable Path logs;

  @Parameters(paramLabel = "SERVER_OPTION", description = "After --, options for local nodes.")
  List<String> serverOptions = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    if (identities != null
        && !(identities.matches((http || mqtt) ? "password|certificate|token" : "password")
            && localNodes > 0)) {
      throw new CommandFailure(
          "--identities needs --local. It is password, or with --http or --mqtt, certificate or token.");
    } else if (mqtt && (http || localNodes <= 0)) {
      throw new CommandFailure("--mqtt needs --local, and excludes --http.");
    } else if (batchMessages != 0 && (!http || batchMessages < 0 || batchMessages > 10_000)) {
      throw new CommandFailure("--batch is from 1 to 10000, and needs --http.");
    }
    try {
      keyring = identities == null ? null : Files.createTempDirectory("keelson-bench");
      return output.deliver(
          localNodes > 0 ? runOnLocalNodes(workload()) : runOnCluster(workload()));
    } catch (IllegalArgumentException e) {
      throw new CommandFailure(String.valueOf(e.getMessage()), e);
    } finally {
      if (keyring != null) {
        Utils.delete(keyring.toFile());
      }
    }
  }

  private Result runOnCluster(Workload workload) throws IOException, InterruptedException {
    if (racks > 0 || !floodWords.isEmpty() || !serverOptions.isEmpty()) {
      throw new CommandFailure(
          "racks, floods and server options are for local nodes. Add --local 3.");
    }
    Job job = prepare(workload, watches(Fault.parse(schedule, Integer.MAX_VALUE)), null);
    try (var generator = new Generator(job)) {
      return generator.run(run.start(job), run.progress(job));
    }
  }

  private Result runOnLocalNodes(Workload workload)
      throws IOException, InterruptedException, GeneralSecurityException {
    List<Fault> faults = Fault.parse(schedule, localNodes);
    List<Watch> watches = watches(faults);
    List<Flood> floods = Flood.inTurn(floodWords, workload.seconds());
    for (Flood flood : floods) {
      watches.add(
          new Watch(Nodes.of(1), flood.fromSecond(), flood.toSecond(), flood.toString(), 0));
    }
    run.say("Starting %d nodes under %s...".formatted(localNodes, dataParent));
    var nodes = Testbed.nodes(localNodes, fsyncMillis).racks(racks).under(dataParent);
    if (mqtt) {
      nodes.withMqtt();
    }
    streams.localAccess = keyring == null ? null : Testbed.secure(nodes, new Keyring(keyring));
    try (LocalCluster cluster = nodes.flags(serverOptions.toArray(String[]::new)).start()) {
      try {
        streams.bootstrapServers = cluster.bootstrapServers();
        create = true;
        var testbed =
            new Testbed(cluster, streams.access(), faults, fault -> run.say("      > " + fault));
        if (keyring != null) {
          testbed.admit(new DeviceCredentials(new Keyring(keyring)));
        }
        var flooder = new Flooder(cluster, floods);
        Job job = prepare(workload, watches, cluster);
        try (var generator = new Generator(job)) {
          return testbed
              .floodedBy(flooder)
              .run(generator, workload, run.start(job), run.progress(job));
        }
      } finally {
        saveLogs(cluster, logs);
      }
    }
  }

  static void saveLogs(LocalCluster cluster, @Nullable Path logs) throws IOException {
    if (logs != null) {
      Files.createDirectories(logs);
      for (LocalNode node : cluster.nodes()) {
        Files.writeString(logs.resolve("n" + node.id() + ".log"), node.log());
      }
    }
  }

  private Job prepare(Workload workload, List<Watch> watches, @Nullable LocalCluster local)
      throws IOException, InterruptedException {
    var readers = new Consumers(consumers, replayAtSecond, stallAtSecond, reread);
    try (Topics topics = streams.open()) {
      if (create) {
        run.say(streams.create(topics));
      }
      List<Broker> brokers = topics.brokers();
      return new Job(
          http ? Job.Protocol.HTTP : mqtt ? Job.Protocol.MQTT : Job.Protocol.KAFKA,
          workload,
          run.clients(requestTimeoutMillis, connectTimeoutMillis, streams.access(), readers)
              .with(
                  new ClientSettings.Devices(
                      "password".equals(identities) ? null : keyring,
                      "token".equals(identities),
                      batchMessages)),
          watches,
          brokers,
          http || mqtt ? deviceNodes(local) : anyNode ? brokers : List.of(),
          topics.targets(workload, run.shardIndex(), run.shardCount()),
          run.seed,
          run.threads(Math.max(1, workload.bursts().factor()), streams.access() != null));
    }
  }

  private List<Broker> deviceNodes(@Nullable LocalCluster local) throws IOException {
    if (local != null) {
      return local.nodes().stream()
          .map(node -> broker(node.id(), mqtt ? node.mqtt() : node.http()))
          .toList();
    }
    return streams
        .server
        .client()
        .get("/v1/nodes")
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("up").asBoolean())
        .map(node -> broker(node.path("id").asInt(), Address.parse(node.path("http").asText())))
        .toList();
  }

  private static Broker broker(int id, Address address) {
    return new Broker(id, address.host(), address.port());
  }

  private List<Watch> watches(List<Fault> faults) {
    var watches = new ArrayList<>(Fault.watches(faults, localNodes > 0));
    watched.forEach(text -> watches.add(Watch.parse(text)));
    return watches;
  }

  private Workload workload() {
    return new Workload(
        streams.count,
        producers,
        run.rate,
        skew,
        run.warmupSeconds,
        run.seconds,
        sizes(),
        burst == null ? Bursts.NONE : Bursts.parse(burst));
  }

  private Sizes sizes() {
    var noise = new Sizes(run.meanBytes, sizeSigma, maxBytes, false);
    if (jsonEvents && !noise.equals(Sizes.USUAL)) {
      throw new CommandFailure("--json-events have a size of their own. Leave out the sizes.");
    }
    return jsonEvents ? Sizes.JSON_EVENTS : noise;
  }
}
