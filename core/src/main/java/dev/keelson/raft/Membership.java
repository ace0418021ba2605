package dev.keelson.raft;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who belongs to a group. Learners are sent the log, and count toward no majority.
 *
 * @param index the index of the entry that carried this membership; 0 for the initial one
 * @param version the version of the assignment that the leader was following. Raft only stores it.
 * @param swapping whether the last voter is taking the place of the one before it. The two share
 *     one vote, which counts only if both agree. That is joint consensus (thesis 4.3) for a single
 *     swap.
 * @param spares the members that may lack the log's history
 */
public record Membership(
    long index,
    long version,
    List<Long> voters,
    List<Long> learners,
    boolean swapping,
    List<Spare> spares) {
  /**
   * A member whose log may begin after the committed entry {@code index}, whose records end at
   * {@code offset}. Its acknowledgments vouch for nothing up to there.
   */
  public record Spare(long member, long index, long offset) {}

  public static final Membership NONE = initial(List.of());

  /** Stored in the top bit of the number of voters. */
  private static final int SWAPPING = 0x80;

  /** Stored in the top bit of the number of learners, from feature level 7 on. */
  private static final int HAS_SPARES = 0x80;

  public Membership(
      long index, long version, List<Long> voters, List<Long> learners, boolean swapping) {
    this(index, version, voters, learners, swapping, List.of());
  }

  public static Membership initial(List<Long> initialVoters) {
    return new Membership(0, 0, initialVoters, List.of(), false);
  }

  public boolean contains(long member) {
    return voters.contains(member) || learners.contains(member);
  }

  public List<Long> members() {
    return learners.isEmpty() ? voters : Stream.concat(voters.stream(), learners.stream()).toList();
  }

  public @Nullable Spare spare(long member) {
    for (Spare spare : spares) {
      if (spare.member == member) {
        return spare;
      }
    }
    return null;
  }

  public Stream<Spare> votingSpares() {
    return spares.stream().filter(spare -> voters.contains(spare.member));
  }

  public boolean isSpare(long member) {
    return spare(member) != null;
  }

  boolean hasVotersOf(Membership other) {
    return voters.equals(other.voters) && swapping == other.swapping;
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

  /** What the membership will be once the swap under way, if any, is complete. */
  public Membership afterSwap() {
    return swapping ? without(predecessor()) : this;
  }

  /** The sets of voters that must each give a majority: during a swap, the old and the new. */
  public List<List<Long>> electorates() {
    return swapping
        ? List.of(minus(voters, successor()), minus(voters, predecessor()))
        : List.of(voters);
  }

  public Membership withLearner(long member) {
    return new Membership(index, version, voters, plus(learners, member), swapping, spares);
  }

  /** A spare joins as a learner. */
  public Membership withSpare(Spare spare) {
    return withLearner(spare.member).withSpares(plus(spares, spare));
  }

  /** For a spare that has come to lack nothing. */
  public Membership withWhole(long member) {
    return withSpares(spares.stream().filter(spare -> spare.member != member).toList());
  }

  private Membership withSpares(List<Spare> others) {
    return new Membership(index, version, voters, learners, swapping, others);
  }

  public Membership withVoter(long member) {
    Raft.check(!swapping, "a swap ends before other voters change");
    return new Membership(
        index, version, plus(voters, member), minus(learners, member), false, spares);
  }

  /** Begins a swap. Removing the voter completes it, and removing the learner calls it off. */
  public Membership withSwap(long voter, long learner) {
    Membership both = without(voter).withVoter(voter).withVoter(learner);
    return new Membership(index, version, both.voters, both.learners, true, spares);
  }

  public Membership without(long member) {
    boolean goesOn = swapping && member != predecessor() && member != successor();
    Raft.check(!goesOn || !voters.contains(member), "a swap ends before other voters change");
    return new Membership(
            index, version, minus(voters, member), minus(learners, member), goesOn, spares)
        .withWhole(member);
  }

  /** As {@link #without}, but the voter stays as a learner. */
  public Membership withoutVoteOf(long voter) {
    return without(voter).withLearner(voter).withSpares(spares);
  }

  public Membership at(long newIndex, long newVersion) {
    return new Membership(newIndex, newVersion, voters, learners, swapping, spares);
  }

  public int encodedBytes() {
    return 18
        + 8 * (voters.size() + learners.size())
        + (spares.isEmpty() ? 0 : 1 + 24 * spares.size());
  }

  public ByteBuffer encode(ByteBuffer out) {
    out.putLong(index).putLong(version);
    out.put((byte) (voters.size() | (swapping ? SWAPPING : 0)));
    out.put((byte) (learners.size() | (spares.isEmpty() ? 0 : HAS_SPARES)));
    members().forEach(out::putLong);
    if (!spares.isEmpty()) {
      out.put((byte) spares.size());
      spares.forEach(spare -> out.putLong(spare.member).putLong(spare.index).putLong(spare.offset));
    }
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
    byte learners = in.get();
    var membership =
        new Membership(
            index, version, longs(in, voters), longs(in, learners & (HAS_SPARES - 1)), swapping);
    for (int left = (learners & HAS_SPARES) == 0 ? 0 : in.get(); left > 0; left--) {
      var spare = new Spare(in.getLong(), in.getLong(), in.getLong());
      if (!membership.contains(spare.member) || spare.index < 0 || spare.offset < 0) {
        throw new IllegalArgumentException("no membership can have " + spare);
      }
      membership = membership.withSpares(plus(membership.spares, spare));
    }
    return membership;
  }

  private static List<Long> longs(ByteBuffer in, int count) {
    var values = new ArrayList<Long>(count);
    while (values.size() < count) {
      values.add(in.getLong());
    }
    return List.copyOf(values);
  }

  private static <T> List<T> plus(List<T> members, T member) {
    return Stream.concat(members.stream(), Stream.of(member)).toList();
  }

  private static List<Long> minus(List<Long> members, long member) {
    return members.stream().filter(other -> other != member).toList();
  }
}
