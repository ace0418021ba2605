package dev.keelson.cluster;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Who changed what, and who tried to. The controller itself records each command that it carries
 * out for an {@link Actor}, in the same commit. The listeners report everything else here.
 */
public interface AuditLog {
  /** The internal topic that holds all but the newest records. */
  String TOPIC = "__keelson_audit";

  /** Records a request that was refused, or that needed no command. Nothing waits for that. */
  void report(Actor actor, String action, List<AuditRecord.Item> items);

  /**
   * Records a change that needs no command, before it is made. Partitions must work with no
   * controller, so after a few seconds it is enough that this node's disk has the record.
   *
   * @param isRecorded hears whether the change may be made, within those few seconds
   */
  void reportFirst(
      Actor actor, String action, List<AuditRecord.Item> items, Consumer<Boolean> isRecorded);

  /**
   * As {@link #reportFirst}, for a change that must not wait for a controller: the record goes to
   * this node's disk at once, and whichever saves it first is enough.
   */
  void reportAtOnce(AuditRecord record, Consumer<Boolean> isRecorded);

  /** Up to {@code limit} of the newest records, oldest first, from this node's metadata. */
  List<AuditRecord> newest(int limit);

  /**
   * Reads up to {@code limit} of the records that follow an id. The list is empty only at the log's
   * end, and null if the older records are out of reach just now.
   */
  void readAfter(long id, int limit, Consumer<@Nullable List<AuditRecord>> done);
}
