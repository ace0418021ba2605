package dev.keelson.door;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.PerLoop;
import dev.keelson.loop.WaitingLine;
import dev.keelson.partition.Partitions;
import dev.keelson.quota.Quotas;
import dev.keelson.record.BatchValidator;
import dev.keelson.record.Home;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * The way into a node for every listener. A listener gets a {@link ClientSession} for each
 * connection, and makes a {@link Publication} of each request that carries messages. Any loop may
 * call.
 */
public final class FrontDoor {
  private static final int TURNS_PER_MILLI = 512;

  final Loop control;
  final Partitions partitions;
  final Cluster cluster;
  final LongSupplier wallMillis;
  final PerLoop<BatchValidator> scanners;

  /**
   * Converting a batch to its stream's codec can take a hundred times as long as checking it. So
   * that has threads of its own, and holds up no publish to a stream that does not ask for it.
   */
  final PerLoop<BatchValidator> converters;

  final Executor converting;
  final ProducerProgress.Table producers = new ProducerProgress.Table();

  @Nullable PerLoop<PublishReports> reports;

  private final Quotas quotas;
  private final ConnectedClients clients;
  private final PerLoop<WaitingLine> lines;
  private final Confirmations confirmations;
  private final GrowthBarrier barrier;
  private volatile boolean wasReady;

  /** Each of the executors gets at most one task for each publication. */
  public FrontDoor(
      Loop control,
      Partitions partitions,
      Cluster cluster,
      Executor scanning,
      Executor converting) {
    this.control = control;
    this.partitions = partitions;
    this.cluster = cluster;
    this.converting = converting;
    wallMillis = control::wallMillis;
    scanners = control.loops().each(loop -> new BatchValidator(loop, scanning, loop));
    converters = control.loops().each(loop -> new BatchValidator(loop, converting, loop));
    clients = new ConnectedClients(control);
    quotas = new Quotas(control, cluster);
    lines =
        control
            .loops()
            .each(
                loop ->
                    new WaitingLine(
                        loop, TURNS_PER_MILLI, Nanos.millis(1), partitions::isCongested));
    confirmations = new Confirmations(control, cluster, false);
    barrier = new GrowthBarrier(cluster, partitions);
    partitions.onForwardedSaved(quotas.largePublishes()::onForwardedSaved);
  }

  /** Call this before any client is served. */
  public void onPublish(PublishListener listener) {
    reports = control.loops().each(loop -> new PublishReports(loop, listener));
  }

  /**
   * Begins a connection's session.
   *
   * @param pipelines whether the client's other requests wait behind one that is held up. While the
   *     controller is away, such a client waits for it once, and not at each request.
   */
  public ClientSession connect(boolean pipelines) {
    return new ClientSession(
        this,
        quotas.newMeter(),
        quotas.largePublishes().newClient(),
        pipelines ? new Confirmations(control, cluster, true) : confirmations,
        new LastProducer(),
        new ConnectedClient(clients));
  }

  /** The partition in which a new message with this key would be stored, or 0 if there is none. */
  public int partitionFor(String stream, @Nullable ByteBuffer key) {
    Topic topic = cluster.metadata().topic(stream);
    return Home.of(Utils.toNullableArray(key), topic == null ? 1 : topic.partitions()).partition();
  }

  public Confirmations confirmations() {
    return confirmations;
  }

  public GrowthBarrier barrier() {
    return barrier;
  }

  public ConnectedClients clients() {
    return clients;
  }

  public Quotas quotas() {
    return quotas;
  }

  /**
   * Where each loop's publishes wait while the node is congested. Few get here, since a congested
   * shard does not read from publishers.
   */
  public PerLoop<WaitingLine> lines() {
    return lines;
  }

  /** Whether this node has heard of the cluster's streams since it started. */
  public boolean hasCaughtUp() {
    if (cluster.isSyncedWithController() || wasReady) {
      return true;
    }
    control.execute(() -> wasReady = wasReady || cluster.isReady()); // Only that loop can tell.
    return false;
  }
}
