package dev.keelson.raft;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Who belongs to a group. Learners are sent the log, and count toward no majority.
 *
 * @param index the index of the entry that carried this membership; 0 for the initial one
 * @param version the version of the assignment that the leader was following. Raft only stores it.
 * @param swapping whether the last voter is taking the place of the one before it. The two share
 *     one vote, which counts only if both agree. That is joint consensus (thesis 4.3) for a single
 *     swap.
 */
public record Membership(
    long index, long version, List<Long> voters, List<Long> learners, boolean swapping) {
  public static final Membership NONE = initial(List.of());

  /** Stored in the top bit of the number of voters. */
  private static final int SWAPPING = 0x80;

  public static Membership initial(List<Long> initialVoters) {
    return new Membership(0, 0, initialVoters, List.of(), false);
  }

  public boolean contains(long member) {
    return voters.contains(member) || learners.contains(member);
  }

  public List<Long> members() {
    return learners.isEmpty() ? voters : Stream.concat(voters.stream(), learners.stream()).toList();
  }

  public boolean isMajority(LongPredicate agrees) {
    int count = 0;
    for (long voter : voters) {
      count += agrees.test(voter) ? 1 : 0;
    }
    if (swapping && (agrees.test(predecessor()) || agrees.test(successor()))) {
      count--;
    }
    return count > (voters.size() - (swapping ? 1 : 0)) / 2;
  }

  /** Only while swapping. */
  public long predecessor() {
    return voters.get(voters.size() - 2);
  }

  /** Only while swapping. */
  public long successor() {
    return voters.getLast();
  }

  public Membership withLearner(long member) {
    return new Membership(index, version, voters, plus(learners, member), swapping);
  }

  public Membership withVoter(long member) {
    Raft.check(!swapping, "a swap ends before other voters change");
    return new Membership(index, version, plus(voters, member), minus(learners, member), false);
  }

  /** Begins a swap. Removing the voter completes it, and removing the learner calls it off. */
  public Membership withSwap(long voter, long learner) {
    Membership both = without(voter).withVoter(voter).withVoter(learner);
    return new Membership(index, version, both.voters, both.learners, true);
  }

  public Membership without(long member) {
    boolean goesOn = swapping && member != predecessor() && member != successor();
    Raft.check(!goesOn || !voters.contains(member), "a swap ends before other voters change");
    return new Membership(index, version, minus(voters, member), minus(learners, member), goesOn);
  }

  public Membership at(long newIndex, long newVersion) {
    return new Membership(newIndex, newVersion, voters, learners, swapping);
  }

  public int encodedBytes() {
    return 18 + 8 * (voters.size() + learners.size());
  }

  public ByteBuffer encode(ByteBuffer out) {
    out.putLong(index).putLong(version);
    out.put((byte) (voters.size() | (swapping ? SWAPPING : 0))).put((byte) learners.size());
    members().forEach(out::putLong);
    return out;
  }

  public static Membership decode(ByteBuffer in) {
    long index = in.getLong();
    long version = in.getLong();
    byte counted = in.get();
    int voters = counted & (SWAPPING - 1);
    boolean swapping = (counted & SWAPPING) != 0;
    if (swapping && voters < 2) {
      throw new IllegalArgumentException("a swap takes two voters, not " + voters);
    }
    int learners = Byte.toUnsignedInt(in.get());
    return new Membership(index, version, longs(in, voters), longs(in, learners), swapping);
  }

  private static List<Long> longs(ByteBuffer in, int count) {
    var values = new ArrayList<Long>(count);
    while (values.size() < count) {
      values.add(in.getLong());
    }
    return List.copyOf(values);
  }

  private static List<Long> plus(List<Long> members, long member) {
    return Stream.concat(members.stream(), Stream.of(member)).toList();
  }

  private static List<Long> minus(List<Long> members, long member) {
    return members.stream().filter(other -> other != member).toList();
  }
}
