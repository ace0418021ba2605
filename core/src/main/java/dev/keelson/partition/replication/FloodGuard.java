package dev.keelson.partition.replication;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.replica.QuorumHealth;
import dev.keelson.partition.replica.RaftCodec.Envelope;
import dev.keelson.partition.replica.Replica;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.raft.Entry;
import dev.keelson.raft.Message.AppendEntries;
import dev.keelson.store.Store;
import java.util.List;
import org.agrona.collections.LongHashSet;

/**
 * Keeps a leader of an earlier release from filling one shard's full disk. Such a leader sends a
 * follower all that it lacks whenever a commit waits for it, whatever its {@link DiskReport} says.
 *
 * <p>Messages that do not fit are treated as lost on the way, so Raft rejects what follows them.
 * The leader then probes, and would send them again at once if its probe were answered. So probes
 * go unanswered for a while.
 */
final class FloodGuard {
  private static final long SILENCE_NANOS = Nanos.seconds(1);

  private final Loop loop;
  private final Store store;
  private final LoopLinks links;
  private final QuorumHealth quorum;

  /** The partitions that have just refused messages, and answer no probe. */
  private final LongHashSet silent = new LongHashSet();

  FloodGuard(Loop loop, Store store, LoopLinks links) {
    this.loop = loop;
    this.store = store;
    this.links = links;
    this.quorum = new QuorumHealth(links);
  }

  /** As {@link Replica#receive}, less the messages that there is no room for. */
  void receive(Replica replica, int from, Envelope envelope) {
    if (!store.isFull()
        || !(envelope.message() instanceof AppendEntries append)
        || links.wireVersionWith(from) >= DiskReport.LIMITS_WIRE_VERSION
        || QuorumHealth.usesReserve(replica)) {
      replica.receive(from, envelope);
      return;
    }
    if (append.probe()
        && append.term() == replica.raft().term()
        && from == replica.leaderNode()
        && silent.contains(replica.partitionId())) {
      return;
    }
    List<Entry> entries = append.entries();
    int fitting = countFitting(replica, append);
    replica.receive(
        from,
        with(envelope, append, append.prevIndex(), append.prevTerm(), entries.subList(0, fitting)));
    if (fitting < entries.size()) {
      Entry last = entries.getLast();
      replica.receive(from, with(envelope, append, last.index(), last.term(), List.of()));
      long partitionId = replica.partitionId();
      if (silent.add(partitionId)) {
        loop.schedule(SILENCE_NANOS, () -> silent.remove(partitionId));
      }
    }
  }

  /** The limits are those that {@link Replicator} heeds. */
  private int countFitting(Replica replica, AppendEntries append) {
    boolean areLast = append.prevIndex() >= append.commit() && quorum.isOutOfSpace(replica);
    long roomBytes = areLast ? store.bytesForLastMessages() : store.bytesForMessages();
    int count = 0;
    for (Entry entry : append.entries()) {
      if (entry.kind() == Entry.Kind.DATA) {
        roomBytes -= entry.payload().remaining();
        if (roomBytes < 0) {
          break;
        }
      }
      count++;
    }
    return count;
  }

  private static Envelope with(
      Envelope envelope, AppendEntries append, long prevIndex, long prevTerm, List<Entry> entries) {
    return new Envelope(
        envelope.partitionId(),
        envelope.from(),
        envelope.to(),
        new AppendEntries(
            append.term(), prevIndex, prevTerm, append.commit(), append.probe(), entries));
  }
}
