package dev.keelson.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ElectionTest {
  private final TestGroup group = TestGroup.ledByFirst();
  private final TestMember first = group.member(1);
  private final TestMember second = group.member(2);
  private final TestMember third = group.member(3);

  @Test
  void newGroupPreVotesVotesAndCommitsAnOpeningEntry() {
    var fresh = new TestGroup();
    fresh.cut(3, 1, 2);

    assertThat(fresh.runMillis(25))
        .isEqualTo(
            """
            1>2 RequestPreVote
            2>1 PreVote yes
            1>2 RequestVote
            2>1 VoteGranted
            1>2 Probe at 0
            2>1 AppendResponse
            1>2 Append [1]
            2>1 AppendResponse
            1>2 Append []
            """);
    assertThat(fresh.member(1).raft.isEstablished()).isTrue();
  }

  @Test
  void groupWithALeaderIsSilent() {
    assertThat(group.runMillis(60_000)).isEmpty();
  }

  @Test
  void memberThatLosesOnlyItsLinkToTheLeaderCannotDeposeIt() {
    group.cut(3, 1);

    assertThat(group.runMillis(2_000).lines()).containsOnly("3>2 RequestPreVote", "2>3 PreVote no");

    group.mend(3, 1);
    group.deliver();
    assertThat(third.raft.leader()).isEqualTo(1);
    assertThat(third.raft.term()).isEqualTo(1);
  }

  @Test
  void leaderThatReachesNoMajorityStepsDownAndIsReplaced() {
    group.cut(1, 2);
    assertThat(first.raft.isLeader()).isTrue();

    group.cut(1, 3);
    assertThat(first.raft.isLeader()).isFalse();

    group.runMillis(2_000);
    assertThat(second.raft.isEstablished()).isTrue();
    assertThat(first.raft.term()).as("alone, it starts no election").isEqualTo(1);
  }

  @Test
  void leaderStepsDownIfItsMajorityNeedsAMemberThatNeverAnswers() {
    group.add(Membership.NONE);
    first.raft.changeMembership(first.raft.membership().withVoter(4), 1);
    group.cut(3, 1, 2, 4);

    group.runMillisExcept(2_000, (to, _) -> to == 4);

    assertThat(first.raft.isLeader()).isFalse();
  }

  @Test
  void leaderThatGetsANewMemberIdLeadsNoLonger() {
    first.raft.rename(9);

    assertThat(first.raft.isLeader()).isFalse();
  }

  @Test
  void memberThatLacksACommittedEntryGivesWayToOneThatHasIt() {
    group.cut(2, 1, 3);
    first.propose();
    group.deliver();

    group.cut(1, 3);
    group.mend(2, 3);

    assertThat(group.runMillis(75))
        .startsWith(
            """
            2>3 RequestPreVote
            3>2 PreVote no
            3>2 RequestPreVote
            2>3 PreVote yes
            """);
    assertThat(third.raft.isEstablished()).isTrue();
    assertThat(second.terms()).containsExactly(1L, 1L, 2L);
  }

  @Test
  void handOverNeedsNoDiskAndNoPreVote() {
    first.frozen = second.frozen = third.frozen = true;
    first.propose();

    first.raft.transferTo(first.progressOf(3));
    assertThat(first.raft.isAccepting()).isFalse();

    assertThat(group.deliver())
        .containsSubsequence(
            "1>3 Append [2]", "1>3 TimeoutNow", "3>1 RequestVote", "1>3 VoteGranted")
        .doesNotContain("PreVote");
    assertThat(third.raft.isLeader()).isTrue();
    assertThat(third.terms()).containsExactly(1L, 1L, 2L);
  }

  @Test
  void leaderTakesNoEntryThatALateSuccessorWouldCutOff() {
    first.raft.transferTo(first.progressOf(3));

    first.raft.role().tick(first.nanos() + 250_000_000);
    assertThat(first.raft.isAccepting()).isFalse();

    first.raft.role().tick(first.nanos() + 300_000_000);
    assertThat(first.raft.isAccepting()).as("the successor may have ignored the order").isTrue();
  }

  @Test
  void leaderWhoseSuccessorVanishesSoonTakesEntriesAgain() {
    first.raft.transferTo(first.progressOf(3));
    group.cut(3, 1, 2);

    group.runMillis(75);

    assertThat(first.raft.isAccepting()).isTrue();
    assertThat(first.raft.term()).isEqualTo(1);
  }

  @Test
  void leaderServesOnWhileAFollowerRestartsAndReelectsItselfOnceCeilingsAllow() {
    first.ceiling = second.ceiling = third.ceiling = 1_000;
    group.cut(3, 1, 2);
    third.restart(1_000);
    group.mend(3, 1, 2);
    assertThat(group.deliver()).isEqualTo("1>3 Probe at 1\n3>1 StaleTerm\n");

    long index = first.propose();
    group.runMillis(1_000);
    assertThat(first.commitIndex()).isEqualTo(index);
    assertThat(first.raft.term()).isEqualTo(1);

    first.ceiling = second.ceiling = 2_000;
    group.runMillis(50);

    assertThat(first.raft.isEstablished()).isTrue();
    assertThat(third.terms()).containsExactly(1L, 1L, 1_001L);
  }

  /** Members 1 and 5 reach only each other and member 2, and their ceilings are too low. */
  @Test
  void memberThatCampaignsInAHighTermDoesNotGiveWayToARivalInALowOne() {
    var five = new TestGroup(5);
    five.runMillis(500);
    five.member(1).ceiling = five.member(5).ceiling = 100;
    five.cut(1, 2, 3, 4, 5);
    five.cut(5, 3, 4);
    five.member(3).restart(1_000);
    five.member(4).restart(1_000);
    five.member(2).raft.election.preVote();
    five.runMillis(100);

    five.mend(1, 2, 5);
    five.runMillis(600);

    assertThat(five.member(2).terms()).containsExactly(1L, 1_001L);
  }

  @Test
  void learnerWithTheNewestLogBreaksADeadlockAndThenStepsDown() {
    TestMember learner = deadlockThatOnlyALearnerCanBreak();

    group.runMillis(5_000);

    assertThat(first.raft.isEstablished() || third.raft.isEstablished()).isTrue();
    assertThat(learner.raft.isLeader()).isFalse();
  }

  @Test
  void learnerThatLeadsTakesNoEntriesAndDoesNotCountItsOwnDisk() {
    TestMember learner = deadlockThatOnlyALearnerCanBreak();
    long committed = learner.commitIndex();
    third.frozen = true;

    group.runMillis(5_000);

    assertThat(first.raft.leader()).isEqualTo(4);
    assertThat(first.durableIndex()).isEqualTo(learner.lastIndex());
    assertThat(learner.commitIndex()).as("one voter of three has it").isEqualTo(committed);
    assertThat(learner.raft.isAccepting()).isFalse();
  }

  /** One voter's log is too short, and the other needs the vote of a learner whose log is newer. */
  private TestMember deadlockThatOnlyALearnerCanBreak() {
    TestMember learner = group.add(Membership.NONE);
    first.raft.changeMembership(first.raft.membership().withLearner(4), 1);
    group.runMillis(500);
    first.raft.changeMembership(first.raft.membership().withSwap(3, 4), 1);
    group.cut(1, 2, 3, 4);
    second.raft.election.campaign();
    group.deliverExcept((to, message) -> to == 3 && message instanceof Message.AppendEntries);
    assertThat(learner.raft.lastTerm()).isGreaterThan(first.raft.lastTerm());

    group.cut(2, 3, 4);
    group.mend(1, 3, 4);
    return learner;
  }
}
