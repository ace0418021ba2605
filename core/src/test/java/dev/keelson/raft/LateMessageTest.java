package dev.keelson.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.raft.Message.AppendEntries;
import dev.keelson.raft.Message.AppendRejected;
import dev.keelson.raft.Message.InstallSnapshot;
import dev.keelson.raft.Message.StaleTerm;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Messages that were true when they were sent, or that come from a leader long deposed. */
class LateMessageTest {
  private static final ByteBuffer EMPTY = ByteBuffer.allocate(0);

  private final TestGroup group = TestGroup.ledByFirst();
  private final TestMember first = group.member(1);
  private final TestMember second = group.member(2);

  /**
   * The member followed a leader of term 4, but after its restart knows only its term ceiling and
   * its log.
   */
  @Test
  void restartedFollowerIgnoresALeaderThatContradictsWhatIsCommitted() {
    second.hears(1, new AppendEntries(4, 1, 1, 2, false, List.of(entry(2, 2))));
    second.restart(0);

    assertThat(second.hears(3, new AppendEntries(3, 2, 3, 1, true, List.of()))).isEmpty();
    assertThat(second.hears(3, new AppendEntries(3, 1, 1, 1, true, List.of(entry(2, 3)))))
        .isEmpty();
    assertThat(second.terms()).containsExactly(1L, 2L);
    assertThat(second.conflicts).containsOnly(new TestMember.Conflict(3, 2, false));
  }

  @Test
  void leaderThatHasCommittedAnotherEntryProvesDivergence() {
    second.hears(1, new AppendEntries(4, 1, 1, 2, false, List.of(entry(2, 2))));
    second.restart(0);

    assertThat(second.hears(3, new AppendEntries(3, 1, 1, 2, true, List.of(entry(2, 3)))))
        .isEmpty();

    assertThat(second.terms()).containsExactly(1L, 2L);
    assertThat(second.conflicts).containsExactly(new TestMember.Conflict(3, 2, true));
  }

  @Test
  void leaderElectedAfterACommitThatItLacksProvesDivergence() {
    second.hears(1, new AppendEntries(2, 1, 1, 2, false, List.of(entry(2, 2))));

    assertThat(second.hears(3, new AppendEntries(3, 1, 1, 1, true, List.of(entry(2, 3)))))
        .isEmpty();

    assertThat(second.terms()).containsExactly(1L, 2L);
    assertThat(second.conflicts).containsExactly(new TestMember.Conflict(3, 2, true));
  }

  @Test
  void restartedFollowerRefusesALeaderThatIsOlderThanItsLog() {
    second.hears(3, new AppendEntries(2, 1, 1, 1, false, List.of(entry(2, 2))));
    second.restart(0);

    assertThat(second.hears(1, new AppendEntries(1, 1, 1, 1, false, List.of(entry(2, 1)))))
        .containsExactly(new StaleTerm(2, false));
  }

  @Test
  void installTakesAwayNothingThatAFollowerHasAcknowledged() {
    second.hears(1, new AppendEntries(1, 1, 1, 1, false, List.of(entry(2, 1), entry(3, 1))));

    second.hears(1, installAt(2));
    assertThat(second.lastIndex()).as("it has the base").isEqualTo(3);

    second.hears(1, new AppendEntries(1, 3, 1, 3, false, List.of()));
    second.dropUpTo(3);
    second.hears(1, installAt(2));
    assertThat(second.lastIndex()).as("it is beyond the base").isEqualTo(3);
  }

  @Test
  void changeThatAnInstalledStateAlreadyIncludesIsNotMadeAgain() {
    Membership older = first.raft.membership().withLearner(4).at(6, 1);
    Membership newer = older.without(4).at(7, 2);
    ByteBuffer change = older.encode(ByteBuffer.allocate(older.encodedBytes())).flip();
    second.hears(1, new InstallSnapshot(1, 5, 1, 7, newer, EMPTY));

    second.hears(
        1,
        new AppendEntries(
            1, 5, 1, 7, false, List.of(new Entry(6, 1, Entry.Kind.MEMBERSHIP, 0, 0, change))));

    assertThat(second.raft.membership()).isEqualTo(newer);
  }

  @Test
  void installUndoesAChangeThatNeverCommitted() {
    Membership initial = first.raft.membership();
    first.raft.changeMembership(initial.without(3), 1);

    first.hears(2, new InstallSnapshot(2, 5, 2, 5, initial, EMPTY));

    assertThat(first.raft.membership()).isEqualTo(initial);
  }

  @Test
  void leaderStepsDownOnlyOnNewsOfALaterLeader() {
    first.hears(2, new StaleTerm(1, true));
    assertThat(first.raft.isLeader()).isTrue();

    first.hears(2, new StaleTerm(2, true));
    assertThat(first.raft.isLeader()).isFalse();
  }

  @Test
  void rejectionOfAnEarlierProbeIsNotAnsweredAgain() {
    first.propose();
    first.raft.onLinkChanged(2);
    var rejection = new AppendRejected(1, 2, 1, 1);

    assertThat(first.hears(2, rejection)).hasSize(1);
    assertThat(first.hears(2, rejection)).isEmpty();
  }

  private InstallSnapshot installAt(long baseIndex) {
    return new InstallSnapshot(1, baseIndex, 1, baseIndex, first.raft.membership(), EMPTY);
  }

  private static Entry entry(long index, long term) {
    return new Entry(index, term, Entry.Kind.DATA, 1, 0, EMPTY);
  }
}
