package dev.keelson.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** The rules of journal/spares-model.md that Raft keeps. A leads, and D and E are newcomers. */
class SpareRulesTest {
  private static final long A = 1;
  private static final long B = 2;
  private static final long C = 3;
  private static final long D = 4;
  private static final long E = 5;

  private final TestGroup group = TestGroup.ledByFirst();
  private final TestMember leader = group.member(A);
  private final Raft raft = leader.raft;

  SpareRulesTest() {
    group.add(Membership.NONE);
    group.add(Membership.NONE);
    save();
  }

  @Test
  void spareStartsWhereTheMembershipSaysHoweverLateItAnswers() {
    group.cut(A, D);
    long start = addSpare(D);
    save();

    group.mend(A, D);
    group.runMillis(100);

    assertThat(group.member(D).baseIndex()).isEqualTo(start);
    assertThat(group.member(D).lastIndex()).isEqualTo(leader.lastIndex());
    assertThat(group.member(D).lacksHistory()).isTrue();
  }

  @Test
  void spareReplacesOnlyTheVoterThatHasNotFsyncedWhatItLacks() {
    group.member(B).frozen = true;
    save();
    addSpare(D);

    assertThat(maySwap(B, D)).isTrue();
    assertThat(maySwap(C, D)).isFalse();
    assertThatThrownBy(() -> change(now().withSwap(C, D))).hasMessageContaining("on a majority");

    group.member(B).frozen = false;
    group.deliver();
    assertThat(maySwap(C, D)).isTrue();
  }

  @Test
  void leaderHoldsHistoryOnlyByItsOwnDisk() {
    leader.frozen = true;
    save();
    addSpare(D);
    assertThat(maySwap(C, D)).isFalse();

    leader.frozen = false;
    assertThat(maySwap(C, D)).isTrue();
  }

  @Test
  void holderCountsOnlyByWhatItHasSaidOnItsPresentLink() {
    long start = addSpare(D);
    assertThat(maySwap(C, D)).isTrue();

    group.cut(A, B);
    assertThat(leader.progressOf(B).durableIndex()).isGreaterThanOrEqualTo(start);
    assertThat(maySwap(C, D)).isFalse();

    group.mend(A, B);
    group.deliver();
    assertThat(maySwap(C, D)).isTrue();
  }

  @Test
  void oldReplicaReplacesAWholeVoterOnlyOnceItHasWhatTheSpareLacks() {
    group.member(C).frozen = true;
    save();
    addSpare(D);
    swap(C, D);

    assertThat(maySwap(D, C)).isTrue();
    assertThat(maySwap(B, C)).isFalse();

    group.member(C).frozen = false;
    group.deliver();
    assertThat(maySwap(B, C)).isTrue();
  }

  @Test
  void secondSpareReplacesOnlyTheFirst() {
    addSpare(D);
    swap(C, D);
    addSpare(E);

    assertThat(maySwap(B, E)).isFalse();
    assertThat(maySwap(D, E)).isTrue();
  }

  @Test
  void wholeVoterBesideASpareIsSwappedAndNeverRemovedFirst() {
    addSpare(D);
    swap(C, D);
    change(now().withLearner(E));

    assertThat(raft.keepsHistory(now().without(B))).isFalse();
    assertThat(maySwap(B, E)).isTrue();
  }

  @Test
  void newLeaderBeginsASwapBeforeItsFirstCommitAndMovesNoMajority() {
    addSpare(D);
    group.runMillis(200);
    leader.frozen = true;
    group.member(C).frozen = true;
    raft.transferTo(leader.progressOf(B));
    group.deliver();
    Raft next = group.member(B).raft;
    assertThat(next.isAccepting() && !next.isEstablished()).isTrue();

    assertThat(next.canChangeTo(next.membership().withVoter(D))).isFalse();
    assertThat(next.canChangeTo(next.membership().without(C))).isFalse();
    next.changeMembership(next.membership().withSwap(C, D), 0);
    group.deliver();
    assertThat(next.isEstablished()).as("the spare is no majority with the leader").isFalse();
    assertThat(next.canChangeTo(next.membership().withoutVoteOf(C))).isFalse();

    group.member(C).frozen = false;
    group.deliver();
    assertThat(next.canChangeTo(next.membership().withoutVoteOf(C))).isTrue();
  }

  /** B has heard neither of the last commit nor of the spare, and so names an earlier start. */
  @Test
  void spareThatAnEarlierLeaderStartedNeedsHoldersOfAllThatItReallyLacks() {
    long saved = leader.propose();
    group.deliverExcept((to, _) -> to == C);
    raft.changeMembership(now().withSpare(new Membership.Spare(D, saved, 1)), 0);
    group.deliverExcept((to, _) -> to == B || to == C);
    group.member(C).frozen = true;
    group.cut(A, B, C, D);
    Raft next = group.member(B).raft;
    next.election.campaign();
    group.deliver();

    long start = group.member(B).commitIndex();
    next.changeMembership(next.membership().withSpare(new Membership.Spare(D, start, 1)), 0);
    group.deliver();
    assertThat(group.member(D).baseIndex()).isEqualTo(saved).isGreaterThan(start);

    assertThat(next.keepsHistory(next.membership().withSwap(A, D)))
        .as("only B would have the saved entry")
        .isFalse();
    group.member(C).frozen = false;
    group.deliver();
    assertThat(next.keepsHistory(next.membership().withSwap(A, D))).isTrue();
  }

  /** A's change never reaches D, and B's reaches only D. A is then elected again. */
  @Test
  void spareThatALeaderInBetweenStartedNeedsHoldersOfAllThatItReallyLacks() {
    group.member(C).frozen = true;
    group.member(B).frozen = true;
    long saved = save();
    group.cut(A, D);
    raft.changeMembership(now().withSpare(new Membership.Spare(D, saved - 1, 1)), 0);
    group.deliverExcept((to, _) -> to != A);
    group.member(B).frozen = false;
    group.deliverExcept((to, _) -> to != A);
    assertThat(leader.commitIndex()).isEqualTo(saved);
    group.member(B).raft.commit(saved); // B hears of the commit, and not of the change.
    group.cut(A, B, C);
    Raft between = group.member(B).raft;
    between.election.campaign();
    group.deliverExcept((_, message) -> message instanceof Message.AppendEntries);
    between.changeMembership(between.membership().withSpare(new Membership.Spare(D, saved, 1)), 0);
    group.deliverExcept((to, _) -> to == C);
    group.cut(B, C, D);

    group.mend(A, C, D);
    raft.election.sawTerm(between.term());
    raft.election.campaign();
    group.deliver();
    assertThat(now().spares()).containsExactly(new Membership.Spare(D, saved - 1, 1));
    assertThat(group.member(D).baseIndex()).isEqualTo(saved);

    assertThat(maySwap(B, D)).as("only A would have the saved entry").isFalse();
    group.member(C).frozen = false;
    group.deliver();
    assertThat(maySwap(B, D)).isTrue();
  }

  @Test
  void leaderHandsOverToNoSpare() {
    addSpare(D);
    swap(C, D);
    group.runMillis(200);

    assertThat(raft.canTransferTo(leader.progressOf(B))).isTrue();
    assertThat(raft.canTransferTo(leader.progressOf(D))).isFalse();
  }

  @Test
  void spareWithTheOnlyCopyIsElectedTakesNothingAndHandsOver() {
    addSpare(D);
    swap(C, D);
    group.cut(A, B);
    long saved = save();
    assertThat(leader.commitIndex()).isEqualTo(saved);
    Raft spare = group.member(D).raft;

    group.cut(A, C, D);
    group.runMillisExcept(
        2_000,
        (_, _) -> {
          assertThat(spare.isAccepting()).isFalse();
          return false;
        });

    assertThat(group.member(B).raft.isEstablished()).isTrue();
    assertThat(group.member(B).termAt(saved)).isEqualTo(1);
  }

  /** D shares its vote with C, which is behind D's start, and to which D may send no snapshot. */
  @Test
  void spareThatIsElectedDuringItsSwapHandsOverWithoutACommit() {
    group.cut(A, C);
    save();
    addSpare(D);
    raft.changeMembership(now().withSwap(C, D), 0);
    group.deliverExcept((to, _) -> to == B);
    long swapIndex = leader.lastIndex();

    group.cut(A, B, D);
    group.member(D).raft.election.campaign();
    group.deliver();
    assertThat(group.member(D).raft.isLeader()).isTrue();
    group.runMillis(200);

    assertThat(group.member(B).raft.isEstablished()).isTrue();
    assertThat(group.member(B).raft.membership().index()).isEqualTo(swapIndex);
  }

  @Test
  void membershipKeepsItsSparesThroughItsEncodingAndASwap() {
    long start = addSpare(D);
    swap(C, D);

    Membership read = Membership.decode(now().encode(ByteBuffer.allocate(200)).flip());

    assertThat(read).isEqualTo(now()).isEqualTo(group.member(B).raft.membership());
    assertThat(read.spares()).containsExactly(new Membership.Spare(D, start, 1));
  }

  private Membership now() {
    return raft.membership();
  }

  private long save() {
    long index = leader.propose();
    group.deliver();
    return index;
  }

  private long addSpare(long member) {
    long start = leader.commitIndex();
    change(now().withSpare(new Membership.Spare(member, start, 1)));
    return start;
  }

  private boolean maySwap(long voter, long learner) {
    return raft.keepsHistory(now().withSwap(voter, learner));
  }

  private void swap(long voter, long learner) {
    change(now().withSwap(voter, learner));
    change(now().withoutVoteOf(voter));
  }

  private void change(Membership next) {
    raft.changeMembership(next, 0);
    group.deliver();
  }
}
