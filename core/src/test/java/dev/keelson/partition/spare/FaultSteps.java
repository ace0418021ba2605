package dev.keelson.partition.spare;

import static dev.keelson.partition.spare.Partition.nameOf;
import static dev.keelson.partition.spare.Partition.namesOf;

import dev.keelson.partition.spare.Member.Status;
import dev.keelson.partition.spare.Partition.Absence;
import dev.keelson.partition.spare.Scope.Extra;
import org.jspecify.annotations.Nullable;

/**
 * Wiped disks, reboots that may be rollbacks, absences, and the comparison of logs that follows a
 * reboot, as {@code LogComparison} makes it. Pauses, cuts and slow disks only keep steps from
 * happening, and so need none of their own.
 */
record FaultSteps(Scope scope, @Nullable Rule leftOut) {
  void from(Partition p, Step step) {
    boolean mayFail = !hasFaultyVoter(p);
    for (int i = 0; i < p.size(); i++) {
      int m = i;
      Member member = p.get(m);
      if (member.status() == Status.TRUSTED && mayFail && p.wipes() < scope.wipes()) {
        step.to(
            p.with(m, member.lost()).withFaults(p.wipes() + 1, p.rollbacks()),
            () -> nameOf(m) + " loses its disk");
      }
      if (member.status() == Status.TRUSTED && p.rollbacks() < scope.rollbacks()) {
        beginAbsence(p, m, step);
        if (mayFail) {
          rollBack(p.withFaults(p.wipes(), p.rollbacks() + 1), m, step);
        }
      }
      if (member.status() == Status.IN_DOUBT || member.status() == Status.BELOW_FLOOR) {
        compareLogs(p, m, step);
      }
    }
    if (p.absence().absent() >= 0) {
      step.to(p.withAbsence(Absence.OVER), () -> "the absence ends");
    }
  }

  /** Two disks that fail together are a lost majority, with or without spares. */
  private static boolean hasFaultyVoter(Partition p) {
    return (p.possibleVoters() & p.those(m -> p.get(m).isFaulty())) != 0;
  }

  private void beginAbsence(Partition p, int noter, Step step) {
    if (!scope.has(Extra.ABSENCE) || !p.absence().equals(Absence.NOT_YET)) {
      return;
    }
    int present = p.those(m -> p.get(m).takesPart());
    Member member = p.get(noter);
    for (int i = 0; i < p.size(); i++) {
      int absent = i;
      if (absent != noter && (present >> absent & 1) != 0) {
        int others = present & ~(1 << absent);
        step.to(
            p.withAbsence(new Absence(absent, others, noter, member.durable(), member.term())),
            () -> namesOf(others) + " shut " + nameOf(absent) + " out");
      }
    }
  }

  /** The oldest term that fits is the worst. A disk with the note has all from before the note. */
  private static void rollBack(Partition p, int m, Step step) {
    Member member = p.get(m);
    Absence absence = p.absence();
    if (member.isSpare()) {
      step.to(
          p.with(m, member.rolledBack(0, 1)).withAbsence(absence.forgottenBy(m)),
          () -> nameOf(m) + " goes back to before it was made");
    }
    for (int i = member.start(); i <= member.durable(); i++) {
      int length = i;
      int term = Math.max(1, Logs.termAt(member.log(), length));
      if (absence.noter() == m && length >= absence.notedLength()) {
        step.to(
            p.with(m, member.rolledBack(length, Math.max(term, absence.notedTerm()))),
            () -> nameOf(m) + " goes back to " + length + ", with the note");
      }
      step.to(
          p.with(m, member.rolledBack(length, term)).withAbsence(absence.forgottenBy(m)),
          () -> nameOf(m) + " goes back to " + length);
    }
  }

  private void compareLogs(Partition p, int m, Step step) {
    Member member = p.get(m);
    int present = p.those(other -> p.get(other).status() == Status.TRUSTED);
    for (int subset = present; subset != 0; subset = (subset - 1) & present) {
      int reporters = subset;
      int named = Logs.voters(member.log()).all();
      for (int r = 0; r < p.size(); r++) {
        named |= (reporters >> r & 1) * Logs.voters(p.get(r).disk()).all();
      }
      long best = member.log();
      int term = member.term();
      for (int r = 0; r < p.size(); r++) {
        Member reporter = p.get(r);
        if (((reporters & named) >> r & 1) != 0) {
          if (counts(reporter, Rule.END_OF_A_SPARE_COUNTS_AFTER_A_REBOOT)
              && Logs.rank(reporter.disk()) > Logs.rank(best)) {
            best = reporter.disk();
          }
          if (counts(reporter, Rule.TERM_OF_A_SPARE_COUNTS_AFTER_A_REBOOT)) {
            term = Math.max(term, reporter.term());
          }
        }
      }
      if (areEnough(p, m, reporters, Logs.voters(best))) {
        Member compared =
            member.status() == Status.IN_DOUBT
                ? member.following(term, member.log()).withFloor(Logs.rank(best))
                : member.withFloor(Math.min(member.floor(), Logs.rank(best)));
        step.to(p.with(m, compared), () -> nameOf(m) + " compares logs with " + namesOf(reporters));
      }
    }
  }

  private boolean counts(Member reporter, Rule rule) {
    return !reporter.isSpare() || leftOut != rule;
  }

  /** A voter that has no log any more cannot report. Then all that the metadata names must. */
  private boolean areEnough(Partition p, int m, int reporters, Voters voters) {
    int silent = voters.all() & ~reporters & ~(1 << m);
    int inMetadata =
        p.those(
            other ->
                p.get(other).status() == Status.TRUSTED
                    && counts(p.get(other), Rule.METADATA_NAMES_EVERY_SPARE));
    return silent == 0
        || (!voters.contains(m) && voters.isMajority(reporters))
        || (inMetadata & ~reporters) == 0
        || haveWitnessesStoodIn(p, m, silent, voters);
  }

  private static boolean haveWitnessesStoodIn(Partition p, int m, int silent, Voters voters) {
    Absence absence = p.absence();
    return absence.noter() == m && silent == 1 << absence.absent() && voters.isMajority(~silent);
  }
}
