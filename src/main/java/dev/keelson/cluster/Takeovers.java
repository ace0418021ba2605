package dev.keelson.cluster;

import dev.keelson.peer.DuplicateIds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * The controller's check on a registration that gives a known id another disk or address. It stands
 * only if the registered process no longer answers.
 */
final class Takeovers {
  private final DuplicateIds duplicateIds;
  private final Health health;

  Takeovers(DuplicateIds duplicateIds, Health health) {
    this.duplicateIds = duplicateIds;
    this.health = health;
  }

  static boolean isTakeover(Node claimant, Draft draft) {
    Node known = draft.node(claimant.id());
    return known != null
        && (known.incarnation() != claimant.incarnation() || !known.peer().equals(claimant.peer()));
  }

  /**
   * Calls back with a verdict for each node: {@link Verdict#ALREADY_EXISTS} if its id is in use.
   */
  void check(List<Node> claimants, Draft draft, Consumer<List<Verdict>> done) {
    var verdicts = new ArrayList<Verdict>(Collections.nCopies(claimants.size(), Verdict.DONE));
    var unanswered = new HashSet<Integer>();
    for (int i = 0; i < claimants.size(); i++) {
      int index = i;
      Node claimant = claimants.get(index);
      Node known = draft.node(claimant.id());
      if (known != null && isTakeover(claimant, draft)) {
        unanswered.add(index);
        duplicateIds.isHeldByAnother(
            known.id(),
            known.peer(),
            claimant.incarnation(),
            claimant.peer(),
            health.isUp(known.id())
                ? DuplicateIds.PATIENCE_NANOS
                : DuplicateIds.SHORT_PATIENCE_NANOS,
            isHeld -> {
              verdicts.set(index, isHeld ? Verdict.ALREADY_EXISTS : Verdict.DONE);
              unanswered.remove(index);
              if (unanswered.isEmpty()) {
                done.accept(verdicts);
              }
            });
      }
    }
  }
}
