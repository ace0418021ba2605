package dev.keelson.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.raft.Message.AppendEntries;
import dev.keelson.raft.Message.AppendResponse;
import dev.keelson.raft.Message.RequestVote;
import dev.keelson.raft.Message.VoteGranted;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The parts of the safety rules whose breach random runs seldom reach. */
class SafetyRulesTest {
  @Test
  void acknowledgmentOfAnEarlierTermCommitsNothing() {
    TestMember replica = new TestGroup().member(1);
    replica.getElected();
    replica.propose();
    var delayed = new AppendResponse(1, 2, 2);
    var rivalsFirst = new Entry(1, 2, Entry.Kind.LEADER, 0, 0, ByteBuffer.allocate(0));
    replica.raft.receive(3, new AppendEntries(2, 0, 0, 0, false, List.of(rivalsFirst)));
    replica.getElected();
    assertThat(replica.termAt(2)).isEqualTo(3);

    replica.raft.receive(2, delayed);
    assertThat(replica.commitIndex()).isZero();

    replica.raft.receive(2, new AppendResponse(3, 2, 2));
    assertThat(replica.commitIndex()).isEqualTo(2);
  }

  @Test
  void leaderSendsAgainWhatAFollowerLostInACrash() {
    TestMember replica = new TestGroup().member(1);
    replica.getElected();
    replica.propose();
    replica.raft.receive(2, new AppendResponse(1, 1, 2));

    replica.raft.onLinkChanged(2);
    replica.raft.receive(2, new AppendResponse(1, 1, 1));

    assertThat(replica.raft.followers().getFirst().nextIndex()).isEqualTo(2);
  }

  @Test
  void swapTakesAMajorityOfTheOldVotersAndOfTheNew() {
    for (int size = 1; size <= 5; size++) {
      var before = Membership.initial(LongStream.range(0, size).boxed().toList());
      Membership swap = before.withLearner(size).withSwap(0, size);
      for (int subset = 0; subset < 2 << size; subset++) {
        int bits = subset;
        LongPredicate agrees = member -> (bits >> member & 1) != 0;

        assertThat(swap.isMajority(agrees))
            .isEqualTo(before.isMajority(agrees) && swap.without(0).isMajority(agrees));
      }
    }
  }

  @Test
  void restartedReplicaHasAlreadyVotedInTheTermOfItsCeiling() {
    TestMember replica = new TestGroup().member(1);
    replica.restart(1_000);

    assertThat(replica.hears(2, new RequestVote(1_000, 0, 0))).isEmpty();

    assertThat(replica.hears(2, new RequestVote(1_001, 0, 0)))
        .containsExactly(new VoteGranted(1_001));
  }
}
