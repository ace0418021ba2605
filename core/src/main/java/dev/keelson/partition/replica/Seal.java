package dev.keelson.partition.replica;

import static java.util.Objects.requireNonNull;

import dev.keelson.partition.Assignment;
import dev.keelson.partition.ReplicaManager.Directory;
import dev.keelson.partition.milestone.Milestone;
import dev.keelson.partition.state.GateCommand;
import dev.keelson.partition.state.PartitionCommand;
import dev.keelson.raft.Entry;
import dev.keelson.raft.Raft;
import java.util.ArrayList;
import java.util.List;

/**
 * Has a leader seal its log when its stream is hidden, and lift the seal when it is restored. A
 * later leader thus takes no message, even if its node has yet to hear of the deletion.
 */
public final class Seal {
  private final Replica replica;
  private final Directory directory;
  private boolean awaitsController;

  public Seal(Replica replica, Directory directory) {
    this.replica = replica;
    this.directory = directory;
  }

  /** Whether the log says what this node's metadata does. */
  public boolean isSettled() {
    Assignment assignment = replica.assignment();
    return assignment == null
        || (assignment.hiddenAt() == replica.state().logGates().sealedAt()
            && !needsNewEpoch(assignment));
  }

  private boolean needsNewEpoch(Assignment assignment) {
    return replica.state().logEpoch().number() < assignment.resumption().epoch();
  }

  /** Called on each tick of a leader. */
  public void review() {
    if (isSettled() || awaitsController) {
      return;
    } else if (needsNewEpoch(requireNonNull(replica.assignment()))) {
      replica.raft().stepDown();
      return;
    } else if (replica.isHidden()) {
      propose();
      return;
    }
    // Metadata from before the deletion looks the same as that from after a restore.
    awaitsController = true;
    long term = replica.raft().term();
    directory.whenMetadataIsCurrent(
        () -> {
          awaitsController = false;
          if (replica.raft().term() == term && !replica.isDeleted() && !isSettled()) {
            propose();
          }
        });
  }

  /** The entry goes straight to Raft, so a full disk does not stop it. */
  private void propose() {
    Raft raft = replica.raft();
    Assignment assignment = replica.assignment();
    if (assignment == null || !raft.isAccepting()) {
      return;
    }
    var commands = new ArrayList<PartitionCommand>();
    if (assignment.hiddenAt() == 0) {
      // A subscription that was made between these two versions begins here.
      for (long version : List.of(replica.state().logGates().sealedAt(), directory.version())) {
        commands.add(new PartitionCommand.Passed(new Milestone(version, 0)));
      }
    }
    commands.add(new GateCommand.Seal(assignment.hiddenAt()));
    commands.forEach(each -> raft.propose(Entry.Kind.COMMAND, 0, 0, each.encode()));
  }
}
