package dev.keelson.partition.spare;

import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One state of the model.
 *
 * @param saved the longest log that any leader has committed
 * @param savedBy the voters by which that leader counted, which need not be committed yet
 * @param trimmed the index up to which the messages have expired, or are in the bucket
 * @param elected a bit for each term that has had a leader
 * @param broken what the last step broke, if that cannot be seen from the rest
 */
record Partition(
    List<Member> members,
    long saved,
    Voters savedBy,
    int trimmed,
    int elected,
    int wipes,
    int rollbacks,
    Absence absence,
    @Nullable String broken) {
  /**
   * The time for which the controller has one member's node recorded as out.
   *
   * @param noter the member that may reboot with the note of this absence on its disk, which then
   *     also has the log's length and the term of that moment
   */
  record Absence(int absent, int shutOutBy, int noter, int notedLength, int notedTerm) {
    static final Absence NOT_YET = new Absence(-1, 0, -1, 0, 0);
    static final Absence OVER = new Absence(-2, 0, -1, 0, 0);

    boolean separates(int one, int other) {
      return (one == absent && (shutOutBy >> other & 1) != 0)
          || (other == absent && (shutOutBy >> one & 1) != 0);
    }

    Absence joinedBy(int member) {
      return absent < 0
          ? this
          : new Absence(absent, shutOutBy | 1 << member, noter, notedLength, notedTerm);
    }

    Absence forgottenBy(int member) {
      return absent < 0 ? this : new Absence(absent, shutOutBy & ~(1 << member), -1, 0, 0);
    }
  }

  Member get(int member) {
    return members.get(member);
  }

  int size() {
    return members.size();
  }

  /** The set of the members that meet the condition. */
  int those(IntPredicate condition) {
    int set = 0;
    for (int member = 0; member < size(); member++) {
      set |= condition.test(member) ? 1 << member : 0;
    }
    return set;
  }

  /** The voters of the committed membership, and of any that may yet be committed. */
  int possibleVoters() {
    int voters = Logs.voters(saved).all() | savedBy.all();
    for (Member member : members) {
      if (Logs.rank(member.log()) > Logs.rank(saved)) {
        voters |= Logs.voters(member.log()).all();
      }
    }
    return voters;
  }

  Partition with(int index, Member member) {
    Member[] all = members.toArray(new Member[0]);
    all[index] = member;
    return new Partition(
        List.of(all), saved, savedBy, trimmed, elected, wipes, rollbacks, absence, broken);
  }

  Partition withSaved(long log, Voters by) {
    return new Partition(members, log, by, trimmed, elected, wipes, rollbacks, absence, broken);
  }

  Partition withTrim(int index) {
    return new Partition(
        members, saved, savedBy, index, elected, wipes, rollbacks, absence, broken);
  }

  Partition withLeaderIn(int term) {
    String twice = (elected >> term & 1) != 0 ? "a term has two leaders" : broken;
    return new Partition(
        members, saved, savedBy, trimmed, elected | 1 << term, wipes, rollbacks, absence, twice);
  }

  Partition withFaults(int newWipes, int newRollbacks) {
    return new Partition(
        members, saved, savedBy, trimmed, elected, newWipes, newRollbacks, absence, broken);
  }

  Partition withAbsence(Absence next) {
    return new Partition(members, saved, savedBy, trimmed, elected, wipes, rollbacks, next, broken);
  }

  Partition breaking(String promise) {
    return new Partition(
        members, saved, savedBy, trimmed, elected, wipes, rollbacks, absence, promise);
  }

  /** Among a hundred million states, the chance that any two share one is 1 in 3,000. */
  long fingerprint() {
    long hash = mix(mix(0, saved), savedBy.before() * 32L + savedBy.after());
    hash = mix(hash, ((trimmed * 16L + elected) * 4 + wipes) * 8 + rollbacks * 2L);
    hash = mix(hash, (absence.absent * 32L + absence.shutOutBy) * 8 + absence.noter);
    hash = mix(hash, (absence.notedLength * 4L + absence.notedTerm) * 2 + (broken == null ? 0 : 1));
    for (Member member : members) {
      hash = mix(hash, member.fingerprint());
    }
    return hash;
  }

  static long mix(long hash, long value) {
    long mixed = hash + value + 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }

  static String nameOf(int member) {
    return "ABCDE".substring(member, member + 1);
  }

  static String namesOf(int set) {
    var names = new StringBuilder();
    for (int member = 0; set >> member != 0; member++) {
      names.append((set >> member & 1) == 0 ? "" : nameOf(member));
    }
    return names.toString();
  }
}
