package dev.keelson.cli.train;

import dev.keelson.bench.Topics;
import dev.keelson.command.CommandFailure;
import dev.keelson.http.client.ApiClient;
import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/**
 * Makes the JDK's ahead-of-time cache for a node: the classes of one short run, already parsed,
 * verified and linked. {@code bin/keelson} gives it to every node that it starts.
 */
@Command(
    name = "train",
    description = "Make nodes start sooner, with a cache for this installation and this Java.")
public final class TrainCommand implements Callable<Integer> {
  /** Options for Java, one on each line, since they name paths, which may have spaces. */
  private static final String JAVA_OPTIONS = "KEELSON_TRAINING_OPTS";

  private static final int NODES = 3;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path cache = Path.of(System.getenv("KEELSON_LIB"), "node.aot");
    Path recording = Path.of(cache + ".recording");
    Path unfinished = Path.of(cache + ".unfinished");
    // Running nodes have the old file mapped, so it must not be written to.
    Files.deleteIfExists(cache);
    try {
      record(recording);
      assemble(recording, unfinished);
      Path jar = cache.resolveSibling("keelson-server.jar");
      Files.setLastModifiedTime(unfinished, Files.getLastModifiedTime(jar));
      Files.move(unfinished, cache, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(recording);
      Files.deleteIfExists(unfinished);
    }
    return 0;
  }

  /** The JVM writes what it has recorded when the node stops. */
  private static void record(Path recording) throws IOException, InterruptedException {
    try (var cluster = LocalCluster.ofNodes(NODES).build()) {
      LocalNode node = cluster.node(1);
      node.setVariable(
          JAVA_OPTIONS,
          "-Dkeelson.training=true\n-XX:AOTMode=record\n-XX:AOTConfiguration=" + recording);
      cluster.startAll();
      try (var topics = new Topics(node.kafka().toString(), null, "training", NODES)) {
        topics.create(NODES, Map.of());
      }
      var api = new ApiClient(node.httpUri("/"));
      for (int i = 0; i < NODES; i++) {
        api.send("POST", "/v1/streams/training-" + i + "/messages", "parcel");
      }
      node.stop();
    }
  }

  /** In this mode the JVM does not run the program, but it needs a node's options. */
  private static void assemble(Path recording, Path cache)
      throws IOException, InterruptedException {
    var command = new ProcessBuilder(LocalCluster.launcher().toString(), "server");
    String options =
        "-XX:AOTMode=create\n-XX:AOTConfiguration=" + recording + "\n-XX:AOTCache=" + cache;
    command.environment().put(JAVA_OPTIONS, options);
    Process process = command.redirectErrorStream(true).start();
    String said = process.inputReader().readAllAsString();
    if (process.waitFor() != 0) {
      throw new CommandFailure("Java could not make the cache. It said:\n" + said);
    }
  }
}
