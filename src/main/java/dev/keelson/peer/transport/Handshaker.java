package dev.keelson.peer.transport;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Address;
import dev.keelson.peer.Network;
import dev.keelson.peer.node.Links;
import dev.keelson.peer.transport.HandshakeMessage.Attach;
import dev.keelson.peer.transport.HandshakeMessage.Hello;
import dev.keelson.peer.transport.HandshakeMessage.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Links that are being opened. The caller and the called exchange a {@link Hello} on the control
 * connection, and each checks the other's marks; then they exchange an {@link Attach} on the data
 * connection. So no vote or acknowledgment comes from a disk that the other end knows to be old.
 *
 * <p>After a stall, the new data connection must first carry several large frames each way. So
 * while the fault lasts the link stays down, and does not come up only to stall again.
 */
public final class Handshaker {
  private static final long TIMEOUT_NANOS = Nanos.seconds(2);
  private static final long RIGHT_OF_WAY_NANOS = Nanos.millis(500);
  private static final int MAX_PENDING = 4096;
  private static final int UNKNOWN = -1;

  private final Loop loop;
  private final Network network;
  private final Links links;
  private final List<Handshake> pending = new ArrayList<>();

  private final class Handshake {
    long startedNanos = loop.nanos();
    final boolean outgoing;
    final FrameChannel control;
    int node;
    @Nullable Hello theirs;
    @Nullable FrameChannel data;
    boolean tried;

    Handshake(boolean outgoing, int node, FrameChannel control) {
      this.outgoing = outgoing;
      this.node = node;
      this.control = control;
      pending.add(this);
    }

    /** Each step that gets through earns the handshake its full time again. */
    void progressed() {
      startedNanos = loop.nanos();
      pending.remove(this);
      pending.add(this);
    }

    void sendAttach(FrameChannel on, long session, int trials) {
      tried |= trials > 0;
      progressed();
      on.send(new Attach(session, links.heartbeat(0, 0, true), trials).encode());
    }

    int trialsWanted() {
      return !tried && links.hasStalled(node) ? Attach.TRIALS_AFTER_A_STALL : 0;
    }

    void abandon() {
      pending.remove(this);

      control.close();
      if (data != null) {
        data.close();
      }
    }
  }

  public Handshaker(Loop loop, Network network, Links links) {
    this.loop = loop;
    this.network = network;
    this.links = links;
  }

  public boolean isOpening(int node) {
    return pending.stream().anyMatch(handshake -> handshake.node == node);
  }

  public void dial(int node, Address address) {
    var handshake = new Handshake(true, node, FrameChannel.dial(network, address));
    long session = loop.random().nextLong() | 1;
    handshake.control.readWith(
        frame -> (Hello) HandshakeMessage.decode(frame),
        hello -> onAnswer(handshake, address, hello),
        handshake::abandon);
    handshake.control.send(links.hello(session, node).encode());
  }

  private void onAnswer(Handshake handshake, Address address, Hello hello) {
    if (!links.admits(hello) || hello.node() != handshake.node) {
      handshake.abandon();
      return;
    }
    handshake.control.readNothing(() -> {}, handshake::abandon);
    FrameChannel data = FrameChannel.dial(network, address);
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

  public Network.Handler accept(Network.Connection connection) {
    if (pending.size() >= MAX_PENDING) {
      pending.getFirst().abandon();
    }
    var handshake = new Handshake(false, UNKNOWN, FrameChannel.accepted(connection));
    handshake.control.readWith(
        HandshakeMessage::decode,
        greeting -> {
          switch (greeting) {
            case Hello hello -> onHello(handshake, hello);
            case Attach attach -> onAttach(handshake, attach);
            case Question question -> {
              pending.remove(handshake);
              links.bootstrapRpc().answer(handshake.control, question);
            }
          }
        },
        handshake::abandon);
    return handshake.control;
  }

  /** Even a caller that is turned down gets an answer, to learn of the cluster or of its marks. */
  private void onHello(Handshake handshake, Hello hello) {
    links.bootstrap.calledBy(hello);
    boolean admitted = links.admits(hello);
    if (hello.session() == HandshakeMessage.NO_SESSION) {
      onVisit(handshake, hello);
      return;
    }
    admitted = admitted && links.duplicateIds().admits(hello);
    if (admitted && !yieldsTo(hello.node())) {
      handshake.abandon();
      return;
    }
    handshake.control.readNothing(() -> {}, handshake::abandon);
    handshake.control.send(links.hello(hello.session(), hello.node()).encode());
    if (admitted) {
      handshake.node = hello.node();
      handshake.theirs = hello;
    }
  }

  private void onVisit(Handshake handshake, Hello hello) {
    pending.remove(handshake);
    links.bootstrapRpc().admit(handshake.control);
    if (hello.to() != HandshakeMessage.ANY_MEMBER || links.bootstrap.isFounded()) {
      handshake.control.send(links.hello(HandshakeMessage.NO_SESSION, hello.node()).encode());
    }
  }

  /**
   * When two nodes call each other at once, the call of the lower one stands, unless it is stuck.
   */
  private boolean yieldsTo(int caller) {
    Handshake own = find(handshake -> handshake.outgoing && handshake.node == caller);
    if (own == null) {
      return true;
    }
    if (links.self() < caller && loop.nanos() - own.startedNanos < RIGHT_OF_WAY_NANOS) {
      return false;
    }
    own.abandon();
    return true;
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
    handshake.control.trust();
    data.trust();
    links.establish(hello, handshake.control, data, attach.heartbeat());
  }

  public void expire() {
    while (!pending.isEmpty() && loop.nanos() - pending.getFirst().startedNanos > TIMEOUT_NANOS) {
      pending.getFirst().abandon();
    }
  }

  public void abandonAll() {
    List.copyOf(pending).forEach(Handshake::abandon);
  }

  private @Nullable Handshake find(Predicate<Handshake> which) {
    return pending.stream().filter(which).findFirst().orElse(null);
  }
}
