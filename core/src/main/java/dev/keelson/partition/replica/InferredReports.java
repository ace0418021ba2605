package dev.keelson.partition.replica;

import dev.keelson.partition.replica.LogReport.End;
import dev.keelson.raft.Host;
import dev.keelson.raft.Message;
import dev.keelson.raft.Message.AppendEntries;
import dev.keelson.raft.Message.PreVoteResponse;
import dev.keelson.raft.Message.RequestPreVote;
import dev.keelson.raft.Message.StaleTerm;
import dev.keelson.raft.Raft;
import dev.keelson.store.StoredLog;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the {@link LogReport}s of peers whose release has none. Asked for a pre-vote, such
 * a peer shows in one of four ways which log has all that it can have helped to commit:
 *
 * <ul>
 *   <li>It grants the pre-vote. Then any log has that reaches the end which the question claimed.
 *   <li>It has a better log and no leader, so it asks for a pre-vote itself, and names its end.
 *   <li>It leads, and sends a probe. Any log has that reaches its term and its commit index.
 *   <li>It refuses, in a term no later than that of a leader which this replica has heard. Then the
 *       same holds of that leader (thesis 3.6.1).
 * </ul>
 *
 * None of those names the peer's voters, and a peer with a frozen disk may show nothing. So a peer
 * that has no leader is also asked for its log as a recovery would ask: see {@link
 * LogReport#listed}. One that has a leader does not answer that. But a leader that is elected while
 * this replica stays silent has all that was ever committed, whoever its voters are.
 */
final class InferredReports {
  private final StoredLog log;
  private @Nullable End ofLeader;
  private long leader = Raft.NOBODY;

  /** The first term that has been won since this replica began to listen. */
  private long termWonSince = Long.MAX_VALUE;

  /** A term beyond which each member had not yet campaigned when it was first heard. */
  private final Map<Long, Long> firstTerms = new TreeMap<>();

  private final Map<Long, Long> voterTerms = new TreeMap<>();

  /** The end that each member named when it last asked for a pre-vote. */
  private final Map<Long, End> namedEnds = new TreeMap<>();

  /** The best end claimed to each member. A grant does not say which question it answers. */
  private final Map<Long, End> claims = new TreeMap<>();

  InferredReports(StoredLog log) {
    this.log = log;
  }

  /**
   * A peer with a frozen disk cannot campaign, so it must be able to grant. The question is for the
   * term just after its own, and claims the best log heard of. A peer that does campaign is told of
   * this log alone, since a grant would end its campaign.
   */
  RequestPreVote question(long member) {
    End claim =
        namedEnds.containsKey(member)
            ? ownEnd()
            : namedEnds.values().stream().reduce(ownEnd(), InferredReports::max);
    claims.merge(member, claim, InferredReports::max);
    long term = voterTerms.getOrDefault(member, ownEnd().term()) + 1;
    return new RequestPreVote(term, claim.index(), claim.term());
  }

  /** Must be shown the leaders of every release. Null if the message says too little. */
  @Nullable LogReport from(long member, Message message, long recoveryVersion) {
    End end = null;
    long term = message.term();
    switch (message) {
      case RequestPreVote request -> {
        end = new End(request.lastTerm(), request.lastIndex());
        term = request.term() - 1;
        namedEnds.put(member, end);
      }
      case AppendEntries append -> {
        end = new End(append.term(), append.commit());
        if (ofLeader == null || ofLeader.isBefore(end)) {
          ofLeader = end;
          leader = member;
        }
        if (term > firstTerms.getOrDefault(member, term)) {
          termWonSince = Math.min(termWonSince, term);
        }
      }
      case PreVoteResponse vote -> {
        term = vote.voterTerm();
        voterTerms.put(member, term);
        if (vote.granted()) {
          // The claimed end may be lost yet, and must not then hide what the member has said.
          End granted = max(claims.getOrDefault(member, ownEnd()), ownEnd());
          End named = namedEnds.getOrDefault(member, granted);
          end = named.isBefore(granted) ? named : granted;
        } else if (ofLeader != null && term <= ofLeader.term()) {
          end = ofLeader;
        }
      }
      default -> {
        return null;
      }
    }
    firstTerms.putIfAbsent(member, term);
    return end == null ? null : LogReport.inferred(log.id(), member, recoveryVersion, term, end);
  }

  /** Null until the member has answered a question. */
  @Nullable Long termOf(long member) {
    return voterTerms.get(member);
  }

  /** Whether a log with this end is known to have all that this replica can have forgotten. */
  boolean followsLaterElection(End end) {
    return end.term() >= termWonSince;
  }

  /**
   * Has the last leader stand again, as it does for any follower that has restarted. Either it wins
   * without this replica, or the peers are left with no leader, and describe their logs.
   */
  void askForElection(Host host) {
    if (ofLeader != null) {
      host.send(leader, new StaleTerm(ofLeader.term() + 1, false));
    }
  }

  private static End max(End one, End other) {
    return one.isBefore(other) ? other : one;
  }

  private End ownEnd() {
    return new End(log.termAt(log.lastIndex()), log.lastIndex());
  }
}
