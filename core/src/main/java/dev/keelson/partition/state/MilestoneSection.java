package dev.keelson.partition.state;

import dev.keelson.partition.milestone.Milestone;
import dev.keelson.partition.milestone.Milestones;

/** Where in a partition's log each {@link Milestone} was passed. */
final class MilestoneSection implements Section {
  private static final int MILESTONES = 25;

  private Milestones committed = Milestones.NONE;
  private Milestones inLog = Milestones.NONE;

  Milestones committed() {
    return committed;
  }

  Milestones inLog() {
    return inLog;
  }

  Change pass(Milestone milestone, long offset) {
    Milestones passed = inLog.with(milestone, offset);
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
