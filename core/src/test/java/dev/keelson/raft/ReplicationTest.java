package dev.keelson.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicationTest {
  private final TestGroup group = TestGroup.ledByFirst();
  private final TestMember first = group.member(1);
  private final TestMember second = group.member(2);
  private final TestMember third = group.member(3);

  @Test
  void anyTwoDisksCommitAndOneDoesNot() {
    first.frozen = second.frozen = true;
    long index = first.propose();
    assertThat(group.deliver()).isEqualTo("1>2 Append [2]\n1>3 Append [2]\n3>1 AppendResponse\n");
    assertThat(first.commitIndex()).isLessThan(index);

    second.frozen = false;
    group.deliver();

    assertThat(first.commitIndex()).isEqualTo(index);
    assertThat(first.durableIndex()).isLessThan(index);
  }

  @Test
  void deposedLeadersEntriesAreReplacedAfterOneRejection() {
    propose(first, 20);
    group.cut(1, 2, 3);
    group.runMillis(500);
    propose(second, 3);
    group.runMillis(500);
    second.raft.transferTo(second.progressOf(3));
    group.runMillis(500);

    group.mend(1, 3);

    assertThat(group.deliver())
        .isEqualTo(
            """
            3>1 Probe at 6
            1>3 AppendRejected
            3>1 Probe at 1
            1>3 AppendResponse
            3>1 Append [2, 3, 4, 5, 6]
            1>3 AppendResponse
            """);
    assertThat(first.terms()).containsExactly(1L, 2L, 2L, 2L, 2L, 3L);
  }

  @Test
  void followerBehindTheStartOfTheLogIsInstalledAndSentAllThatIsKept() {
    group.cut(3, 1, 2);
    propose(first, 6);
    group.deliver();
    first.dropUpTo(5);

    group.mend(3, 1);

    assertThat(group.deliver())
        .isEqualTo(
            """
            1>3 Probe at 7
            3>1 AppendRejected
            1>3 InstallSnapshot
            3>1 AppendResponse
            1>3 Append [6, 7]
            3>1 AppendResponse
            """);
    assertThat(third.baseIndex()).isEqualTo(5);
    assertThat(third.commitIndex()).isEqualTo(7);
  }

  @Test
  void learnerCountsForNothingUntilItIsPromoted() {
    TestMember fourth = group.add(Membership.NONE);
    first.raft.changeMembership(first.raft.membership().withLearner(4), 1);
    assertThat(first.raft.canChangeMembership()).as("one change at a time").isFalse();
    group.deliver();
    second.frozen = third.frozen = true;
    long index = first.propose();
    group.deliver();
    assertThat(fourth.durableIndex()).isEqualTo(index);
    assertThat(first.commitIndex()).isLessThan(index);

    first.raft.changeMembership(first.raft.membership().withVoter(4), 1);
    group.deliver();
    assertThat(first.commitIndex()).as("two of four").isLessThan(index);

    second.frozen = false;
    group.deliver();
    assertThat(first.commitIndex()).isEqualTo(first.lastIndex());
    assertThat(first.raft.committedMembership().voters()).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void readIndexDoesNotWaitForAVoterThatHasBeenRemoved() {
    first.raft.changeMembership(first.raft.membership().without(3), 1);
    group.deliver();

    long round = first.raft.requestReadIndex();
    first.raft.changeMembership(first.raft.membership().without(2), 1);

    assertThat(first.confirmedRound).isEqualTo(round);
  }

  @Test
  void changeOfMembershipThatIsTruncatedIsUndone() {
    group.add(Membership.NONE);
    group.cut(4, 1, 2, 3);
    first.raft.changeMembership(first.raft.membership().withLearner(4), 1);
    group.cut(1, 2, 3);
    group.runMillis(500);
    assertThat(first.raft.membership().learners()).containsExactly(4L);

    group.mend(1, 2, 3);
    group.deliver();

    assertThat(first.raft.membership().learners()).isEmpty();
  }

  @Test
  void changeOfMembershipIsNotCommittedWithTheEntriesBeforeIt() {
    long index = first.propose();
    first.raft.changeMembership(first.raft.membership().without(3), 1);

    first.hears(2, new Message.AppendResponse(1, index, index));

    assertThat(first.commitIndex()).isEqualTo(index);
    assertThat(first.raft.committedMembership().voters()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void deposedLeaderSharesWithItsSuccessorOnlyWhatThatHasVerified() {
    long index = first.propose();

    first.hears(2, new Message.AppendEntries(2, 1, 1, 1, true, List.of()));

    assertThat(first.raft.sharesWithLeader(index - 1)).isTrue();
    assertThat(first.raft.sharesWithLeader(index)).isFalse();
  }

  private static void propose(TestMember leader, int entries) {
    for (int i = 0; i < entries; i++) {
      leader.propose();
    }
  }
}
