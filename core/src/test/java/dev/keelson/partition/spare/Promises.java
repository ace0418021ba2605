package dev.keelson.partition.spare;

import static dev.keelson.partition.spare.Partition.nameOf;
import static dev.keelson.partition.spare.Partition.namesOf;

import dev.keelson.partition.spare.Member.Status;
import dev.keelson.partition.spare.Scope.Extra;
import org.jspecify.annotations.Nullable;

/** What must hold in every state. Each check gives the words for what is broken, or null. */
record Promises(Scope scope, @Nullable Rule leftOut, RaftSteps raft) {
  @Nullable String brokenIn(Partition p) {
    String broken = p.broken();
    broken = broken != null ? broken : savedOnTooFew(p);
    broken = broken != null ? broken : savedInOneRack(p);
    broken = broken != null ? broken : servedWithAGap(p);
    broken = broken != null ? broken : stoppedByOneFault(p);
    return broken != null || !scope.has(Extra.RECOVERIES) ? broken : recoveredWrongly(p);
  }

  /** A disk that has failed counts for what it held, until it is replaced or has caught up. */
  private static @Nullable String savedOnTooFew(Partition p) {
    Voters voters = p.savedBy();
    for (int i = p.trimmed() + 1; i <= Logs.length(p.saved()); i++) {
      int index = i;
      int holders = p.those(m -> p.get(m).countsFor(p.saved(), index));
      if (!voters.isMajority(holders)) {
        return "of the voters %s, only %s have saved entry %d"
            .formatted(namesOf(voters.all()), namesOf(holders & voters.all()), index);
      }
    }
    return null;
  }

  private @Nullable String savedInOneRack(Partition p) {
    for (int rack : scope.sharedRacks()) {
      for (int index = p.trimmed() + 1; index <= Logs.length(p.saved()); index++) {
        int holders = holdersOf(p, p.saved(), index);
        if ((holders & ~rack) == 0) {
          return "only the rack of %s has saved entry %d".formatted(namesOf(holders), index);
        }
      }
    }
    return null;
  }

  /** Here only real copies count, since a deletion cannot be undone when a lost disk is noticed. */
  static Partition afterDeleting(Partition p, int deleted, Voters voters) {
    Partition next = p.with(deleted, Member.DELETED);
    int sound = next.those(m -> next.get(m).status() != Status.LOST);
    for (int i = p.trimmed() + 1; i <= Logs.length(p.saved()); i++) {
      int index = i;
      int lacking = p.those(m -> p.get(m).isSpare() && p.get(m).start() >= index) & voters.all();
      int holders = holdersOf(next, p.saved(), index) & sound;
      if (lacking != 0
          && !p.get(deleted).isSpare()
          && holdersOf(p, p.saved(), index) != holdersOf(next, p.saved(), index)
          && Integer.bitCount(holders) < 2) {
        return next.breaking("only %s is left with entry %d".formatted(namesOf(holders), index));
      }
    }
    return next;
  }

  private @Nullable String servedWithAGap(Partition p) {
    for (int m = 0; m < p.size(); m++) {
      Member member = p.get(m);
      if (member.commit() > 0
          && member.start() > p.trimmed()
          && (!member.isSpare() || leftOut == Rule.SPARE_SERVES_NO_READER)) {
        return nameOf(m) + " serves readers without entry " + member.start();
      }
    }
    return null;
  }

  /**
   * With any one member away for good, and all that have lost their votes, the rest must be able to
   * elect a whole leader. This looks ahead past the scope's bounds on terms and entries.
   */
  private @Nullable String stoppedByOneFault(Partition p) {
    int voters = p.possibleVoters();
    int faulty = voters & p.those(m -> p.get(m).status() != Status.TRUSTED);
    // Two voters need each other, and a wait after a reboot is the restart rule's own.
    if (p.rollbacks() > 0 || (faulty == 0 && p.wipes() > 0)) {
      return null;
    }
    for (int away = 0; away < p.size() && p.absence().absent() < 0; away++) {
      if ((faulty & ~(1 << away)) == 0 && !canServe(p, voters & ~(1 << away))) {
        return "the partition stops without " + nameOf(away);
      }
    }
    return null;
  }

  /** Someone can win, and whoever does either can serve, or can hand over to a voter that can. */
  private boolean canServe(Partition p, int present) {
    boolean anyWins = false;
    for (int c = 0; c < p.size(); c++) {
      Member winner = p.get(c);
      Voters voters = Logs.voters(winner.log());
      if ((present >> c & 1) == 0
          || !raft.mayCampaign(p, c)
          || !voters.isMajority(raft.willingToElect(p, c) & present)) {
        continue;
      }
      anyWins = true;
      int fed = present & p.those(m -> Logs.shared(p.get(m).log(), winner.log()) >= winner.start());
      boolean canHandOver =
          (fed & voters.all() & p.those(m -> !p.get(m).isSpare())) != 0
              && (leftOut != Rule.SPARE_HANDS_OVER_WITHOUT_A_COMMIT || voters.isMajority(fed));
      if (winner.isSpare() && !canHandOver) {
        return false;
      }
    }
    return anyWins;
  }

  /**
   * A recovery goes on from the best log that is whole, or that joins a whole one. It sets the
   * others aside, so that their messages come back.
   */
  private @Nullable String recoveredWrongly(Partition p) {
    int readable = p.those(m -> p.get(m).takesPart() || p.get(m).status() == Status.IN_DOUBT);
    int learners = ~Logs.voters(p.saved()).all();
    int spares = p.those(m -> p.get(m).isSpare());
    int ignored =
        (leftOut == Rule.RECOVERY_KEEPS_WHAT_ONLY_A_SPARE_HAS ? spares : 0)
            | (leftOut == Rule.RECOVERY_KEEPS_WHAT_ONLY_A_LEARNER_HAS ? learners & ~spares : 0);
    for (int left = readable; left != 0; left = (left - 1) & readable) {
      int asked = left & ~ignored;
      long survivor = survivorOf(p, asked);
      for (int index = p.trimmed() + 1; index <= Logs.length(survivor); index++) {
        if ((holdersOf(p, survivor, index) & asked) == 0) {
          return "a recovery from %s skips entry %d in silence".formatted(namesOf(left), index);
        }
      }
      for (int index = p.trimmed() + 1; index <= Logs.length(p.saved()); index++) {
        int holders = holdersOf(p, p.saved(), index) & left;
        if (holders != 0 && (holders & asked) == 0) {
          return "a recovery from %s drops saved entry %d".formatted(namesOf(left), index);
        }
        if ((holders & ~spares) != 0 && Logs.shared(survivor, p.saved()) < index) {
          return "a recovery from %s sets saved entry %d aside".formatted(namesOf(left), index);
        }
      }
    }
    return null;
  }

  private long survivorOf(Partition p, int asked) {
    int whole = asked & p.those(m -> !p.get(m).isSpare());
    long best = 0;
    for (int m = 0; m < p.size(); m++) {
      Member member = p.get(m);
      boolean isUsable =
          !member.isSpare()
              || leftOut == Rule.RECOVERY_TAKES_NO_SPARE_FOR_A_WHOLE_LOG
              || (whole & holdersOf(p, member.log(), member.start())) != 0;
      boolean isBetter =
          Logs.rank(member.disk()) > Logs.rank(best)
              || leftOut == Rule.RECOVERY_GOES_ON_FROM_THE_BEST_LOG;
      if ((asked >> m & 1) != 0 && isUsable && isBetter) {
        best = member.disk();
      }
    }
    return best;
  }

  private static int holdersOf(Partition p, long log, int index) {
    return p.those(m -> p.get(m).start() < index && Logs.shared(p.get(m).disk(), log) >= index);
  }
}
