package dev.keelson.peer.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.peer.Address;
import dev.keelson.peer.Boot;
import dev.keelson.peer.DurableMark;
import dev.keelson.peer.Founder;
import dev.keelson.peer.Founding;
import dev.keelson.peer.Network;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The first frame on a connection. It starts with the version of the protocol between nodes. */
public sealed interface HandshakeMessage {
  int MAGIC = 0x4b4c534e;
  short VERSION = 5;

  int MAX_FOUNDING_BYTES = 6 << 10;

  /** The session of a caller that wants only to know who is there. */
  long NO_SESSION = 0;

  /** The {@code to} of a caller that wants whichever seed is here, even one with no cluster yet. */
  int ANY_SEED = -1;

  /** As {@link #ANY_SEED}, but the seed is to answer only once it belongs to a cluster. */
  int ANY_MEMBER = -2;

  /**
   * The first frame in each direction on a link's control connection. It is padded, unless it has
   * no session, so that no link comes up over a path that loses large packets.
   *
   * @param to the node that the sender expects to find
   * @param seedsHash so that seeds found a cluster only if they agree on who the seeds are
   * @param lastRecoveryVersion the metadata version of the latest recovery that the sender knows of
   * @param marks what the sender remembers of the receiver's disk
   */
  record Hello(
      long session,
      int node,
      int to,
      int incarnation,
      Boot boot,
      Address address,
      int seedsHash,
      @Nullable Founding founding,
      long lastRecoveryVersion,
      List<DurableMark> marks)
      implements HandshakeMessage {}

  /**
   * The first frame in each direction on a link's data connection.
   *
   * @param trials how many more large frames must be exchanged before the link is up. Unless that
   *     is 0, this frame is padded to be large.
   */
  record Attach(long session, Heartbeat heartbeat, int trials) implements HandshakeMessage {
    static final int TRIALS_AFTER_A_STALL = 4;

    private static final int MORE_BYTES_PER_TRIAL = 1_000;
  }

  /**
   * A {@link BootstrapRpc} request. The next frame is the answer, in a format of the caller's own.
   */
  record Request(long clusterId, int node, ByteBuffer body) implements HandshakeMessage {}

  default ByteBuffer encode() {
    var out = ByteBuffer.allocate(16 << 10).putInt(MAGIC).putShort(VERSION);
    switch (this) {
      case Hello hello -> {
        out.put((byte) 0).putLong(hello.session).putInt(hello.node).putInt(hello.to);
        out.putInt(hello.incarnation).putLong(hello.boot.number()).putLong(hello.boot.id());
        put(out, hello.address).putInt(hello.seedsHash);
        put(out, hello.founding).putLong(hello.lastRecoveryVersion).put((byte) hello.marks.size());
        hello.marks.forEach(mark -> mark.encode(out));
        padTo(hello.session == NO_SESSION ? 0 : Network.LARGE_FRAME_BYTES, out);
      }
      case Attach(long session, Heartbeat heartbeat, int trials) -> {
        heartbeat.encode(out.put((byte) 1).putLong(session)).put((byte) trials);
        padTo(
            trials == 0 ? 0 : Network.LARGE_FRAME_BYTES + trials * Attach.MORE_BYTES_PER_TRIAL,
            out);
      }
      case Request(long clusterId, int node, ByteBuffer body) ->
          out.put((byte) 2).putLong(clusterId).putInt(node).put(body.duplicate());
    }
    return out.flip();
  }

  private static void padTo(int bytes, ByteBuffer out) {
    out.position(Math.max(bytes, out.position()));
  }

  static HandshakeMessage decode(ByteBuffer in) {
    if (in.getInt() != MAGIC || in.getShort() != VERSION) {
      throw new IllegalArgumentException("not a Keelson node of protocol version " + VERSION);
    }
    return switch (in.get()) {
      case 0 -> hello(in);
      case 1 ->
          new Attach(
              in.getLong(),
              Heartbeat.decode(in),
              Math.clamp(in.get(), 0, Attach.TRIALS_AFTER_A_STALL));
      case 2 -> new Request(in.getLong(), in.getInt(), in.slice());
      default -> throw new IllegalArgumentException("an unknown kind of handshake message");
    };
  }

  private static Hello hello(ByteBuffer in) {
    return new Hello(
        in.getLong(),
        in.getInt(),
        in.getInt(),
        in.getInt(),
        new Boot(in.getLong(), in.getLong()),
        address(in),
        in.getInt(),
        founding(in),
        in.getLong(),
        marks(in));
  }

  static ByteBuffer put(ByteBuffer out, @Nullable Founding founding) {
    if (founding == null) {
      return out.put((byte) 0);
    }
    out.put((byte) founding.founders().size()).putLong(founding.clusterId());
    for (Founder founder : founding.founders()) {
      put(out.putInt(founder.node()).putInt(founder.incarnation()), founder.address());
    }
    return out;
  }

  static @Nullable Founding founding(ByteBuffer in) {
    int count = in.get();
    if (count <= 0) {
      return null;
    }
    long clusterId = in.getLong();
    var founders = new ArrayList<Founder>();
    while (founders.size() < count) {
      founders.add(new Founder(in.getInt(), in.getInt(), address(in)));
    }
    var founding = new Founding(clusterId, List.copyOf(founders));
    // A node that joins stores this and sends it on, so it must fit in that node's hellos too.
    put(ByteBuffer.allocate(MAX_FOUNDING_BYTES), founding);
    return founding;
  }

  private static List<DurableMark> marks(ByteBuffer in) {
    var marks = new ArrayList<DurableMark>();
    for (int count = in.get(); count > 0; count--) {
      marks.add(DurableMark.decode(in));
    }
    return marks;
  }

  private static ByteBuffer put(ByteBuffer out, Address address) {
    byte[] host = address.host().getBytes(UTF_8);
    return out.put((byte) host.length).put(host).putChar((char) address.port());
  }

  private static Address address(ByteBuffer in) {
    byte[] host = new byte[Byte.toUnsignedInt(in.get())];
    in.get(host);
    var name = new String(host, UTF_8);
    if (!Arrays.equals(name.getBytes(UTF_8), host)) {
      throw new IllegalArgumentException("a host's name is not UTF-8");
    }
    return new Address(name, in.getChar());
  }
}
