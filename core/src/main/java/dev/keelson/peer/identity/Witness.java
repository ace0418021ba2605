package dev.keelson.peer.identity;

import dev.keelson.peer.DurableMark;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.peer.transport.PeerTable;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells each peer what may spare it a wait after a reboot: its {@linkplain StopMarks stop mark},
 * and the {@link Absences} that this node knows of.
 */
public final class Witness {

  private record Statement(@Nullable DurableMark stopMark, Absences.Said absences) {
    static final Statement NONE = new Statement(null, Absences.Said.NOTHING);

    ByteBuffer encode() {
      var mark = ByteBuffer.allocate(DurableMark.BYTES);
      if (stopMark != null) {
        stopMark.encode(mark);
      }
      var out = new Encoder().bytes(mark.flip());
      return out.list(absences.words(), word -> word.write(out))
          .bits(absences.remembersAbove())
          .end()
          .written();
    }

    static Statement decode(ByteBuffer bytes) {
      var in = new Decoder(bytes);
      ByteBuffer mark = in.bytes();
      return in.end(
          new Statement(
              mark.hasRemaining() ? DurableMark.decode(mark) : null,
              new Absences.Said(in.list(() -> Absences.Word.read(in)), in.bits())));
    }
  }

  private final PeerTable table;
  private final PeerRpc rpc;
  private final StopMarks stopMarks;
  private final Absences absences;
  private final Map<Integer, Statement> told = new HashMap<>();

  public Witness(PeerTable table, PeerRpc rpc, NodeIdentity identity) {
    this.table = table;
    this.rpc = rpc;
    stopMarks = identity.stopMarks();
    absences = identity.absences();
    rpc.receive(Service.WITNESS, Statement::decode, this::receive);
  }

  private void receive(int peer, Statement statement) {
    if (statement.stopMark != null) {
      stopMarks.onTold(peer, statement.stopMark);
    }
    absences.onSaid(peer, statement.absences);
  }

  public void onLinkChanged(int peer) {
    told.remove(peer);
    absences.onSaid(peer, Absences.Said.NOTHING);
  }

  public void tick() {
    for (int peer : table.up()) {
      var statement = new Statement(stopMarks.toTell(peer), absences.toSay());
      if (!statement.equals(told.getOrDefault(peer, Statement.NONE))) {
        told.put(peer, statement);
        rpc.send(peer, Service.WITNESS, statement.encode());
      }
    }
  }
}
