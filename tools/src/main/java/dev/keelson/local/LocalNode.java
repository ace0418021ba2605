package dev.keelson.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.peer.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** One node of a {@link LocalCluster}. It keeps its id, ports, folder and log across restarts. */
public final class LocalNode {
  static final String MQTT_OPTION = "--mqtt-listen";

  /** A time limit that only a node which hangs would reach. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final int id;
  private final Ports ports;
  private final Path data;
  private final Path log;
  private final List<String> arguments;
  private final ProcessBuilder command;
  private final Reaper reaper;
  private final Runnable foundCluster;
  private volatile @Nullable Process process;
  private volatile long logStartBytes;

  LocalNode(
      int id,
      Ports ports,
      Path directory,
      List<String> flags,
      Map<String, String> environment,
      Reaper reaper,
      Runnable foundCluster) {
    this.id = id;
    this.ports = ports;
    this.data = directory.resolve("n" + id);
    this.log = directory.resolve("n" + id + ".log");
    this.reaper = reaper;
    this.foundCluster = foundCluster;
    var words = new ArrayList<>(List.of(LocalCluster.launcher().toString(), "server"));
    words.addAll(List.of("--id", String.valueOf(id), "--data", data.toString()));
    words.addAll(List.of("--listen", kafka().toString(), "--peer-listen", peer().toString()));
    words.addAll(List.of("--http-listen", http().toString()));
    words.addAll(flags);
    arguments = List.copyOf(words.subList(1, words.size()));
    command = new ProcessBuilder(words).redirectErrorStream(true);
    // That file is the starting command's, and a node would refuse its names.
    command.environment().remove("KEELSON_CONFIG");
    command.redirectOutput(Redirect.appendTo(log.toFile())).environment().putAll(environment);
  }

  public int id() {
    return id;
  }

  public Address kafka() {
    return ports.kafka();
  }

  public Address peer() {
    return ports.peer();
  }

  public Address http() {
    return ports.http();
  }

  /** Only for a node of a cluster {@link LocalCluster.Builder#withMqtt}. */
  public Address mqtt() {
    return Address.parse(arguments.get(arguments.indexOf(MQTT_OPTION) + 1));
  }

  /** A plain HTTP address on this node. {@code path} starts with a slash. */
  public URI httpUri(String path) {
    return URI.create("http://" + http() + path);
  }

  public Path dataDirectory() {
    return data;
  }

  /** Everything that the node has printed, across restarts. */
  public String log() {
    return logFrom(0);
  }

  public long pid() {
    return started().pid();
  }

  public boolean isRunning() {
    Process current = process;
    return current != null && current.isAlive();
  }

  /** Completes with the exit status of the present process. */
  public CompletableFuture<Integer> onExit() {
    return started().onExit().thenApply(Process::exitValue);
  }

  /**
   * Has the node's later starts run another installation's {@code bin/keelson}, with these options
   * added to the cluster's.
   */
  public void install(Path launcher, String... flags) {
    var words = new ArrayList<>(List.of(launcher.toString()));
    words.addAll(arguments);
    words.addAll(List.of(flags));
    command.command(words);
    // That variable would make any launcher run this process's jars.
    String ownJars = System.getenv("KEELSON_LIB");
    command
        .environment()
        .compute(
            "KEELSON_LIB", (_, _) -> launcher.equals(LocalCluster.launcher()) ? ownJars : null);
  }

  /** Sets a variable of the environment for the node's later starts. */
  public void setVariable(String name, String value) {
    command.environment().put(name, value);
  }

  /**
   * Starts the node and waits until it listens. It may not yet have reached the others. A new
   * cluster is founded once its last seed has been started.
   */
  public void start() {
    startWithoutFounding();
    foundCluster.run();
  }

  /** As {@link #start}, but a new cluster waits for {@link #awaitReady} or {@code keelson init}. */
  public void startWithoutFounding() {
    launch();
    awaitLog("is listening");
  }

  /**
   * Waits until the node has joined the cluster, which is founded if it is new, and knows its
   * metadata.
   */
  public void awaitReady() {
    awaitLog("is ready", foundCluster);
  }

  /** Waits until the present process has printed {@code text}. Fails if it exits first. */
  public void awaitLog(String text) {
    awaitLog(text, () -> {});
  }

  private void awaitLog(String text, Runnable meanwhile) {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      boolean running = isRunning();
      String printed = logFrom(logStartBytes);
      if (printed.contains(text)) {
        return;
      }
      if (!running || System.nanoTime() - deadlineNanos > 0) {
        String what = running ? " never said '" + text + "'" : " has exited";
        throw new UncheckedIOException(
            new IOException("node " + id + what + ". It said:\n" + printed.strip()));
      }
      meanwhile.run();
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /**
   * Sends SIGTERM, on which the node hands off the partitions that it leads, and returns its exit
   * status.
   */
  public int stop() {
    started().destroy();
    return Reaper.awaitExit(started());
  }

  /** Ends the process at once, if it is running. What it wrote but did not fsync survives. */
  public void kill() {
    Process current = process;
    if (current != null) {
      Reaper.awaitExit(current.destroyForcibly());
    }
  }

  /** Stops the node gracefully if it is running, and starts it again. */
  public void restart() {
    if (isRunning()) {
      stop();
    }
    start();
  }

  public void pause() {
    signal("STOP");
  }

  public void resume() {
    signal("CONT");
  }

  /** Kills the node, and deletes the high-water mark in the machine's memory, as a reboot would. */
  public void cutPower() {
    kill();
    deleteMarkOf(data);
  }

  /** Makes this machine forget how far it has seen a data folder synced. */
  public static void deleteMarkOf(Path data) {
    try {
      Map<String, Object> id = Files.readAttributes(data, "unix:uid,dev,ino");
      Path marks = Path.of("/dev/shm/keelson-" + id.get("uid"));
      if (Files.isDirectory(marks)) {
        try (var own = Files.newDirectoryStream(marks, id.get("dev") + "-*-" + id.get("ino"))) {
          for (Path mark : own) {
            Files.delete(mark);
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Kills the node and deletes its data, as if its disk had been replaced. */
  public void wipe() {
    kill();
    try (var files = Files.walk(data)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void launch() {
    if (isRunning()) {
      throw new IllegalStateException("node " + id + " is already running");
    }
    try {
      logStartBytes = log.toFile().length();
      Process launched = command.start();
      process = launched;
      reaper.watch(launched);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void release() throws IOException {
    kill();
    ports.claim().close();
  }

  private void signal(String name) {
    try {
      Reaper.awaitExit(new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid()).start());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String logFrom(long startBytes) {
    try (var in = Files.newInputStream(log)) {
      in.skipNBytes(startBytes);
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Process started() {
    Process current = process;
    if (current == null) {
      throw new IllegalStateException("node " + id + " has never been started");
    }
    return current;
  }
}
