package dev.keelson.peer;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The highest position up to which a node has said that its write-ahead log is durable, during one
 * run on one disk. Peers remember it and show it to that node in each handshake, so that the node
 * finds out if its disk has been rolled back.
 */
public final class DurableMark {
  public static final int BYTES = 32;

  private final int node;
  private final int incarnation;
  private final Boot boot;
  private long position;

  public DurableMark(int node, int incarnation, Boot boot, long position) {
    this.node = node;
    this.incarnation = incarnation;
    this.boot = boot;
    this.position = position;
  }

  public int node() {
    return node;
  }

  public int incarnation() {
    return incarnation;
  }

  public Boot boot() {
    return boot;
  }

  public long position() {
    return position;
  }

  public boolean isOfSameRun(DurableMark other) {
    return node == other.node && incarnation == other.incarnation && boot.equals(other.boot);
  }

  /** Returns whether the mark has moved. It never moves back. */
  public boolean advanceTo(long heardPosition) {
    if (heardPosition <= position) {
      return false;
    }
    position = heardPosition;
    return true;
  }

  public void encode(ByteBuffer out) {
    out.putInt(node)
        .putInt(incarnation)
        .putLong(boot.number())
        .putLong(boot.id())
        .putLong(position);
  }

  public static byte[] encodeAll(List<DurableMark> marks) {
    var out = ByteBuffer.allocate(BYTES * marks.size());
    marks.forEach(mark -> mark.encode(out));
    return out.array();
  }

  public static List<DurableMark> decodeAll(ByteBuffer in) {
    var marks = new ArrayList<DurableMark>();
    while (in.hasRemaining()) {
      marks.add(decode(in));
    }
    return marks;
  }

  public static DurableMark decode(ByteBuffer in) {
    return new DurableMark(
        in.getInt(), in.getInt(), new Boot(in.getLong(), in.getLong()), in.getLong());
  }
}
