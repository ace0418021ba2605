package dev.keelson.partition.spare;

import static dev.keelson.partition.spare.Partition.nameOf;
import static dev.keelson.partition.spare.Partition.namesOf;

import dev.keelson.partition.spare.Member.Status;
import dev.keelson.partition.spare.Scope.Extra;
import org.jspecify.annotations.Nullable;

/**
 * Making spares, changing the voters, and dropping entries and logs. There is no policy here: any
 * member may replace any voter at any time, however far behind it is, if the rules allow that.
 */
record SpareSteps(Scope scope, @Nullable Rule leftOut) {
  void from(Partition p, Step step) {
    for (int m = 0; m < p.size(); m++) {
      Member member = p.get(m);
      if (member.leads() && !member.isSpare()) {
        makeSpare(p, m, step);
        changeVoters(p, m, step);
        if (isEstablished(member)) {
          deleteLogs(p, m, step);
        }
      }
      if (member.takesPart()) {
        dropEntries(p, m, step);
      }
    }
    for (int i = 1; scope.has(Extra.TRIM) && p.trimmed() == 0 && i <= Logs.length(p.saved()); i++) {
      int index = i;
      step.to(p.withTrim(index), () -> "retention or the bucket covers " + index);
    }
  }

  private static boolean isEstablished(Member leader) {
    return Logs.termAt(leader.log(), leader.commit()) == leader.term();
  }

  /** A new leader may have heard of any earlier commit. */
  private static int knownCommit(Partition p, Member leader) {
    return isEstablished(leader) ? leader.commit() : Logs.shared(leader.log(), p.saved());
  }

  private void makeSpare(Partition p, int l, Step step) {
    int s = Integer.numberOfTrailingZeros(p.those(m -> p.get(m).status() == Status.UNMADE));
    Member leader = p.get(l);
    int voters = Logs.voters(leader.log()).all();
    for (int i = leader.start() + 1; s < p.size() && i <= knownCommit(p, leader); i++) {
      int start = i;
      if (leftOut != Rule.HISTORY_IS_CHECKED_AT_THE_VOTE
          || (RaftSteps.acknowledging(p, l, start) & voters) == voters) {
        long log = Logs.prefix(leader.log(), start);
        Partition made =
            p.with(s, Member.EMPTY.following(leader.term(), log).startingAt(start, true));
        step.to(
            leftOut == Rule.SPARE_MADE_IN_AN_ABSENCE_SHUTS_IT_OUT
                ? made
                : made.withAbsence(p.absence().joinedBy(s)),
            () -> nameOf(s) + " is made, as a spare that lacks up to " + start);
      }
    }
  }

  private void changeVoters(Partition p, int l, Step step) {
    Member leader = p.get(l);
    Voters now = Logs.voters(leader.log());
    boolean mayOnlyBeginASwap = !isEstablished(leader);
    if (Logs.length(leader.log()) == scope.entries()
        || Logs.lastChangeIndex(leader.log()) > knownCommit(p, leader)
        || (mayOnlyBeginASwap && now.isSwapping())
        || !now.contains(l)) {
      return;
    }
    if (now.isSwapping()) {
      propose(p, l, Logs.SET, now.after(), step);
      propose(p, l, Logs.SET, now.before(), step);
      return;
    }
    int learners = p.those(m -> p.get(m).takesPart()) & ~now.all();
    boolean areThree = Integer.bitCount(now.all()) == 3;
    int swap = leftOut == Rule.SWAP_COMMITS_ON_THE_OLD_MAJORITY ? Logs.SET : Logs.SWAP;
    for (int voters = 1; voters < 1 << p.size(); voters++) {
      int joining = voters & ~now.all();
      int leaving = now.all() & ~voters;
      if ((joining & ~learners) != 0
          || !keepsHistory(p, l, voters, joining)
          || givesARackAMajority(voters)) {
        continue;
      }
      if (areThree && Integer.bitCount(joining) == 1 && Integer.bitCount(leaving) == 1) {
        propose(p, l, swap, voters, step);
      } else if (!mayOnlyBeginASwap
          && (areThree
              ? joining == 0 && leaving != 0 && leaving == (now.all() & lost(p))
              : leaving == 0 && Integer.bitCount(joining) == 1)) {
        propose(p, l, Logs.SET, voters, step);
      }
    }
  }

  /** Neither the first voters nor the placement give any rack a majority. */
  private boolean givesARackAMajority(int voters) {
    return leftOut != Rule.NO_RACK_GETS_A_MAJORITY
        && scope.sharedRacks().stream().anyMatch(rack -> Voters.isMajorityOf(voters, rack));
  }

  private static int lost(Partition p) {
    return p.those(m -> p.get(m).status() == Status.LOST);
  }

  /** A leader hands over before it is removed. */
  private static void propose(Partition p, int l, int kind, int voters, Step step) {
    if (kind == Logs.SWAP || (voters >> l & 1) != 0) {
      String verb = kind == Logs.SWAP ? " begins a swap to " : " proposes the voters ";
      step.to(RaftSteps.appended(p, l, kind + voters), () -> nameOf(l) + verb + namesOf(voters));
    }
  }

  /** The one rule for any change: a majority of the new voters have fsynced all that any lacks. */
  private boolean keepsHistory(Partition p, int l, int voters, int joining) {
    int spares = p.those(m -> p.get(m).isSpare()) & voters;
    boolean spareJoins = (spares & joining) != 0;
    long log = p.get(l).log();
    boolean isLaterLeader = Logs.termAt(log, Logs.lastChangeIndex(log)) < p.get(l).term();
    if (leftOut == Rule.MAJORITY_HAS_WHAT_A_SPARE_LACKS
        || (leftOut == Rule.HISTORY_IS_CHECKED_AT_THE_VOTE && spareJoins)
        || (leftOut == Rule.HISTORY_IS_CHECKED_AT_EVERY_CHANGE && !spareJoins)
        || (leftOut == Rule.MEMBERSHIP_SAYS_WHO_IS_A_SPARE && !spareJoins && isLaterLeader)) {
      return true;
    }
    for (int rest = spares; rest != 0; rest &= rest - 1) {
      int s = Integer.numberOfTrailingZeros(rest);
      int start = p.get(s).start();
      int holders =
          RaftSteps.acknowledging(p, l, start)
              | p.those(m -> isBelieved(p.get(m)) && Logs.shared(p.get(m).owed(), log) >= start);
      holders |= leftOut == Rule.LEADER_COUNTS_ONLY_ITS_DISK ? 1 << l : 0;
      holders &= leftOut == Rule.ONE_SPARE_HOLDS_NO_HISTORY_FOR_ANOTHER ? ~(1 << s) : ~spares;
      if (leftOut == Rule.ONE_SPARE_HOLDS_NO_HISTORY_FOR_ANOTHER && (joining >> s & 1) == 0) {
        continue;
      }
      if (!Voters.isMajorityOf(voters, holders)) {
        return false;
      }
    }
    return true;
  }

  /** A report from before a rollback is believed until the leader has heard of the reboot. */
  private boolean isBelieved(Member rolledBack) {
    return rolledBack.status() == Status.IN_DOUBT || leftOut == Rule.REPORTS_END_WITH_A_REBOOT;
  }

  /**
   * The metadata lets a member go once a leader has committed a membership without it, after
   * hearing that it is to go. A majority in that leader's term stands for that commit.
   */
  private void deleteLogs(Partition p, int l, Step step) {
    Member leader = p.get(l);
    Voters voters = Logs.voters(leader.log());
    boolean isCommitted =
        Logs.lastChangeIndex(leader.log()) <= leader.commit()
            && voters.isMajority(RaftSteps.acknowledging(p, l, 0));
    if (!scope.has(Extra.DELETIONS)
        || !(isCommitted || leftOut == Rule.LOG_IS_DELETED_ONLY_AFTER_THE_COMMIT)) {
      return;
    }
    for (int i = 0; i < p.size(); i++) {
      int m = i;
      Member member = p.get(m);
      if (m != l
          && !voters.contains(m)
          && member.takesPart()
          && (member.isSpare() || !isNeededBesideASpare(p, l, m))) {
        step.to(Promises.afterDeleting(p, m, voters), () -> nameOf(m) + " is deleted");
      }
    }
  }

  /** The leader believes a failed disk's last report, since it may not have heard of the fault. */
  private boolean isNeededBesideASpare(Partition p, int l, int whole) {
    long log = p.get(l).log();
    int spares = p.those(m -> p.get(m).isSpare());
    int voting = spares & Logs.voters(log).all();
    if (voting == 0 || leftOut == Rule.THREE_LOGS_KEEP_WHAT_A_VOTING_SPARE_LACKS) {
      return false;
    }
    int start = p.get(Integer.numberOfTrailingZeros(voting)).start();
    int holders =
        RaftSteps.acknowledging(p, l, start)
            | p.those(m -> Logs.shared(p.get(m).owed(), log) >= start);
    return Integer.bitCount(holders & ~spares & ~(1 << whole)) < 3;
  }

  private void dropEntries(Partition p, int m, Step step) {
    Member member = p.get(m);
    int saved = Logs.shared(member.disk(), p.saved());
    boolean staysSpare = leftOut == Rule.TRIM_MAKES_A_SPARE_WHOLE_WITHOUT_A_COMMIT;
    if (p.trimmed() <= saved && p.trimmed() >= member.start() + (member.isSpare() ? 0 : 1)) {
      step.to(
          p.with(m, member.startingAt(p.trimmed(), member.isSpare() && staysSpare)),
          () -> nameOf(m) + " applies the trim");
    }
    if (member.isSpare() && leftOut == Rule.SPARE_DROPS_ONLY_WHAT_IS_TRIMMED) {
      step.to(p.with(m, member.startingAt(saved, true)), () -> nameOf(m) + " drops to " + saved);
    }
    if (member.isSpare()
        && p.savedBy().contains(m)
        && leftOut == Rule.SPARE_STAYS_ONE_UNTIL_IT_IS_WHOLE) {
      step.to(
          p.with(m, member.startingAt(member.start(), false)),
          () -> nameOf(m) + " becomes an ordinary replica");
    }
    for (int s = 0; s < p.size() && leftOut == Rule.START_OF_A_SPARE_IS_NO_TRIM; s++) {
      int start = p.get(s).start();
      if (start > member.start() && start <= saved) {
        step.to(
            p.with(m, member.startingAt(start, member.isSpare())),
            () -> nameOf(m) + " takes " + start + " for the partition's start");
      }
    }
  }
}
