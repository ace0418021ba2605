package dev.keelson.peer.transport;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Address;
import dev.keelson.peer.Network;
import dev.keelson.peer.transport.HandshakeMessage.Attach;
import dev.keelson.peer.transport.HandshakeMessage.Hello;
import dev.keelson.peer.transport.HandshakeMessage.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Opens links. The two nodes exchange a {@link Hello} on the control connection, in which each
 * shows what it remembers of the other's disk. Then they exchange an {@link Attach} on the data
 * connection. So no vote or acknowledgment is sent from a disk that the other end knows to have
 * been rolled back.
 *
 * <p>If the last link to a node stalled, or was never heard from, the new data connection must
 * first carry several large frames each way. While the fault lasts the link then stays down, rather
 * than come up and stall again.
 */
final class Handshaker {
  /** Takes over the two connections of a handshake that has succeeded. */
  interface Listener {
    /** {@code roundTripNanos} errs on the long side: a handshake takes at least two. */
    void established(
        Hello hello, FrameChannel control, FrameChannel data, Heartbeat first, long roundTripNanos);
  }

  /** For a node that has never been heard. Its call may have been lost in a cut that has ended. */
  private static final long FIRST_TIMEOUT_NANOS = Nanos.seconds(2);

  /** For one step, which can take two round trips. */
  private static final long TIMEOUT_NANOS = Nanos.seconds(4);

  /** A node that has been linked before is not slow from starting, and a partition may need it. */
  private static final long RELINK_TIMEOUT_NANOS = Nanos.seconds(1);

  /** One step of a handshake may take this many times as long as the whole of the last. */
  private static final int SLOWER_BY = 4;

  private static final int MAX_PENDING = 4096;
  private static final int UNKNOWN = -1;

  private final Loop loop;
  private final Network network;
  private final MalformedWarnings warnings;
  private final int self;
  private final HandshakePolicy policy;
  private final BootstrapRpc bootstrapRpc;
  private final Supplier<Heartbeat> firstHeartbeat;
  private final Listener listener;

  /** The nodes whose last link ended in a stall. */
  private final Set<Integer> stalled = new HashSet<>();

  /**
   * For the nodes that have been heard before. One whose last handshake was slow may be swamped,
   * and would never be linked again if it were given up on before it could answer.
   */
  private final Map<Integer, Long> timeoutNanos = new HashMap<>();

  /**
   * In order of their last progress, so that the first is the one to drop when there are too many.
   */
  private final List<Handshake> pending = new ArrayList<>();

  private final class Handshake {
    final long begunNanos = loop.nanos();
    long startedNanos = loop.nanos();
    final boolean outgoing;
    final FrameChannel control;
    int node;
    @Nullable Address dialled;
    @Nullable Hello theirs;
    @Nullable FrameChannel data;
    boolean sentTrials;

    Handshake(boolean outgoing, int node, FrameChannel control) {
      this.outgoing = outgoing;
      this.node = node;
      this.control = control;
      pending.add(this);
    }

    /** Restarts the timeout, after each step that succeeds. */
    void progressed() {
      startedNanos = loop.nanos();
      pending.remove(this);
      pending.add(this);
    }

    void sendAttach(FrameChannel on, long session, int trials) {
      sentTrials |= trials > 0;
      progressed();
      on.send(new Attach(session, firstHeartbeat.get(), trials).encode());
    }

    boolean hasTimedOut() {
      return loop.nanos() - startedNanos > timeoutNanos.getOrDefault(node, FIRST_TIMEOUT_NANOS);
    }

    int trialsWanted() {
      return !sentTrials && stalled.contains(node) ? Attach.TRIALS_AFTER_A_STALL : 0;
    }

    void abandon() {
      pending.remove(this);

      control.close();
      if (data != null) {
        data.close();
      }
    }
  }

  Handshaker(
      Loop loop,
      Network network,
      int self,
      HandshakePolicy policy,
      BootstrapRpc bootstrapRpc,
      Supplier<Heartbeat> firstHeartbeat,
      Listener listener) {
    this.loop = loop;
    this.network = network;
    this.warnings = new MalformedWarnings(loop);
    this.self = self;
    this.policy = policy;
    this.bootstrapRpc = bootstrapRpc;
    this.firstHeartbeat = firstHeartbeat;
    this.listener = listener;
  }

  void listen() {
    network.listen(this::accept);
  }

  /** The next link to the node must show that it carries large frames before it counts as up. */
  void requireLargeFrameTrials(int node) {
    stalled.add(node);
  }

  /**
   * A node that has moved may never answer at its old address, and must not be waited for there.
   */
  void abandonUnlessAt(int node, Address address) {
    for (Handshake handshake : List.copyOf(pending)) {
      if (handshake.node == node
          && handshake.dialled != null
          && !handshake.dialled.equals(address)) {
        handshake.abandon();
      }
    }
  }

  boolean isOpening(int node) {
    return pending.stream().anyMatch(handshake -> handshake.node == node);
  }

  /** Whether any node is calling, or has answered. */
  boolean isInTouch() {
    return pending.stream()
        .anyMatch(handshake -> handshake.theirs != null || handshake.data != null);
  }

  void dial(int node, Address address) {
    var handshake = new Handshake(true, node, FrameChannel.dial(network, address, warnings));
    handshake.dialled = address;
    long session = loop.random().nextLong() | 1;
    handshake.control.readWith(
        frame -> (Hello) HandshakeMessage.decode(frame),
        hello -> onAnswer(handshake, address, hello),
        handshake::abandon);
    handshake.control.send(policy.hello(session, node).encode());
  }

  private void onAnswer(Handshake handshake, Address address, Hello hello) {
    if (!policy.admits(hello) || hello.node() != handshake.node) {
      network.passOver(address);
      handshake.abandon();
      return;
    }
    handshake.control.readNothing(() -> {}, handshake::abandon);
    FrameChannel data = FrameChannel.dial(network, address, warnings);
    handshake.data = data;
    data.readWith(
        frame -> (Attach) HandshakeMessage.decode(frame),
        attach -> {
          if (attach.trials() == 0) {
            complete(handshake, hello, data, attach);
          } else {
            handshake.sendAttach(data, hello.session(), attach.trials() - 1);
          }
        },
        handshake::abandon);
    handshake.sendAttach(data, hello.session(), handshake.trialsWanted());
  }

  private Network.Handler accept(Network.Connection connection) {
    if (pending.size() >= MAX_PENDING) {
      pending.getFirst().abandon();
    }
    var handshake = new Handshake(false, UNKNOWN, FrameChannel.accepted(connection, warnings));
    handshake.control.readWith(
        HandshakeMessage::decode,
        message -> {
          switch (message) {
            case Hello hello -> onHello(handshake, hello);
            case Attach attach -> onAttach(handshake, attach);
            case Request request -> {
              pending.remove(handshake);
              bootstrapRpc.answer(handshake.control, request);
            }
          }
        },
        handshake::abandon);
    return handshake.control;
  }

  /**
   * A caller that is refused still gets an answer, from which it may learn which cluster it belongs
   * to, or that its disk was rolled back.
   */
  private void onHello(Handshake handshake, Hello hello) {
    policy.onCalled(hello);
    boolean admitted = policy.admits(hello);
    if (hello.session() == HandshakeMessage.NO_SESSION) {
      onHelloWithoutSession(handshake, hello);
      return;
    }
    admitted = admitted && policy.ownsItsId(hello);
    // When calls cross, only the higher id gives up its own. The lower answers all the same, since
    // its own call may have gone to a machine that was off.
    if (admitted && hello.node() < self) {
      abandonDials(node -> node == hello.node());
    }
    handshake.control.readNothing(() -> {}, handshake::abandon);
    handshake.control.send(policy.hello(hello.session(), hello.node()).encode());
    if (admitted) {
      handshake.node = hello.node();
      handshake.theirs = hello;
      timeoutNanos.putIfAbsent(hello.node(), TIMEOUT_NANOS);
      handshake.progressed();
    }
  }

  /** The caller wants no link, only to know which node and cluster are here. */
  private void onHelloWithoutSession(Handshake handshake, Hello hello) {
    pending.remove(handshake);
    bootstrapRpc.hold(handshake.control);
    boolean wantsMember =
        hello.to() == HandshakeMessage.ANY_MEMBER || hello.to() <= HandshakeMessage.FOUNDER;
    if (!wantsMember || policy.isBootstrapped()) {
      handshake.control.send(policy.hello(HandshakeMessage.NO_SESSION, hello.node()).encode());
    }
  }

  void abandonDials(IntPredicate toNodes) {
    pending.stream()
        .filter(handshake -> handshake.outgoing && toNodes.test(handshake.node))
        .toList()
        .forEach(Handshake::abandon);
  }

  private void onAttach(Handshake second, Attach attach) {
    Handshake first =
        find(other -> other.theirs != null && other.theirs.session() == attach.session());
    if (first == null || first.theirs == null) {
      second.abandon();
      return;
    }
    pending.remove(second);
    first.data = second.control;
    int trials = Math.max(attach.trials(), first.trialsWanted());
    first.sendAttach(second.control, attach.session(), trials);
    if (trials == 0) {
      complete(first, first.theirs, second.control, attach);
    }
  }

  private void complete(Handshake handshake, Hello hello, FrameChannel data, Attach attach) {
    pending.remove(handshake);
    abandonDials(node -> node == hello.node());
    handshake.control.trust();
    data.trust();
    stalled.remove(hello.node());
    long tookNanos = loop.nanos() - handshake.begunNanos;
    timeoutNanos.put(
        hello.node(), Math.clamp(SLOWER_BY * tookNanos, RELINK_TIMEOUT_NANOS, TIMEOUT_NANOS));
    listener.established(
        hello, handshake.control, data, attach.heartbeat(), Math.min(tookNanos, TIMEOUT_NANOS) / 2);
  }

  void expire() {
    if (!pending.isEmpty()) {
      pending.stream().filter(Handshake::hasTimedOut).toList().forEach(Handshake::abandon);
    }
  }

  void abandonAll() {
    List.copyOf(pending).forEach(Handshake::abandon);
  }

  private @Nullable Handshake find(Predicate<Handshake> which) {
    return pending.stream().filter(which).findFirst().orElse(null);
  }
}
