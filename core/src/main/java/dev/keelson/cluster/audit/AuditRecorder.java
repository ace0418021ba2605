package dev.keelson.cluster.audit;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.AuditLog;
import dev.keelson.cluster.AuditRecord;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Verdict;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Adds audit records to one delta. */
public final class AuditRecorder {
  /** A command with more to say is given several records. */
  private static final int RECORD_BYTES = 16 << 10;

  /** The items of one command share this, so that the metadata always fits in a snapshot. */
  private static final int MAX_COMMAND_CHARS = 800_000;

  /** Follows the protocol in the copy of a record that is also in the log at an earlier place. */
  private static final String COPY = ", copy";

  private final MetadataDelta delta;
  private final long nowMillis;
  private long lastId;

  public AuditRecorder(MetadataDelta delta, long nowMillis) {
    this.delta = delta;
    this.nowMillis = nowMillis;
    var last = RecentRecords.all(delta.committed()).lastEntry();
    lastId = last == null ? 0 : RecentRecords.idOf(last.getKey());
  }

  /** Records the items that were done. The node that was asked reports those that were refused. */
  public void carriedOut(Actor actor, Command command, List<Verdict> verdicts) {
    if (actor.equals(Actor.KEELSON)) {
      return;
    }
    var describer = new CommandDescriber(delta);
    var items = new ArrayList<AuditRecord.Item>();
    for (int item = 0; item < verdicts.size(); item++) {
      if (verdicts.get(item) == Verdict.DONE) {
        items.add(describer.describe(command, item, MAX_COMMAND_CHARS / verdicts.size()));
      }
    }
    add(new AuditRecord(0, nowMillis, actor, command.getClass().getSimpleName(), items));
  }

  /**
   * Puts back a record that a recovery of the controller had lost. It keeps its id and its place,
   * unless another record has that id, or later ones may have gone to the audit topic already.
   * Either way it is added at the end, since a reader who follows the log has passed that place.
   */
  public void restore(ByteBuffer encoded) {
    AuditRecord record = AuditRecord.decode(encoded.duplicate());
    String key = RecentRecords.keyOf(record.id());
    if (delta.topic(AuditLog.TOPIC) == null && delta.value(key) == null) {
      lastId = Math.max(lastId, record.id());
      delta.add(new Change.ValuePut(key, encoded));
      addCopy(record);
    } else {
      add(record);
    }
  }

  /**
   * For a merge. A record that {@code theirs} never had, and that is older than their last, would
   * pass for a second copy in their audit topic. So it goes to the end, as a copy.
   */
  public void moveWhatTheyOvertook(Metadata theirs, Predicate<String> isOnlyOurs) {
    var last = RecentRecords.all(theirs).lastEntry();
    if (last != null) {
      lastId = Math.max(lastId, RecentRecords.idOf(last.getKey()));
      for (var ours : RecentRecords.all(delta.committed()).headMap(last.getKey()).entrySet()) {
        if (isOnlyOurs.test(ours.getKey())) {
          delta.add(new Change.ValueDeleted(ours.getKey()));
          addCopy(AuditRecord.decode(ours.getValue().duplicate()));
        }
      }
    }
  }

  private void addCopy(AuditRecord record) {
    Actor who = record.actor();
    String protocol = who.protocol().endsWith(COPY) ? who.protocol() : who.protocol() + COPY;
    var marked = new Actor(who.user(), who.address(), protocol, who.node(), who.ordinary());
    add(new AuditRecord(0, record.timeMillis(), marked, record.action(), record.items()));
  }

  /** Gives the record its id, and splits it if it is long. One with no items is left out. */
  public void add(AuditRecord record) {
    List<AuditRecord.Item> items = record.items();
    for (int start = 0, end = 0; start < items.size(); start = end) {
      for (int bytes = 0; end < items.size() && bytes < RECORD_BYTES; end++) {
        bytes += items.get(end).sizeBytes();
      }
      lastId = Math.max(lastId + 1, nowMillis * AuditRecord.IDS_PER_MILLI);
      var part =
          new AuditRecord(
              lastId,
              record.timeMillis(),
              record.actor(),
              record.action(),
              items.subList(start, end));
      delta.add(new Change.ValuePut(RecentRecords.keyOf(lastId), part.encode()));
    }
  }
}
