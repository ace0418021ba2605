package dev.keelson.partition.host;

import dev.keelson.partition.replica.RaftCodec;
import dev.keelson.partition.replica.Replica;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.transport.Service;
import dev.keelson.raft.Entry;
import dev.keelson.raft.Message;
import dev.keelson.store.log.DiskLog;
import dev.keelson.store.segment.EntryBody;
import dev.keelson.store.wal.Wal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * A PROTOTYPE, which is NOT SAFE: checkpoints, elections and reads do not know of what it holds.
 * A follower checks an entry against one cache line, stores it and acknowledges it with no visit to
 * its partition. The partition gets its entries every few ticks.
 */
@SuppressWarnings("NullAway")
final class FlatFollowers implements Wal.Watcher {
  static final int TICKS = Integer.getInteger("x.flat", 0);
  private static final int MASK = (1 << 16) - 1;

  private static final class Row {
    long id, term, last, offset, commit;
    int node, from, to, head = -1, tail;
    Replica replica;
  }

  private final LoopLinks links;
  private final Long2ObjectHashMap<Row> rows = new Long2ObjectHashMap<>();
  private final List<List<Row>> due = new ArrayList<>();
  private final long[] positions = new long[MASK + 1];
  private final long[] indexes = new long[MASK + 1];
  private final int[] lengths = new int[MASK + 1];
  private final int[] next = new int[MASK + 1];
  private final Row[] owners = new Row[MASK + 1];
  private int end, acknowledged, ticks;
  private boolean tracked;
  private Wal.Appender wal;

  FlatFollowers(LoopLinks links) {
    this.links = links;
    for (int i = 0; i < TICKS; i++) due.add(new ArrayList<>());
  }

  boolean take(int node, RaftCodec.Envelope envelope) {
    Row row = rows.get(envelope.partitionId());
    if (row == null) return false;
    if (!(envelope.message() instanceof Message.AppendEntries append)
        || append.probe()
        || append.term() != row.term
        || append.prevIndex() != row.last
        || node != row.node) {
      apply(row);
      row.replica.xSilent = false;
      rows.remove(row.id);
      row.replica.onDurable();
      return false;
    }
    for (int i = 0; i < append.entries().size(); i++) {
      Entry entry = append.entries().get(i);
      int at = note(row, wal.append(row.id, row.commit, entry, row.offset), ++row.last);
      row.offset += entry.records();
      lengths[at] = EntryBody.length(entry);
      next[at] = -1;
      if (row.head < 0) {
        row.head = at;
        due.get((int) (row.id % TICKS)).add(row);
      } else {
        next[row.tail] = at;
      }
      row.tail = at;
    }
    row.commit = Math.min(append.commit(), row.last);
    return true;
  }

  private int note(Row row, long position, long index) {
    int at = end++ & MASK;
    positions[at] = position;
    indexes[at] = index;
    owners[at] = row;
    if (!tracked) {
      tracked = true;
      wal.track(this, position);
    }
    return at;
  }

  void enter(int node, RaftCodec.Envelope envelope, Replica replica) {
    if (envelope.message() instanceof Message.AppendEntries append
        && !append.entries().isEmpty()
        && append.entries().getLast().kind() == Entry.Kind.DATA
        && append.entries().getLast().index() == replica.log().lastIndex()
        && append.entries().getLast().term() == append.term()
        && !replica.isController()) {
      DiskLog log = (DiskLog) replica.log();
      wal = log.xWal();
      var row = new Row();
      row.id = replica.partitionId();
      row.term = append.term();
      row.last = log.lastIndex();
      row.offset = log.endOffset();
      row.commit = log.commitIndex();
      row.node = node;
      row.from = envelope.from();
      row.to = envelope.to();
      row.replica = replica;
      replica.xSilent = true;
      rows.put(row.id, row);
      note(row, log.state().tail().position(row.last), row.last);
    }
  }

  void tick() {
    List<Row> now = due.get(ticks++ % TICKS);
    now.forEach(this::apply);
    now.clear();
  }

  private void apply(Row row) {
    if (row.head < 0) return;
    DiskLog log = (DiskLog) row.replica.log();
    var entries = new ArrayList<Entry>();
    var view = wal.memory().view();
    for (int at = row.head; at >= 0; at = next[at]) entries.add(view.entry(positions[at], lengths[at]));
    log.xPositions = positions;
    log.xNext = next;
    log.xAt = row.head;
    row.head = -1;
    row.replica
        .raft()
        .receive(
            (long) row.node << 32 | Integer.toUnsignedLong(row.from),
            new Message.AppendEntries(row.term, log.lastIndex(), row.term, row.commit, false, entries));
  }

  @Override
  public long advance(long durablePosition) {
    for (; acknowledged != end && positions[acknowledged & MASK] < durablePosition; acknowledged++) {
      Row row = owners[acknowledged & MASK];
      long index = indexes[acknowledged & MASK];
      if (links.isUp(row.node)) {
        var response = new Message.AppendResponse(row.term, index, index);
        ByteBuffer out = links.rpc().compose(row.node, Service.RAFT, 16 + RaftCodec.encodedBytes(response));
        RaftCodec.encode(response, out.putLong(row.id).putInt(row.to).putInt(row.from));
      }
    }
    tracked = acknowledged != end;
    return tracked ? positions[acknowledged & MASK] : NOTHING;
  }

  @Override
  public void announce() {}
}
