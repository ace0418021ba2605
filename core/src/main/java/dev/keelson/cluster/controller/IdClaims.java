package dev.keelson.cluster.controller;

import dev.keelson.cluster.gossip.NodeHealth;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.peer.identity.DuplicateIds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * The controller's check on a registration that gives a known id another incarnation or address.
 * The registration is accepted only if the registered process no longer answers.
 */
public final class IdClaims {
  private final DuplicateIds duplicateIds;
  private final NodeHealth health;

  public IdClaims(DuplicateIds duplicateIds, NodeHealth health) {
    this.duplicateIds = duplicateIds;
    this.health = health;
  }

  static boolean isTakeover(Node claimant, MetadataDelta delta) {
    Node known = delta.node(claimant.id());
    return known != null
        && (known.incarnation() != claimant.incarnation() || !known.peer().equals(claimant.peer()));
  }

  /**
   * Calls back with a verdict for each node: {@link Verdict#ALREADY_EXISTS} if its id is in use.
   */
  void check(List<Node> claimants, MetadataDelta delta, Consumer<List<Verdict>> done) {
    var verdicts = new ArrayList<Verdict>(Collections.nCopies(claimants.size(), Verdict.DONE));
    var unanswered = new HashSet<Integer>();
    for (int i = 0; i < claimants.size(); i++) {
      int index = i;
      Node claimant = claimants.get(index);
      Node known = delta.node(claimant.id());
      if (known != null && isTakeover(claimant, delta)) {
        unanswered.add(index);
        duplicateIds.isHeldByAnother(
            known.id(),
            known.peer(),
            claimant.incarnation(),
            claimant.peer(),
            health.isUp(known.id())
                ? DuplicateIds.PROBE_TIMEOUT_NANOS
                : DuplicateIds.SHORT_PROBE_TIMEOUT_NANOS,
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
