package dev.keelson.node;

import dev.keelson.access.Accounts;
import dev.keelson.archive.ArchiveSettings;
import dev.keelson.boot.CallSites;
import dev.keelson.bucket.Buckets;
import dev.keelson.cluster.Migration;
import dev.keelson.core.Core;
import dev.keelson.fault.FaultLayer;
import dev.keelson.fault.FaultyCpu;
import dev.keelson.logging.LogQueue;
import dev.keelson.loop.Nanos;
import dev.keelson.node.memory.MemoryAdvice;
import dev.keelson.node.memory.MemoryDivision;
import dev.keelson.node.net.ClientPorts;
import dev.keelson.node.net.ConnectionBudget;
import dev.keelson.node.net.EventLoop;
import dev.keelson.node.net.TcpNetwork;
import dev.keelson.node.net.Wire;
import dev.keelson.peer.fault.FaultyNetwork;
import dev.keelson.peer.node.Links;
import dev.keelson.security.NodeSecrets;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.disk.DiskThreads;
import dev.keelson.store.disk.FaultyDisk;
import dev.keelson.store.disk.FileDisk;
import dev.keelson.store.engine.DiskStore;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A real node: it recovers, listens, and then runs its loop until the process ends. */
public final class Server {
  private static final Logger LOG = LoggerFactory.getLogger(Server.class);

  private static final int MAX_SHARDS = 8;
  private static final long FIRST_ELECTIONS_NANOS = Nanos.seconds(3);
  private static final long READY_POLL_NANOS = Nanos.millis(10);
  private static final long USUAL_JOIN_NANOS = Nanos.seconds(2);
  private static final long USUAL_START_NANOS = Nanos.seconds(15);

  /**
   * A stall that is a little longer makes peers take the node for dead. Logging it lets an operator
   * tell a stalled node from a network fault.
   */
  private static final long NOTABLE_STALL_NANOS = Nanos.millis(200);

  private final NodeSettings settings;
  private final EventLoop loop;
  private final Core core;
  private final ControlledShutdown controlledShutdown;
  private long tickedAtNanos;

  private Server(NodeSettings settings) throws IOException {
    this.settings = settings;
    var preloaded = Preload.start();
    // Peers check no name, so the peer address may be one that the certificate does not have.
    var clientHosts = List.of(settings.cluster().kafka().host(), settings.cluster().http().host());
    NodeSecrets secrets =
        settings.security() == null
            ? null
            : NodeSecrets.read(settings.security(), clientHosts, Instant.now());
    Wire wire = secrets == null ? new Wire.Plain() : new Wire.Encrypted(secrets::tls);
    loop = newLoop();

    FileDisk disk = FileDisk.lock(settings.data());
    FaultyDisk faultyDisk =
        settings.faults() == null
            ? null
            : new FaultyDisk(
                disk, settings.faults().baseSyncDelayNanos(), settings.faults().caps());
    DiskStore store =
        DiskStore.open(
            loop,
            faultyDisk == null ? disk : faultyDisk,
            new DiskThreads(),
            StoreSettings.of(settings.id(), settings.memory().storeBytes()),
            settings.cluster().release().featureLevels(),
            Server::onStoreFailure);
    disk.waitForRoomFromNowOn();
    Preload.await(preloaded);

    var division = new MemoryDivision(settings.memory());
    loop.loops().keptBuffers().setLimitBytes(division.keptBufferBytes());
    var callers =
        ConnectionBudget.forUnauthenticated(
            division.heap(), settings.memory().unauthenticatedPeerBytes());
    var network = new TcpNetwork(loop, settings.listen().peer(), wire, callers);
    FaultLayer faults =
        faultyDisk == null
            ? null
            : new FaultLayer(faultyDisk, new FaultyNetwork(loop, network), new FaultyCpu(loop));
    var coreSettings =
        new Core.Settings(
            settings.id(),
            settings.seeds(),
            settings.cluster(),
            division.heap(),
            settings.memory().unansweredBytes(),
            division,
            settings.restartWaitNanos(),
            archiveSettings(division),
            Server::quit);
    core = new Core(loop, faults == null ? network : faults.network(), store, coreSettings);
    loop.every(Links.TICK_NANOS, this::tick);
    var advice =
        new MemoryAdvice(settings.memory(), loop.nanos(), store.appendedPosition(), LOG::warn);
    loop.every(
        MemoryAdvice.PERIOD_NANOS, () -> advice.review(loop.nanos(), store.appendedPosition()));
    var accounts =
        secrets == null
            ? null
            : new Accounts(core.cluster(), secrets.administrator(), loop::wallMillis);
    var listeners =
        new Listeners(
            loop,
            store,
            core,
            settings,
            division,
            settings.consumerSessionMillis(),
            accounts,
            faults);
    var ports =
        new ClientPorts(
            loop, wire.trusting(listeners::deviceTrust), settings.memory(), division.heap());
    ports.onNoRoom(core.cluster()::noteRefusedClient);
    listeners.measureConnections(ports, callers);
    listeners.reportUnresolved(network::unresolvedNames);
    listeners.open(ports, settings.listen());
    controlledShutdown = new ControlledShutdown(loop, core, ports, listeners, network, store);
    if (secrets != null) {
      listeners.reportOn(secrets.certificates());
      secrets.certificates().start(() -> loop.execute(network::reauthenticatePeers));
    }
  }

  private @Nullable ArchiveSettings archiveSettings(MemoryDivision division) {
    NodeSettings.Archiving archive = settings.archive();
    return archive == null
        ? null
        : new ArchiveSettings(
            archive.url(),
            archive.bucket(),
            Buckets::open,
            Buckets.threads(),
            division.heap().share(settings.memory().archiveBytes()),
            ArchiveSettings.INTERVAL_NANOS,
            archive.graceNanos());
  }

  /**
   * Makes the calling thread the control loop. It comes back only by throwing, if the node cannot
   * start.
   */
  public static void run(NodeSettings settings) throws IOException {
    Thread.currentThread().setName("keelson-control");
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> crash(failure));
    new Server(settings).serve();
  }

  private void serve() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::shutDown, "keelson-stop"));
    LOG.info(
        "Node {} (Keelson {}) is listening: Kafka on {}, peers on {}, HTTP on {}{}",
        settings.id(),
        Version.current(),
        settings.listen().kafka(),
        settings.listen().peer(),
        settings.listen().http(),
        settings.listen().mqtt() == null ? "" : ", MQTT on " + settings.listen().mqtt());
    LOG.info(
        "It has {} MiB for its heap and buffers, and {} cores",
        settings.memory().totalBytes() >> 20,
        Runtime.getRuntime().availableProcessors());
    announceWhenReady();
    loop.schedule(USUAL_JOIN_NANOS, this::explainIfEmpty);
    loop.schedule(USUAL_START_NANOS, this::explainUnlessReady);
    loop.run();
  }

  private void tick() {
    long lateNanos = loop.nanos() - Links.TICK_NANOS - tickedAtNanos;
    if (tickedAtNanos > 0 && lateNanos > NOTABLE_STALL_NANOS) {
      LOG.info("This node stood still for {} ms", Nanos.toMillis(lateNanos));
    }
    tickedAtNanos = loop.nanos();
  }

  private void announceWhenReady() {
    if (core.cluster().isEmptyNode()) {
      CallSites.onSpareTime(); // No client waits for a node that has nothing.
    }
    if (core.cluster().isReady() && !Migration.isGathering(core.cluster().metadata())) {
      LOG.info("Node {} is ready", settings.id());
      loop.schedule(FIRST_ELECTIONS_NANOS, CallSites::onSpareTime);
    } else {
      loop.schedule(READY_POLL_NANOS, this::announceWhenReady);
    }
  }

  private void explainIfEmpty() {
    if (core.cluster().isEmptyNode()) {
      LOG.info(
          "Node {} is empty, and waits to hear from its cluster. If the cluster is new, found it"
              + " with `keelson init --server {}` once every seed is up.",
          settings.id(),
          settings.cluster().http());
    }
  }

  private void explainUnlessReady() {
    if (!core.cluster().isReady() && !core.cluster().metadata().isMigrating()) {
      LOG.warn(
          "Node {} is still waiting to join. A new cluster needs `keelson init`. Check that"
              + " {} run, can be reached from here, and have the same --seeds and --security; and"
              + " that this node has not been removed.",
          settings.id(),
          settings.seeds());
    }
  }

  /**
   * Runs as a shutdown hook, and holds the JVM open while the loop runs the controlled shutdown.
   */
  private void shutDown() {
    loop.execute(
        () ->
            controlledShutdown.begin(
                () -> {
                  LOG.info("Node {} has stopped", settings.id());
                  halt(0);
                }));
    long deadlineNanos = System.nanoTime() + ControlledShutdown.MAX_NANOS + Nanos.seconds(2);
    while (System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
    }
    quit("the loop did not answer the request to stop.");
  }

  private static void onStoreFailure(Throwable failure) {
    if (failure instanceof IOException) {
      quit("the disk failed (" + failure + "). Make room on it, or replace it, then start again.");
    } else {
      crash(failure);
    }
  }

  private static void quit(String reason) {
    LOG.error("Stopping at once: {}", reason);
    halt(1);
  }

  private static void crash(Throwable failure) {
    LOG.error("Stopping at once, after a bug in Keelson. Please report it.", failure);
    halt(1);
  }

  private static void halt(int status) {
    LogQueue.STANDARD_ERROR.flush();
    Runtime.getRuntime().halt(status);
  }

  /** The properties are for tests, which must reach the threads with a small load. */
  private static EventLoop newLoop() {
    int cores = Runtime.getRuntime().availableProcessors();
    int shards =
        Integer.getInteger("keelson.shards", Integer.highestOneBit(Math.min(cores, MAX_SHARDS)));
    var threads =
        new EventLoop.Threads(
            shards,
            Integer.getInteger("keelson.minThreads", 1),
            Integer.getInteger("keelson.maxThreads", shards),
            // Shuffling lets a light load meet data races, which the simulator cannot. It is off
            // since it ignores how many threads the load needs. Turn it on only in tests. The gain
            // was not measured. The threads are described in journal/shards.md.
            Boolean.getBoolean("keelson.shuffleThreads"));
    return new EventLoop(Server::crash, threads);
  }
}
