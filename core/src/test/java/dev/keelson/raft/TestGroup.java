package dev.keelson.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Voters numbered from 1, usually three, and any members that are added. Only the test moves their
 * messages and their time.
 */
final class TestGroup {
  private static final long TICK_NANOS = 25_000_000;

  private record Envelope(long from, long to, Message message) {}

  private final List<TestMember> members = new ArrayList<>();
  private final ArrayDeque<Envelope> inFlight = new ArrayDeque<>();
  private final Set<Set<Long>> cutLinks = new HashSet<>();
  private long nanos;

  TestGroup() {
    this(3);
  }

  TestGroup(int voters) {
    while (members.size() < voters) {
      add(Membership.initial(LongStream.rangeClosed(1, voters).boxed().toList()));
    }
  }

  /** A group that member 1 has led, in term 1, for long enough that all is quiet. */
  static TestGroup ledByFirst() {
    var group = new TestGroup();
    group.runMillis(500);
    return group;
  }

  TestMember add(Membership known) {
    members.add(new TestMember(this, members.size() + 1, known));
    return members.getLast();
  }

  TestMember member(long id) {
    return members.get((int) id - 1);
  }

  long nanos() {
    return nanos;
  }

  boolean isLinked(long one, long other) {
    return one == other || !cutLinks.contains(Set.of(one, other));
  }

  void post(long from, long to, Message message) {
    if (isLinked(from, to)) {
      inFlight.addLast(new Envelope(from, to, message));
    }
  }

  /** Delivers all that is in flight, and all that follows. Returns a line for each message. */
  String deliver() {
    return deliverExcept((_, _) -> false);
  }

  /** Loses the messages that match, by receiver and content: a link must be cut soon after. */
  String deliverExcept(BiPredicate<Long, Message> lost) {
    var transcript = new ArrayList<Envelope>();
    members.forEach(TestMember::work);
    while (!inFlight.isEmpty()) {
      Envelope letter = inFlight.removeFirst();
      if (lost.test(letter.to, letter.message)) {
        continue;
      }
      transcript.add(letter);
      member(letter.to).raft.receive(letter.from, letter.message);
      member(letter.to).work();
    }
    return transcript.stream().map(TestGroup::line).collect(Collectors.joining());
  }

  String runMillis(long millis) {
    return runMillisExcept(millis, (_, _) -> false);
  }

  String runMillisExcept(long millis, BiPredicate<Long, Message> lost) {
    var transcript = new StringBuilder();
    for (long endNanos = nanos + millis * 1_000_000; nanos < endNanos; ) {
      nanos += TICK_NANOS;
      members.forEach(member -> member.raft.tick());
      transcript.append(deliverExcept(lost));
    }
    return transcript.toString();
  }

  /** Takes down a member's links to {@code others}. What was on its way there is lost. */
  void cut(long id, long... others) {
    for (long other : others) {
      cutLinks.add(Set.of(id, other));
      inFlight.removeIf(letter -> !isLinked(letter.from, letter.to));
      announce(id, other);
    }
  }

  void mend(long id, long... others) {
    for (long other : others) {
      cutLinks.remove(Set.of(id, other));
      announce(id, other);
    }
  }

  private void announce(long one, long other) {
    member(one).raft.onLinkChanged(other);
    member(other).raft.onLinkChanged(one);
  }

  private static String line(Envelope letter) {
    String what =
        switch (letter.message) {
          case Message.AppendEntries append when append.probe() -> "Probe at " + append.prevIndex();
          case Message.AppendEntries append ->
              "Append " + append.entries().stream().map(Entry::index).toList();
          case Message.PreVoteResponse vote -> vote.granted() ? "PreVote yes" : "PreVote no";
          case Message other -> other.getClass().getSimpleName();
        };
    return "%d>%d %s\n".formatted(letter.from, letter.to, what);
  }
}
