package dev.keelson.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.raft.Message.AppendEntries;
import dev.keelson.raft.Message.InstallSnapshot;
import dev.keelson.raft.Message.PreVoteResponse;
import dev.keelson.raft.Message.RequestPreVote;
import dev.keelson.raft.Message.RequestVote;
import dev.keelson.raft.Message.StaleTerm;
import dev.keelson.raft.Message.TimeoutNow;
import dev.keelson.raft.Message.VoteGranted;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a member votes, and when it campaigns. All members start with one entry, of term 1. */
class VotingTest {
  private final TestGroup group = TestGroup.ledByFirst();
  private final TestMember first = group.member(1);
  private final TestMember second = group.member(2);
  private final TestMember third = group.member(3);

  @Test
  void memberNeitherVotesNorOffersToAboveItsCeiling() {
    second.ceiling = 5;
    second.raft.stepDown();

    assertThat(second.hears(3, new RequestPreVote(6, 1, 1)))
        .containsExactly(new PreVoteResponse(6, false, 1));
    assertThat(second.hears(3, new RequestVote(6, 1, 1))).isEmpty();
  }

  @Test
  void memberVotesOnceInATermAndOnlyForALogAsNewAsItsOwn() {
    assertThat(second.hears(1, new RequestVote(2, 0, 0))).isEmpty();
    assertThat(second.hears(3, new RequestVote(2, 1, 1))).containsExactly(new VoteGranted(2));
    assertThat(second.hears(1, new RequestVote(2, 1, 1))).isEmpty();
  }

  @Test
  void neitherCandidateNorVoterHelpsToStartAnotherElectionAtOnce() {
    third.raft.election.campaign();
    second.hears(3, new RequestVote(2, 1, 1));

    assertThat(List.of(second, third))
        .flatMap(member -> member.hears(1, new RequestPreVote(3, 1, 1)))
        .containsExactly(new PreVoteResponse(3, false, 2), new PreVoteResponse(3, false, 2));
  }

  @Test
  void memberOffersNoVoteInATermThatItHasReached() {
    second.restart(1_000);

    assertThat(second.hears(3, new RequestPreVote(1_000, 1, 1)))
        .containsExactly(new PreVoteResponse(1_000, false, 1_000));
  }

  @Test
  void preVoteForAnotherTermDoesNotCount() {
    second.raft.election.preVote();

    assertThat(second.hears(3, new PreVoteResponse(1, true, 0))).isEmpty();
    assertThat(second.hears(3, new PreVoteResponse(2, true, 1))).contains(new RequestVote(2, 1, 1));
  }

  @Test
  void memberThatOffersItsVoteEndsItsOwnPreVote() {
    second.raft.election.preVote();

    second.hears(3, new RequestPreVote(2, 2, 1));

    assertThat(second.hears(1, new PreVoteResponse(2, true, 1))).isEmpty();
  }

  @Test
  void preVoteThatWasRefusedForTheLeadersSakeIsGrantedWhenTheLeaderIsLost() {
    group.cut(1, 2);
    second.raft.election.preVote();
    assertThat(group.deliver()).contains("3>2 PreVote no");

    group.cut(1, 3);
    group.deliver();

    assertThat(second.raft.isEstablished()).isTrue();
  }

  @Test
  void leaderOfAnIdleGroupAnswersAPreVoteByShowingItself() {
    second.raft.stepDown();

    group.runMillis(500);

    assertThat(second.raft.leader()).isEqualTo(1);
  }

  @Test
  void memberThatMayHaveLostEntriesVotesForNoLogBelowItsFloorNotEvenItsOwn() {
    second.floorIndex = 2;
    second.raft.stepDown();

    assertThat(second.hears(3, new RequestPreVote(2, 1, 1)))
        .containsExactly(new PreVoteResponse(2, false, 1));
    second.raft.election.preVote();
    assertThat(second.hears(3, new PreVoteResponse(3, true, 1))).isEmpty();
    second.raft.election.campaign();
    assertThat(second.raft.isCandidate()).isFalse();
    assertThat(second.hears(3, new RequestVote(5, 1, 1))).isEmpty();
    assertThat(second.hears(1, new RequestVote(5, 2, 1))).containsExactly(new VoteGranted(5));
  }

  @Test
  void leaderThatAbstainsStaysOutOfTheNextElection() {
    first.raft.stepDownAndAbstain();

    group.runMillis(500);

    assertThat(second.raft.isEstablished()).isTrue();
  }

  @Test
  void replicaThatIsStillBeingFilledDoesNotCampaign() {
    second.hears(
        1, new InstallSnapshot(1, 5, 1, 7, second.raft.membership(), ByteBuffer.allocate(0)));
    group.cut(1, 2, 3);

    assertThat(group.runMillis(500)).doesNotContain("2>3 RequestPreVote");
  }

  @Test
  void replicaThatItsOwnLogDoesNotNameDoesNotCampaign() {
    TestMember outsider = group.add(first.raft.membership());
    var entry = new Entry(1, 1, Entry.Kind.LEADER, 0, 0, ByteBuffer.allocate(0));
    outsider.hears(1, new AppendEntries(1, 0, 0, 0, false, List.of(entry)));
    outsider.raft.stepDown();

    assertThat(outsider.hears(2, new RequestPreVote(2, 0, 0)))
        .containsExactly(new PreVoteResponse(2, false, 1));
  }

  @Test
  void successorCampaignsOnlyWithTheWholeLogAndAboveEveryTermThatItsLeaderHasSeen() {
    assertThat(second.hears(1, new TimeoutNow(1, 2, 1_000))).isEmpty();
    assertThat(second.hears(1, new TimeoutNow(1, 1, 1_000))).contains(new RequestVote(1_001, 1, 1));
  }

  @Test
  void leaderHandsOverOnlyToAVoterThatCouldWin() {
    group.add(Membership.NONE);
    first.raft.changeMembership(first.raft.membership().withLearner(4), 1);
    group.runMillis(500);
    third.ceiling = 1;

    assertThat(first.raft.followers())
        .filteredOn(first.raft::canTransferTo)
        .containsExactly(first.progressOf(2));
  }

  @Test
  void leaderThatIsHandingOverDoesNotCampaignAgainstItsSuccessor() {
    first.hears(3, new StaleTerm(1_000, false));
    group.runMillis(125);
    first.raft.transferTo(first.progressOf(2));

    String whileTheOrderIsOnItsWay = group.runMillisExcept(50, (to, _) -> to == 2);

    assertThat(whileTheOrderIsOnItsWay).doesNotContain("RequestVote");
  }
}
