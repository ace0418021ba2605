package dev.keelson.cli.bench;

import dev.keelson.bench.Generator;
import dev.keelson.bench.job.Broker;
import dev.keelson.bench.job.ClientSettings;
import dev.keelson.bench.job.ClientSettings.Consumers;
import dev.keelson.bench.job.Job;
import dev.keelson.bench.job.KnownLeader;
import dev.keelson.bench.job.Target;
import dev.keelson.bench.result.Workload;
import dev.keelson.bench.result.Workload.Bursts;
import dev.keelson.bench.result.Workload.Sizes;
import dev.keelson.bench.socket.EchoServer;
import dev.keelson.command.CommandFailure;
import dev.keelson.peer.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "echo",
    description = "Measure the bare network's round trip, to set beside a result.",
    sortOptions = false,
    abbreviateSynopsis = true)
final class BenchEchoCommand implements Callable<Integer> {
  private static final int MQTT_TIMEOUT_MILLIS = 30_000;

  @Option(names = "--serve", paramLabel = "HOST:PORT", description = "Be a server, until killed.")
  @Nullable Address listen;

  @Option(
      names = "--to",
      paramLabel = "HOST:PORT",
      split = ",",
      description = "Load these servers.")
  List<Address> servers = List.of();

  @Option(names = "--connections", description = "Over all servers and shards (default: 1000).")
  int connections = 1000;

  // This times any MQTT broker under the load that Keelson gets. It is off since nothing is read
  // back. Turn it on to compare brokers, as bin/compare-mqtt does. See journal/mqtt-peers.md.
  @Option(
      names = "--mqtt-topics",
      paramLabel = "N",
      description =
          "The servers are MQTT brokers. Time PUBACKs on the topics bench-0 to bench-(N-1).")
  int mqttTopics;

  @Mixin BenchRun run = new BenchRun();

  @Mixin BenchOutput output = new BenchOutput();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if ((listen == null) == servers.isEmpty()) {
      throw new CommandFailure("echo is either a server or a client. Give --serve or --to.");
    }
    if (listen != null) {
      var address = new InetSocketAddress(listen.host(), listen.port());
      try (var server = new EchoServer(address, run.threads(1, false))) {
        run.say("Echoing on port " + server.port());
        Thread.currentThread().join();
      }
    }
    Job job = job();
    try (var generator = new Generator(job)) {
      return output.deliver(generator.run(run.start(job), run.progress(job)));
    }
  }

  /**
   * Each connection is treated as a stream with one producer, so that shards and reports work as in
   * any other benchmark.
   */
  private Job job() {
    var sizes = new Sizes(run.meanBytes, 0, run.meanBytes, false);
    var workload =
        new Workload(
            connections,
            connections,
            run.rate,
            0,
            run.warmupSeconds,
            run.seconds,
            sizes,
            Bursts.NONE);
    var targets = new ArrayList<Target>();
    for (int i = 0; i < connections; i++) {
      int id = i % servers.size();
      var route =
          new KnownLeader(new Broker(id, servers.get(id).host(), servers.get(id).port()), -1);
      String topic = mqttTopics > 0 ? "bench-" + i % mqttTopics : "";
      targets.add(
          new Target(i, topic, "", List.of(id), route, 0, 0, -1, run.rate / connections, 1));
    }
    return new Job(
        mqttTopics > 0 ? Job.Protocol.MQTT : Job.Protocol.ECHO,
        workload,
        run.clients(
            MQTT_TIMEOUT_MILLIS, ClientSettings.JAVA_CONNECT_TIMEOUT_MILLIS, null, Consumers.NONE),
        List.of(),
        List.of(),
        targets.stream().map(each -> each.leader().broker()).distinct().toList(),
        Target.split(targets, run.shardCount()).get(run.shardIndex()),
        run.seed,
        run.threads(1, false));
  }
}
