package dev.keelson.partition.spare;

import dev.keelson.partition.spare.Partition.Absence;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Searches every state of one partition with spares, in a small scope. A spare is a voter that
 * starts near the end of the log and has no history. See journal/spares-model.md, which also says
 * what the model leaves out.
 */
final class SpareModel {
  /** {@code story} is the steps to a broken promise, and then that promise; or empty. */
  record Result(int states, List<String> story) {}

  private static final long NO_PARENT = 0;

  private final Scope scope;
  private final RaftSteps raft;
  private final SpareSteps spares;
  private final FaultSteps faults;
  private final Promises promises;

  SpareModel(Scope scope, @Nullable Rule leftOut) {
    this.scope = scope;
    raft = new RaftSteps(scope, leftOut);
    spares = new SpareSteps(scope, leftOut);
    faults = new FaultSteps(scope, leftOut);
    promises = new Promises(scope, leftOut, raft);
  }

  /** Breadth first, so that a story has the fewest steps. */
  Result search() {
    Partition first = first();
    var parents = new Long2LongHashMap(NO_PARENT);
    parents.put(first.fingerprint(), first.fingerprint());
    var queue = new ArrayDeque<>(List.of(first));
    while (!queue.isEmpty()) {
      Partition state = queue.remove();
      String broken = promises.brokenIn(state);
      if (broken != null) {
        List<String> story = storyOf(state.fingerprint(), parents);
        story.add(broken);
        return new Result(parents.size(), story);
      }
      long parent = state.fingerprint();
      forEachStep(
          state,
          (next, _) -> {
            if (parents.putIfAbsent(next.fingerprint(), parent) == NO_PARENT) {
              queue.add(next);
            }
          });
    }
    return new Result(parents.size(), List.of());
  }

  private Partition first() {
    var members = new ArrayList<Member>();
    for (int m = 0; m < 3 + scope.newcomers().length(); m++) {
      members.add(scope.isMadeAsSpare(m) ? Member.UNMADE : Member.EMPTY);
    }
    var empty =
        new Partition(List.copyOf(members), 0, Voters.FIRST, 0, 0, 0, 0, Absence.NOT_YET, null);
    return RaftSteps.appended(
        empty.withLeaderIn(1).with(0, Member.EMPTY.withCommit(0)), 0, Logs.PLAIN);
  }

  private void forEachStep(Partition state, Step visitor) {
    Step step = (next, words) -> visitor.to(raft.committed(next), words);
    raft.from(state, step);
    spares.from(state, step);
    faults.from(state, step);
  }

  /** Only fingerprints are kept, so this takes the steps again. */
  private List<String> storyOf(long last, Long2LongHashMap parents) {
    var path = new ArrayDeque<Long>();
    for (long at = last; parents.get(at) != at; at = parents.get(at)) {
      path.addFirst(at);
    }
    var story = new ArrayList<String>();
    var states = new ArrayList<>(List.of(first()));
    for (long wanted : path) {
      forEachStep(
          states.getLast(),
          (next, words) -> {
            if (next.fingerprint() == wanted && states.getLast().fingerprint() != wanted) {
              states.add(next);
              story.add(words.get());
            }
          });
    }
    return story;
  }
}
