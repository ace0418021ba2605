package dev.keelson.partition;

import static dev.keelson.loop.Nanos.millis;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.group.Groups;
import dev.keelson.logging.LogDiversion;
import dev.keelson.partition.PeerRig.Node;
import dev.keelson.partition.PeerRig.Tap;
import dev.keelson.partition.host.ReplicaPeek;
import dev.keelson.partition.replica.RaftCodec;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.partition.state.Payload;
import dev.keelson.peer.transport.Handshakes;
import dev.keelson.peer.transport.Service;
import dev.keelson.raft.Entry;
import dev.keelson.raft.Membership;
import dev.keelson.raft.Message;
import dev.keelson.raft.Raft;
import dev.keelson.sim.PortFuzzing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Whatever an unauthenticated caller sends to the peer port, the node goes on serving. A peer that
 * has been admitted is trusted, and may make a node stop, but never hang or allocate without bound.
 */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer here wraps a whole array.
@Tag("long")
public class PeerFuzzTest extends PortFuzzing {
  // An input's first byte says which node gets it (the low bit) and how (the rest).
  private static final int UNAUTHENTICATED = 0;
  private static final int ON_CONTROL = 1;
  private static final int ON_DATA = 2;
  private static final int HEARTBEAT_BYTES = 192;
  private static final int FRAME_HEADER_BYTES = 20;
  private static final int MUTANTS_EACH = 4;
  private static final long MAX_ALLOCATED_BYTES = 64 << 20;

  public PeerFuzzTest() {
    super(MUTANTS_EACH, MAX_ALLOCATED_BYTES);
  }

  @Override
  protected long bytesAllocatedFor(byte[] input) {
    long before = allocatedBytes();
    ScopedValue.where(LogDiversion.CURRENT, (_, _, _) -> {}).run(() -> play(input));
    return allocatedBytes() - before;
  }

  private static void play(byte[] input) {
    var rig = new PeerRig();
    Node node = rig.nodes.get(input[0] & 1);
    var frame = ByteBuffer.wrap(Arrays.copyOfRange(input, 1, input.length));
    int route = input[0] >> 1 & 3;
    if (route == UNAUTHENTICATED) {
      knock(rig, node, frame);
      return;
    }
    Tap tap = route == ON_CONTROL ? control(node) : data(node);
    if (route == ON_DATA && frame.remaining() >= Integer.BYTES) {
      seal(frame);
    }
    rig.startWork();
    try {
      tap.forge(frame);
      rig.runFor(millis(150));
    } catch (AssertionError | RuntimeException _) {
      // The node has stopped rather than act on a lie.
    }
  }

  /**
   * The cluster's id is what admits a peer, so an unauthenticated caller is one that does not know
   * the id.
   */
  private static void knock(PeerRig rig, Node node, ByteBuffer frame) {
    var ids = new ArrayList<Long>();
    node.core.peers().whenFounded(founding -> ids.add(founding.clusterId()));
    for (int at = 0; at + Long.BYTES <= frame.limit(); at++) {
      if (ids.contains(frame.getLong(at))) {
        frame.putLong(at, 0);
      }
    }
    rig.knock(node, List.of(frame, frame));
    rig.runFor(millis(30));

    var outcomes = new ArrayList<Outcome>();
    long partitionId = rig.partitionIds.getFirst();
    node.loop.execute(
        () -> node.core.partitions().publish(partitionId, 1, PeerRig.batch(), outcomes::add));
    rig.runFor(millis(30));
    assertThat(outcomes).containsExactly(new Outcome.Saved(0));
  }

  @Test
  void failureAfterDecodingStopsTheNode() {
    var rig = new PeerRig();
    Node node = rig.nodes.getFirst();
    var bug = new IllegalStateException("a broken invariant");
    node.core
        .peers()
        .rpc()
        .receive(
            Service.RETIRED,
            ByteBuffer::getInt,
            (_, _) -> {
              throw bug;
            });

    assertThatThrownBy(
            () -> deliver(rig, node, frame(false, Service.RETIRED, ByteBuffer.allocate(4))))
        .isSameAs(bug);
  }

  @ParameterizedTest
  @EnumSource(Entry.Kind.class)
  void entryThatCannotBeAppliedNeverReachesTheLog(Entry.Kind kind) {
    assertClosesOnlyTheLink(
        term ->
            new Message.AppendEntries(
                term,
                1,
                term,
                2,
                true,
                List.of(new Entry(2, term, kind, 0, 0, ByteBuffer.allocate(3)))));
  }

  @Test
  void snapshotThatCannotBeReadIsNotInstalled() {
    assertClosesOnlyTheLink(
        term ->
            new Message.InstallSnapshot(
                term, 5, term, 5, Membership.NONE, ByteBuffer.allocate(11)));
  }

  private static void assertClosesOnlyTheLink(LongFunction<Message> malformedInTerm) {
    var rig = new PeerRig();
    long partitionId = rig.partitionIds.getFirst();
    int side = requireNonNull(rig.nodes.getFirst().core.raftOf(partitionId)).isLeader() ? 1 : 0;
    Node follower = rig.nodes.get(side);
    Raft raft = requireNonNull(follower.core.raftOf(partitionId));
    Membership membership = raft.membership();
    List<Long> sizes = logSizes(follower);

    Tap link = data(follower);

    deliver(
        rig,
        follower,
        raftFrame(partitionId, (int) raft.leader(), raft, malformedInTerm.apply(raft.term())));

    assertThat(raft.membership()).isEqualTo(membership);
    assertThat(logSizes(follower)).isEqualTo(sizes);
    int framesBefore = link.frames.size();
    rig.runFor(millis(2_000));
    var outcomes = new ArrayList<Outcome>();
    follower.loop.execute(
        () -> follower.core.partitions().publish(partitionId, 1, PeerRig.batch(), outcomes::add));
    rig.runFor(millis(30));
    assertThat(outcomes).containsExactly(new Outcome.Saved(0));
    assertThat(link.frames).as("frames on the closed link").hasSize(framesBefore);
  }

  private static List<Long> logSizes(Node node) {
    return new ReplicaPeek(node.loop, node.core, node.store)
        .statuses().stream().map(ReplicaStatus::sizeBytes).toList();
  }

  private static void deliver(PeerRig rig, Node node, ByteBuffer frame) {
    seal(frame);
    data(node).forge(frame);
    rig.runFor(millis(1));
  }

  private static void seal(ByteBuffer frame) {
    var checksum = new CRC32C();
    checksum.update(frame.duplicate().position(Integer.BYTES));
    frame.putInt(0, (int) checksum.getValue());
  }

  private static ByteBuffer raftFrame(
      long partitionId, int sender, Raft receiver, Message message) {
    var out = ByteBuffer.allocate(16 + RaftCodec.encodedBytes(message));
    RaftCodec.encode(
        message, out.putLong(partitionId).putInt(sender).putInt((int) receiver.self()));
    return frame(false, Service.RAFT, out);
  }

  private static Tap control(Node node) {
    return node.taps.reversed().stream()
        .filter(tap -> tap.frames.size() > 1 && tap.frames.getLast().length == HEARTBEAT_BYTES)
        .min(Comparator.comparingInt(tap -> tap.frames.size()))
        .orElseThrow();
  }

  private static Tap data(Node node) {
    return node.taps.stream().max(Comparator.comparingInt(tap -> tap.frames.size())).orElseThrow();
  }

  /**
   * The frames that two honest nodes send each other next, and samples of the messages that they
   * never need to send.
   */
  @Override
  protected List<byte[]> seeds() {
    var seeds = new ArrayList<byte[]>();
    seeds.add(seed(0, UNAUTHENTICATED, PeerRig.bytesOf(Handshakes.whoIsThere())));
    for (int side = 0; side < 2; side++) {
      var rig = new PeerRig();
      Node node = rig.nodes.get(side);
      List<byte[]> frames = data(node).frames;
      seeds.add(seed(side, UNAUTHENTICATED, frames.getFirst()));
      seeds.add(seed(side, UNAUTHENTICATED, control(node).frames.getFirst()));
      seeds.add(seed(side, ON_CONTROL, control(node).frames.getLast()));
      for (ByteBuffer rare : rareFrames(rig, node, rig.nodes.get(1 - side))) {
        seeds.add(seed(side, ON_DATA, PeerRig.bytesOf(rare)));
      }
      rig.startWork();
      rig.runFor(millis(150));
      for (byte[] frame : frames) {
        seeds.add(seed(side, ON_DATA, frame));
      }
    }
    return seeds;
  }

  private static List<ByteBuffer> rareFrames(PeerRig rig, Node to, Node from) {
    long partitionId = rig.partitionIds.getFirst();
    Raft raft = requireNonNull(to.core.raftOf(partitionId));
    int sender = (int) requireNonNull(from.core.raftOf(partitionId)).self();
    long term = raft.term();
    var partitionState = new PartitionState();
    partitionState.appended(
        new Entry(1, term, Entry.Kind.DATA, 1, 1, Payload.of(1, PeerRig.batch())));
    partitionState.commit(1);
    var state = partitionState.encode(8, 0).putLong(0, 1).flip();
    var members = raft.membership().withLearner(9L << 32).at(2, 1);
    var change = members.encode(ByteBuffer.allocate(members.encodedBytes())).flip();
    var entry = new Entry(2, term, Entry.Kind.MEMBERSHIP, 0, 0, change);

    var frames = new ArrayList<ByteBuffer>();
    for (Message message :
        List.of(
            new Message.InstallSnapshot(term, 5, term, 5, members, state),
            new Message.AppendEntries(term, 1, term, 2, true, List.of(entry)),
            new Message.TimeoutNow(term, 1, term),
            new Message.AppendRejected(term, 1, 0, 0),
            new Message.RequestPreVote(term + 1, 1, term),
            new Message.RequestVote(term + 1, 1, term),
            new Message.StaleTerm(term + 1, false))) {
      frames.add(raftFrame(partitionId, sender, raft, message));
    }
    frames.add(
        frame(
            true,
            Service.REPAIR,
            ByteBuffer.allocate(20).putLong(partitionId).putLong(1).putInt(1 << 20)));
    frames.add(
        frame(true, Service.FIND_BY_TIME, ByteBuffer.allocate(16).putLong(partitionId).putLong(1)));
    frames.add(frame(true, Service.CATCH_UP_ACK, ByteBuffer.allocate(0)));
    frames.add(frame(false, Service.PRODUCER_ROOM, ByteBuffer.allocate(24).putInt(8, 1)));
    frames.add(
        frame(false, Service.FORGOTTEN_PRODUCERS, ByteBuffer.allocate(32).putLong(0, partitionId)));
    frames.add(frame(false, Service.CLEANUP, ByteBuffer.allocate(48).putLong(0, partitionId)));
    for (long group :
        requireNonNull(to.core.cluster().metadata().topic(Groups.TOPIC)).partitionIds()) {
      // A batch that claims to be longer than it is. Loading it once made a coordinator spin.
      var forward = ByteBuffer.allocate(88).putLong(0, group).put(8, (byte) 1).putInt(25, 1000);
      frames.add(frame(true, Service.FORWARD, forward.put(33, (byte) 2)));
    }
    return frames;
  }

  private static ByteBuffer frame(boolean isCall, Service service, ByteBuffer message) {
    return ByteBuffer.allocate(FRAME_HEADER_BYTES + 10 + message.capacity())
        .putLong(12, Integer.MAX_VALUE)
        .position(FRAME_HEADER_BYTES)
        .put((byte) (isCall ? 1 : 0))
        .put((byte) List.of(Service.values()).indexOf(service))
        .putInt(0)
        .putInt(message.capacity())
        .put(message.clear())
        .flip();
  }

  private static byte[] seed(int side, int route, byte[] frame) {
    return ByteBuffer.allocate(1 + frame.length).put((byte) (route << 1 | side)).put(frame).array();
  }
}
