package dev.keelson.partition.spare;

import static dev.keelson.partition.spare.Partition.nameOf;
import static dev.keelson.partition.spare.Partition.namesOf;

import dev.keelson.partition.spare.Member.Status;
import dev.keelson.partition.spare.Scope.Extra;
import org.jspecify.annotations.Nullable;

/** Elections, replication and commits. A leader that has been deposed goes on until it hears so. */
record RaftSteps(Scope scope, @Nullable Rule leftOut) {
  void from(Partition p, Step step) {
    for (int m = 0; m < p.size(); m++) {
      campaign(p, m, step);
      if (p.get(m).leads()) {
        lead(p, m, step);
      }
    }
  }

  private void campaign(Partition p, int c, Step step) {
    Member candidate = p.get(c);
    if (!mayCampaign(p, c) || Logs.length(candidate.log()) == scope.entries()) {
      return;
    }
    Voters voters = Logs.voters(candidate.log());
    int willing = willingToElect(p, c) & voters.all();
    for (int quorum = willing; quorum != 0; quorum = (quorum - 1) & willing) {
      if (isLeastMajority(voters, quorum, c)) {
        elect(p, c, quorum, step);
      }
    }
  }

  /**
   * A learner campaigns if a replica with an older log takes it for a voter. That request may be an
   * old one, so the search lets every learner campaign. A story of a broken rule does not rely on
   * that.
   */
  boolean mayCampaign(Partition p, int c) {
    Member candidate = p.get(c);
    return candidate.status() == Status.TRUSTED
        && (leftOut == null || p.those(m -> asksForVote(p.get(m), candidate, c)) != 0)
        && !(candidate.isSpare() && leftOut == Rule.SPARE_CAN_BE_ELECTED);
  }

  private static boolean asksForVote(Member asker, Member candidate, int c) {
    return Logs.voters(asker.log()).contains(c)
        && (asker.log() == candidate.log() || Logs.rank(asker.log()) < Logs.rank(candidate.log()));
  }

  int willingToElect(Partition p, int candidate) {
    int rank = Logs.rank(p.get(candidate).log());
    return p.those(
        m -> {
          Member voter = p.get(m);
          return voter.takesPart()
              && !p.absence().separates(m, candidate)
              && rank >= voter.floor()
              && (rank >= Logs.rank(voter.log())
                  || (voter.isSpare() && leftOut == Rule.SPARE_VOTES_BY_ITS_LOG));
        });
  }

  /** Further votes would only raise terms, as the new leader's first message does too. */
  private static boolean isLeastMajority(Voters voters, int quorum, int candidate) {
    int own = voters.all() & 1 << candidate;
    for (int others = quorum & ~own; others != 0; others &= others - 1) {
      if (voters.isMajority(quorum & ~Integer.lowestOneBit(others))) {
        return false;
      }
    }
    return (quorum & own) == own && voters.isMajority(quorum);
  }

  private void elect(Partition p, int c, int quorum, Step step) {
    int involved = quorum | 1 << c;
    int term = 0;
    for (int m = 0; m < p.size(); m++) {
      term = Math.max(term, (involved >> m & 1) * (p.get(m).term() + 1));
    }
    if (term > scope.terms()) {
      return;
    }
    Partition next = p.withLeaderIn(term);
    for (int m = 0; m < p.size(); m++) {
      if ((involved >> m & 1) != 0) {
        next = next.with(m, p.get(m).following(term, p.get(m).log()));
      }
    }
    next = next.with(c, next.get(c).withCommit(0));
    step.to(appended(next, c, Logs.PLAIN), () -> namesOf(quorum) + " elect " + nameOf(c));
  }

  static Partition appended(Partition p, int l, int change) {
    Member leader = p.get(l);
    long log = Logs.append(leader.log(), leader.term(), change);
    return p.with(l, leader.withLog(log, leader.durable()));
  }

  private void lead(Partition p, int l, Step step) {
    Member leader = p.get(l);
    int length = Logs.length(leader.log());
    step.to(
        p.with(l, leader.following(leader.term(), leader.disk())), () -> nameOf(l) + " crashes");
    if (leader.durable() < length) {
      int index = leader.durable() + 1;
      step.to(p.with(l, leader.withLog(leader.log(), index)), () -> nameOf(l) + " fsyncs " + index);
    }
    if (scope.has(Extra.PUBLISHES) && length < scope.entries() && !leader.isSpare()) {
      step.to(appended(p, l, Logs.PLAIN), () -> nameOf(l) + " appends " + (length + 1));
    }
    for (int f = 0; f < p.size(); f++) {
      Member follower = p.get(f);
      if (f != l
          && follower.takesPart()
          && follower.term() <= leader.term()
          && !p.absence().separates(l, f)) {
        replicate(p, l, f, step);
      }
    }
  }

  /** One step of a follower: it takes the leader's term, or a snapshot, or fsyncs one entry. */
  private void replicate(Partition p, int l, int f, Step step) {
    Member leader = p.get(l);
    Member follower = p.get(f);
    int shared = Logs.shared(follower.log(), leader.log());
    if (follower.term() < leader.term()) {
      step.to(
          p.with(f, follower.following(leader.term(), follower.log())),
          () -> nameOf(f) + " follows " + nameOf(l));
    } else if (shared < leader.start()) {
      if (maySendSnapshot(leader)) {
        Member filled =
            follower
                .following(leader.term(), Logs.prefix(leader.log(), leader.start()))
                .startingAt(leader.start(), false);
        step.to(p.with(f, filled), () -> nameOf(f) + " installs the snapshot of " + nameOf(l));
      }
    } else if (follower.isSpare() && follower.log() == 0) {
      startAgain(p, l, f, step);
    } else if (shared < Logs.length(leader.log())) {
      step.to(
          p.with(f, follower.following(leader.term(), Logs.prefix(leader.log(), shared + 1))),
          () -> nameOf(f) + " fsyncs " + (shared + 1));
    }
  }

  /** A spare that went back to before it was made is given its start once more. */
  private void startAgain(Partition p, int l, int f, Step step) {
    Member leader = p.get(l);
    Member spare = p.get(f);
    int latest =
        leftOut == Rule.SPARE_THAT_WENT_BACK_KEEPS_ITS_START ? Integer.MAX_VALUE : spare.start();
    for (int i = spare.start(); i <= Math.min(latest, leader.commit()) && !leader.isSpare(); i++) {
      int start = i;
      Member started =
          spare.following(leader.term(), Logs.prefix(leader.log(), start)).startingAt(start, true);
      step.to(p.with(f, started), () -> nameOf(f) + " starts again, and lacks up to " + start);
    }
  }

  boolean maySendSnapshot(Member leader) {
    return !leader.isSpare() || leftOut == Rule.SPARE_SENDS_NO_SNAPSHOT;
  }

  /**
   * The members that the leader knows to have fsynced the index. It may not know of a lost disk.
   */
  static int acknowledging(Partition p, int l, int index) {
    Member leader = p.get(l);
    return p.those(
        m ->
            p.get(m).term() == leader.term()
                && p.get(m).status() != Status.IN_DOUBT
                && !p.absence().separates(l, m)
                && Logs.shared(p.get(m).disk(), leader.log()) >= index);
  }

  /** Each leader commits as soon as it can. To do so later would only allow it less. */
  Partition committed(Partition before) {
    Partition p = before;
    for (int l = 0; l < p.size(); l++) {
      Member leader = p.get(l);
      int memory = leftOut == Rule.MEMORY_IS_NO_DISK ? 1 << l : 0;
      int index = leader.leads() ? Logs.length(leader.log()) : 0;
      while (index > Math.max(0, leader.commit())
          && Logs.termAt(leader.log(), index) == leader.term()) {
        Voters voters = Logs.voters(leader.log());
        if (voters.isMajority(acknowledging(p, l, index) | memory)) {
          p = save(p.with(l, leader.withCommit(index)), Logs.prefix(leader.log(), index), voters);
          break;
        }
        index--;
      }
    }
    return p;
  }

  private static Partition save(Partition p, long log, Voters voters) {
    int shared = Logs.shared(log, p.saved());
    if (shared == Logs.length(log)) {
      return p;
    }
    return shared == Logs.length(p.saved())
        ? p.withSaved(log, voters)
        : p.breaking("a saved message is replaced");
  }
}
