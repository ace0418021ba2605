package dev.keelson.partition.replica;

import dev.keelson.partition.replica.LogReport.End;
import dev.keelson.raft.Message;
import dev.keelson.raft.Message.AppendEntries;
import dev.keelson.raft.Message.PreVoteResponse;
import dev.keelson.raft.Message.RequestPreVote;
import dev.keelson.store.StoredLog;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the {@link LogReport}s of peers whose release has none. Asked for a pre-vote, such
 * a peer shows in one of four ways which log has all that it can have helped to commit:
 *
 * <ul>
 *   <li>It grants the pre-vote. Then this replica's log has.
 *   <li>It has a better log and no leader, so it asks for a pre-vote itself, and names its end.
 *   <li>It leads, and sends a probe. Any log has that reaches its term and its commit index.
 *   <li>It refuses, in a term no later than that of a leader which this replica has heard. Then the
 *       same holds of that leader (thesis 3.6.1).
 * </ul>
 */
final class InferredReports {
  private final StoredLog log;
  private @Nullable End ofLeader;
  private long highestVoterTerm;

  InferredReports(StoredLog log) {
    this.log = log;
  }

  RequestPreVote question(long ownTerm) {
    long term = Math.max(highestVoterTerm, ownTerm) + 1;
    return new RequestPreVote(term, ownEnd().index(), ownEnd().term());
  }

  /** Must be shown the leaders of every release. Null if the message says too little. */
  @Nullable LogReport from(long member, Message message, long recoveryVersion) {
    End end = null;
    long term = message.term();
    switch (message) {
      case RequestPreVote request -> {
        end = new End(request.lastTerm(), request.lastIndex());
        term = request.term() - 1;
      }
      case AppendEntries append -> {
        end = new End(append.term(), append.commit());
        ofLeader = ofLeader == null || ofLeader.isBefore(end) ? end : ofLeader;
      }
      case PreVoteResponse vote -> {
        term = vote.voterTerm();
        highestVoterTerm = Math.max(highestVoterTerm, term);
        if (vote.granted()) {
          end = ownEnd();
        } else if (ofLeader != null && term <= ofLeader.term()) {
          end = ofLeader;
        }
      }
      default -> {}
    }
    return end == null ? null : LogReport.inferred(log.id(), member, recoveryVersion, term, end);
  }

  private End ownEnd() {
    return new End(log.termAt(log.lastIndex()), log.lastIndex());
  }
}
