package dev.keelson.partition;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.ClusterSettings;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.core.Core;
import dev.keelson.group.GroupReply;
import dev.keelson.group.Groups;
import dev.keelson.group.SimGroups;
import dev.keelson.group.state.Caller;
import dev.keelson.loop.Loop;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.peer.Address;
import dev.keelson.peer.Network;
import dev.keelson.schema.Release;
import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import dev.keelson.sim.network.SimNetwork;
import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.engine.DiskStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/**
 * Two production nodes whose connections can be listened to and written into. The simulator's
 * invariants are left out, since a peer that lies is bound to break them. Every rig is the same.
 */
final class PeerRig {
  private static final List<Address> ADDRESSES = List.of(address(1), address(2));

  final List<Node> nodes = new ArrayList<>();
  final List<Long> partitionIds;

  private final Scheduler scheduler = new Scheduler(1);
  private final SimNetwork network = new SimNetwork(scheduler);

  /** One end of a connection, and the frames that it has received. */
  static final class Tap implements Network.Handler {
    final List<byte[]> frames = new ArrayList<>();
    private final Network.Handler handler;
    private final SimLoop process;
    private Loop reader;

    private Tap(SimLoop process, Network.Handler handler) {
      this.process = process;
      this.handler = handler;
      reader = process;
    }

    /** Gives a frame to the loop that reads this connection, as if the other end had sent it. */
    void forge(ByteBuffer frame) {
      process.deliver(reader, () -> handler.received(frame));
    }

    @Override
    public void received(ByteBuffer frame) {
      reader = process.loops().current();
      frames.add(bytesOf(frame));
      handler.received(frame);
    }

    @Override
    public void closed() {
      handler.closed();
    }
  }

  final class Node implements Network {
    final SimLoop loop = new SimLoop(scheduler);
    final List<Tap> taps = new ArrayList<>();
    final Core core;
    final DiskStore store;

    private final Network wires;
    private final Groups groups;

    private Node(int id) throws IOException {
      Address at = address(id);
      wires = network.host(at).start(loop);
      var disk = new SimDisk(new SimLoop(scheduler));
      store = DiskStore.open(loop, disk, disk.queues(), SimDisk.settings(id, 256 << 10), _ -> {});
      var cluster =
          new ClusterSettings(
              "", at, at, at, 1_000, 0, seconds(600), true, true, Release.ofThisBuild("test"));
      core =
          new Core(
              loop,
              this,
              store,
              new Core.Settings(
                  id,
                  ADDRESSES,
                  cluster,
                  MemoryAccount.unlimited(),
                  1 << 20,
                  () -> 100,
                  0,
                  null,
                  _ -> {}));
      groups =
          new Groups(
              loop,
              core::rpcOf,
              core.partitions(),
              core.cluster(),
              MemoryAccount.unlimited(),
              64 << 20,
              SimGroups.settings(loop));
    }

    @Override
    public void listen(Function<Connection, Handler> acceptor) {
      wires.listen(connection -> tap(acceptor.apply(connection)));
    }

    @Override
    public Connection dial(Address address, Handler handler) {
      return wires.dial(address, tap(handler));
    }

    private Tap tap(Handler handler) {
      taps.add(new Tap(loop, handler));
      return taps.getLast();
    }

    /** Asks for one of everything, so that calls of each kind are out, and replies are due. */
    private void work() {
      for (long partitionId : partitionIds) {
        core.partitions().publish(partitionId, core.peers().self(), batch(), _ -> {});
        core.partitions().read(partitionId, 0, 1000, millis(50), _ -> {});
      }
      core.cluster()
          .submit(
              Actor.KEELSON, new Command.PutValue("key", ByteBuffer.allocate(2), false), _ -> {});
      core.cluster()
          .submit(
              Actor.KEELSON, new Command.CreateTopics(List.of(NewTopic.named("more"))), _ -> {});
      call(new JoinGroupRequestData().setProtocolType("consumer").setSessionTimeoutMs(10_000));
      call(new HeartbeatRequestData());
      call(new OffsetCommitRequestData());
      call(new OffsetFetchRequestData());
    }

    private void call(ApiMessage request) {
      groups.call("g", new Caller("c", "h"), request, (short) 4, new Unheard());
    }
  }

  private record Unheard() implements GroupReply<ApiMessage> {
    @Override
    public void answer(ApiMessage response) {}

    @Override
    public void refuse(Errors error) {}
  }

  PeerRig() {
    try {
      nodes.add(new Node(1));
      nodes.add(new Node(2));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Node first = nodes.getFirst();
    first.core.peers().found(0, _ -> {});
    var cluster = first.core.cluster();
    await(() -> cluster.isReady() && cluster.metadata().nodes().size() == 2);
    var topic = new NewTopic("scans", 2, 2, TopicSettings.DEFAULT);
    first.loop.execute(
        () -> cluster.submit(Actor.KEELSON, new Command.CreateTopics(List.of(topic)), _ -> {}));
    first.loop.execute(() -> first.groups.prepare(() -> {}));
    runFor(millis(150));
    partitionIds = requireNonNull(cluster.metadata().topic("scans")).partitionIds();
  }

  void startWork() {
    nodes.forEach(node -> node.loop.deliver(node.loop, node::work));
  }

  /** Opens a connection from a machine that is no part of the cluster. */
  void knock(Node node, List<ByteBuffer> frames) {
    var deaf =
        new Network.Handler() {
          @Override
          public void received(ByteBuffer frame) {}

          @Override
          public void closed() {}
        };
    Network outsider = network.host(address(9)).start(new SimLoop(scheduler));
    frames.forEach(outsider.dial(address(node.core.peers().self()), deaf)::send);
  }

  void runFor(long nanos) {
    scheduler.runFor(nanos);
  }

  private void await(BooleanSupplier done) {
    if (!scheduler.runUntil(done, seconds(60))) {
      throw new AssertionError("the rig did not form");
    }
  }

  static ByteBuffer batch() {
    return Headers.batch(1, 0, 0, 1);
  }

  static byte[] bytesOf(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(buffer.position(), bytes);
    return bytes;
  }

  private static Address address(int node) {
    return new Address("n" + node, 9093);
  }
}
