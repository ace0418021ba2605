package dev.keelson.cluster;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.DiskReport.Fitness;
import dev.keelson.peer.Peers;
import dev.keelson.peer.Peers.Founder;
import dev.keelson.peer.Peers.Founding;
import dev.keelson.peer.Peers.Service;
import dev.keelson.store.Store;
import dev.keelson.stream.Assignment.Seat;
import dev.keelson.stream.Hosting;
import dev.keelson.stream.Streams;
import dev.keelson.stream.Tenure;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part in the cluster. It connects this package's pieces to the layers below. */
public final class ClusterMember implements Cluster {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterMember.class);
  private static final long RELINK_GAP_NANOS = Nanos.millis(20);

  /** Ample for a controller that started at the same time to be elected. */
  private static final long CONTROLLER_PATIENCE_NANOS = Nanos.seconds(5);

  private final Loop loop;
  private final Peers peers;
  private final Hosting hosting;
  private final ClusterSettings settings;
  private final LocalCopy copy = new LocalCopy();
  private final Gossip gossip;
  private final Paced relink;
  private final Holdings holdings;
  private final ControllerClient client;
  private final Registration registration;
  private final Recoveries recoveries;
  private @Nullable Controller controller;
  private List<Integer> down = List.of();
  private boolean caughtUp;
  private boolean isCutOff;
  private boolean awaitingController = true;

  /** Starts as soon as {@code peers} has found its cluster. */
  public ClusterMember(
      Loop loop,
      Peers peers,
      Streams streams,
      Hosting hosting,
      Store store,
      ClusterSettings settings) {
    this.loop = loop;
    this.peers = peers;
    this.hosting = hosting;
    this.settings = settings;
    relink = new Paced(loop, RELINK_GAP_NANOS, this::chooseNeighbours);
    copy.onChange(touched -> touched.nodes().forEach(this::locate));
    gossip = new Gossip(loop, peers, copy);
    client = new ControllerClient(loop, peers, copy, gossip.leaders);
    holdings = new Holdings(peers.self(), loop, store, hosting, copy, client, relink::ask);
    registration = new Registration(loop, peers, settings, copy, gossip.leaders);
    var introductions = new Introductions(loop, copy, client);
    peers
        .visits()
        .respond(Introductions::decode, (_, node, reply) -> introductions.visited(node, reply));
    hosting.consult(new StreamDirectory(loop, this, gossip, client, registration));
    // After the holdings, which stop the replicas that a recovery has replaced.
    copy.onChange(
        _ -> peers.recoveryFence().onMetadata(copy.version(), metadata().lastRecoveryVersion()));
    var controllerRecovery = new ControllerRecovery(loop, copy, hosting.salvage());
    recoveries = new RecoveryCoordinator(peers, this, hosting.salvage(), controllerRecovery);
    streams.onTenure(this::tenureBegan);
    peers
        .post()
        .respond(
            Service.CONTROLLER, Request::decode, (_, request, reply) -> called(request, reply));
    peers.whenFounded(this::start);
  }

  @Override
  public int self() {
    return peers.self();
  }

  @Override
  public Metadata metadata() {
    return copy.metadata();
  }

  @Override
  public boolean isReady() {
    caughtUp = caughtUp || gossip.hasCaughtUp();
    return registration.isCurrent()
        && (caughtUp || metadata().nodes().size() == 1)
        && (isChecked() || !awaitingController);
  }

  @Override
  public boolean isChecked() {
    return registration.wasAnswered();
  }

  @Override
  public @Nullable Leader leaderOf(long stream) {
    Placement placement = metadata().placement(stream);
    if (placement == null) {
      return null;
    }
    Leader leader = gossip.leaders.announced(stream);
    return leader != null ? leader : new Leader(placement.preferredLeader(), 0);
  }

  @Override
  public boolean isUp(int node) {
    return gossip.health.isUp(node);
  }

  /** What the node last said of its disk. */
  Fitness fitnessOf(int node) {
    return gossip.health.fitnessOf(node);
  }

  @Override
  public List<Integer> neighbours() {
    return gossip.audience.members();
  }

  @Override
  public void onChange(Runnable listener) {
    copy.onChange(_ -> listener.run());
  }

  @Override
  public void onLeaderChange(LongConsumer listener) {
    gossip.leaders.onChange(listener);
  }

  @Override
  public void submit(Command command, Consumer<Result> done) {
    if (command.items() > Command.MAX_ITEMS) {
      var refusal = new Result.Decided(Collections.nCopies(command.items(), Verdict.TOO_LARGE));
      loop.schedule(0, () -> done.accept(refusal));
    } else {
      loop.runOrFail(() -> Instalments.submit(command, client::submit, done));
    }
  }

  @Override
  public Recoveries recoveries() {
    return recoveries;
  }

  private void start(Founding founding) {
    holdings.recover(firstMetadata(founding));
    warnIfOverloaded();
    loop.schedule(CONTROLLER_PATIENCE_NANOS, () -> awaitingController = false);
    loop.every(Health.CHECK_NANOS, this::check);
    check();
  }

  /** Keelson's own streams may take a full node a little over its limit, which does no harm. */
  private void warnIfOverloaded() {
    int held = metadata().streamsOn(self());
    if (held - held / 100 > settings.maxReplicas()) {
      LOG.warn(
          "This node holds {} replicas, but has memory for {}. It may run out: raise --memory.",
          held,
          settings.maxReplicas());
    }
  }

  /** Version 0, which every node can work out for itself: the controller, on the first seeds. */
  private static Metadata firstMetadata(Founding founding) {
    int seeds = founding.founders().size();
    List<Founder> founders = founding.founders().subList(0, seeds >= 5 ? 5 : Math.min(seeds, 3));
    List<Seat> seats = founders.stream().map(founder -> new Seat(founder.node(), 0)).toList();
    List<Long> members =
        founders.stream().map(f -> new Seat(f.node(), 0).member(f.incarnation())).toList();
    var metadata = new Metadata(founding.clusterId(), 0, 0);
    var placement = new Placement(CONTROLLER_STREAM, 0, seats, List.of(), members);
    metadata.apply(0, List.of(new Change.Placed(placement)));
    return metadata;
  }

  private void check() {
    gossip.health.check(hosting.disk().fitness());
    registration.check();
    List<Integer> downNow = gossip.health.downFor(0);
    if (!downNow.equals(down) || isCutOff || isCutOffFrom(gossip.audience.chosen())) {
      down = downNow;
      relink.ask();
    }
    if (controller != null && !controller.isOver()) {
      controller.check();
    }
  }

  private void locate(Node node) {
    if (node.id() != self()) {
      peers.locate(node.id(), node.peer());
    }
    relink.ask();
  }

  /** Links to co-replicas exist anyway, and shorten the way for news. */
  private void chooseNeighbours() {
    Set<Integer> neighbours = holdings.coReplicas();
    neighbours.addAll(Rings.neighbours(self(), metadata().nodes(), this::isUp));
    isCutOff = isCutOffFrom(neighbours);
    if (isCutOff) {
      neighbours.addAll(peers.up()); // Any of these may be the only way to the rest of the cluster.
    }
    gossip.audience.choose(neighbours);
  }

  private boolean isCutOffFrom(Set<Integer> nodes) {
    return 2 * nodes.stream().filter(peers::isUp).count() <= nodes.size();
  }

  private void tenureBegan(Tenure tenure) {
    gossip.leaders.learn(self(), tenure.stream(), self(), tenure.epoch());
    if (tenure.stream() == CONTROLLER_STREAM) {
      var takeovers = new Takeovers(peers.duplicateIds(), gossip.health);
      controller =
          new Controller(
              loop, tenure, copy, gossip.health, takeovers, settings.rebuildAfterNanos());
    }
  }

  private void called(Request request, Consumer<ByteBuffer> reply) {
    if (controller != null && !controller.isOver()) {
      controller.handle(request, answer -> reply.accept(answer.encode()));
      return;
    }
    Leader leader = gossip.leaders.announced(CONTROLLER_STREAM);
    Node node = leader == null || leader.node() == self() ? null : metadata().node(leader.node());
    Reply answer = node == null ? new Reply.NotNow() : new Reply.Elsewhere(node.id(), node.peer());
    reply.accept(answer.encode());
  }
}
