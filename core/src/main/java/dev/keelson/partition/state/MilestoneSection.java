package dev.keelson.partition.state;

import dev.keelson.partition.milestone.Milestone;
import dev.keelson.partition.milestone.Milestones;
import org.jspecify.annotations.Nullable;

/** Where in a partition's log each {@link Milestone} was passed. */
final class MilestoneSection implements Section {
  private static final int MILESTONES = 25;

  private final LogPosition log;
  private Milestones committed = Milestones.NONE;
  private Milestones inLog = Milestones.NONE;

  MilestoneSection(LogPosition log) {
    this.log = log;
  }

  Milestones committed() {
    return committed;
  }

  Milestones inLog() {
    return inLog;
  }

  @Override
  public @Nullable Change changeBy(PartitionCommand command, long index) {
    if (!(command instanceof PartitionCommand.Passed(Milestone milestone))) {
      return null;
    }
    Milestones passed = inLog.with(milestone, log.logEndOffset());
    return new Change(() -> inLog = passed, () -> committed = passed);
  }

  void rewind(long offset) {
    committed = committed.cutAt(offset);
  }

  @Override
  public void dropUncommitted() {
    inLog = committed;
  }

  @Override
  public void describe(SnapshotFields fields) {
    fields.tagged(
        MILESTONES,
        committed,
        Milestones.NONE,
        Milestones::write,
        in -> committed = Milestones.read(in));
  }
}
