package dev.keelson.raft;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Who belongs to a group. Learners are sent the log, and count for nothing.
 *
 * @param index the entry that made it so; 0 for the founders
 * @param version the caller's number for the plan that it was following
 */
public record Membership(long index, long version, List<Long> voters, List<Long> learners) {
  public static final Membership NONE = new Membership(0, 0, List.of(), List.of());

  public boolean contains(long member) {
    return voters.contains(member) || learners.contains(member);
  }

  public List<Long> members() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  public boolean isMajority(LongPredicate agrees) {
    int count = 0;
    for (long voter : voters) {
      count += agrees.test(voter) ? 1 : 0;
    }
    return count > voters.size() / 2;
  }

  public Membership withLearner(long member) {
    return new Membership(index, version, voters, plus(learners, member));
  }

  public Membership withVoter(long member) {
    return new Membership(index, version, plus(voters, member), minus(learners, member));
  }

  public Membership without(long member) {
    return new Membership(index, version, minus(voters, member), minus(learners, member));
  }

  public Membership at(long newIndex, long newVersion) {
    return new Membership(newIndex, newVersion, voters, learners);
  }

  public int encodedBytes() {
    return 18 + 8 * (voters.size() + learners.size());
  }

  public ByteBuffer encode(ByteBuffer out) {
    out.putLong(index).putLong(version).put((byte) voters.size()).put((byte) learners.size());
    members().forEach(out::putLong);
    return out;
  }

  public static Membership decode(ByteBuffer in) {
    long index = in.getLong();
    long version = in.getLong();
    int voters = Byte.toUnsignedInt(in.get());
    int learners = Byte.toUnsignedInt(in.get());
    return new Membership(index, version, longs(in, voters), longs(in, learners));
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
