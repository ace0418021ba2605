package dev.keelson.cli.bench;

import dev.keelson.bench.Topics;
import dev.keelson.bench.result.Numbers;
import dev.keelson.cli.common.AccessOptions;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Which streams a benchmark uses, and where they are. */
final class BenchStreams {
  @Option(
      names = "--bootstrap",
      paramLabel = "HOST:PORT,...",
      description = "Kafka addresses of the cluster (default: 127.0.0.1:9092).")
  String bootstrapServers = "127.0.0.1:9092";

  @Mixin AccessOptions signIn = new AccessOptions();

  @Option(names = "--streams", paramLabel = "N", description = "How many streams (default: 100).")
  int count = 100;

  @Option(
      names = "--prefix",
      paramLabel = "PREFIX",
      description = "They are named PREFIX-0 and so on (default: bench).")
  String prefix = "bench";

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "Of each stream created (default: 3).")
  int replicas = 3;

  @Option(
      names = "--topic-setting",
      paramLabel = "NAME=VALUE",
      description = "For each stream created, such as retention.bytes=50000000.")
  Map<String, String> settings = Map.of();

  Topics open() throws IOException {
    return new Topics(bootstrapServers, signIn.access(), prefix, count);
  }

  /** Returns a line that says how long it took. */
  String create(Topics topics) throws IOException, InterruptedException {
    double seconds = topics.create(replicas, settings).toMillis() / 1e3;
    return "Every stream is led: streams=%d all_led_s=%s".formatted(count, Numbers.plain(seconds));
  }
}
