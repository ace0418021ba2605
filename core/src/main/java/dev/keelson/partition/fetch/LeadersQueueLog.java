package dev.keelson.partition.fetch;

import dev.keelson.archive.ArchiveIndex;
import dev.keelson.archive.ArchivedObject;
import dev.keelson.partition.OffsetJump;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.produce.LeaderAppender;
import dev.keelson.partition.produce.ProduceService;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.replica.ReplicaJumps;
import dev.keelson.partition.state.PartitionCommand;
import dev.keelson.partition.window.QueueLog;
import dev.keelson.partition.window.QueueWindow;
import dev.keelson.partition.window.WindowChange;
import java.util.Map;
import java.util.function.Consumer;

/** The {@link QueueLog} of one leadership. */
record LeadersQueueLog(
    LocalLeader leadership, Replica replica, LeaderAppender appender, ProduceService produce)
    implements QueueLog {
  private static final int USUAL_CHANGE_BYTES = 1 << 10;

  @Override
  public Readiness readiness() {
    if (leadership.isOver() || !appender.canTakeCommand(leadership.epoch())) {
      return Readiness.BUSY;
    }
    return appender.isOutOfSpace(USUAL_CHANGE_BYTES) ? Readiness.DISK_FULL : Readiness.READY;
  }

  @Override
  public boolean hasHadQueues() {
    return replica.state().queues().changes() > 0;
  }

  @Override
  public Map<String, QueueWindow> copyWindows() {
    return replica.state().queues().copyWindows(nowMillis());
  }

  @Override
  public long nowMillis() {
    return replica.log().serviceMillis();
  }

  @Override
  public boolean hasCarriedOut(long request) {
    return replica.state().queues().hasCarriedOut(request);
  }

  @Override
  public long messagesBetween(long fromOffset, long toOffset) {
    return OffsetJump.messagesBetween(ReplicaJumps.of(replica), fromOffset, toOffset);
  }

  @Override
  public long latestMillisIfArchived(long offset) {
    if (!replica.tiered().isOnlyArchived(offset)) {
      return -1;
    }
    return replica.state().archive().roots().stream()
        .filter(root -> root.endOffset() > offset)
        .mapToLong(ArchivedObject::maxTimeMillis)
        .findFirst()
        .orElse(-1);
  }

  @Override
  public long lowestStartOffset() {
    ArchiveIndex index = replica.state().archive();
    return index.hasRestorable() ? index.unbrokenFrom() : replica.state().startOffset();
  }

  @Override
  public void append(WindowChange change, Consumer<Boolean> done) {
    produce.appendCommandNow(
        appender,
        leadership.epoch(),
        new PartitionCommand.Queued(change).encode(),
        outcome -> done.accept(outcome instanceof Outcome.Saved));
  }
}
