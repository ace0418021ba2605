package dev.keelson.partition.replica;

import dev.keelson.partition.Assignment;
import dev.keelson.partition.OffsetJump;
import dev.keelson.partition.RecoveryPoint.Cut;
import dev.keelson.partition.state.LeaderEpochs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds the offsets that a replica's partition has skipped. */
public final class ReplicaJumps {
  private ReplicaJumps() {}

  public static List<OffsetJump> of(Replica replica) {
    Assignment assignment = replica.assignment();
    if (assignment == null) {
      return List.of();
    }
    List<Cut> cuts = assignment.recovery().knownCuts();
    Assignment.Resumption resumption = assignment.resumption();
    if (cuts.isEmpty() && resumption.offset() == 0) {
      return List.of();
    }
    LeaderEpochs epochs = replica.state().epochs();
    long endOffset = replica.state().endOffset();
    var jumps = new ArrayList<OffsetJump>();
    epochs
        .history(endOffset, cuts)
        .recoveries()
        .forEach(each -> jumps.add(new OffsetJump(each.keptOffset(), each.resumeOffset())));
    if (resumption.offset() > 0 && endOffset >= resumption.offset()) {
      jumps.add(
          new OffsetJump(
              epochs.endOf(resumption.epoch() - 1, endOffset).endOffset(), resumption.offset()));
    }
    return jumps.stream()
        .filter(jump -> jump.fromOffset() < jump.toOffset())
        .sorted(Comparator.comparingLong(OffsetJump::fromOffset))
        .toList();
  }
}
