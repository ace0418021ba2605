package dev.keelson.partition.leadership;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;

import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.replica.Replica;
import dev.keelson.peer.DurableMark;
import dev.keelson.peer.Introduction;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.transport.Service;
import dev.keelson.raft.Membership;
import dev.keelson.raft.Progress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells a learner which runs of the other members a majority of the voters have met, just before it
 * gets its vote. A clone takes part once it has met the voters of its time. A later voter that knew
 * nothing of it could form a majority with its original. See journal/clones.md.
 */
public final class Introductions {
  /** Far more than a round trip on a slow link. */
  private static final long TIMEOUT_NANOS = Nanos.seconds(5);

  private final LoopLinks links;
  private final Consumer<Replica> reconfigure;
  private final Set<Replica> underWay = new HashSet<>();

  /** Set only while its leader takes the next step, since a clone may start at any time. */
  private @Nullable Round finished;

  public Introductions(LoopLinks links, Consumer<Replica> reconfigure) {
    this.links = links;
    this.reconfigure = reconfigure;
  }

  /** Whether the leader may change to {@code next}. If not, it is called back when it may. */
  boolean allow(Replica leader, Membership next) {
    List<Long> voters = leader.raft().membership().voters();
    List<Long> newcomers = next.voters().stream().filter(each -> !voters.contains(each)).toList();
    if (newcomers.isEmpty()) {
      return true;
    }
    if (finished != null) {
      return finished.leader == leader && finished.told.containsAll(newcomers);
    }
    if (underWay.add(leader)) {
      new Round(leader, newcomers).askVoters();
    }
    return false;
  }

  private final class Round {
    final Replica leader;
    final List<Long> newcomers;
    final Membership membership;
    final long meetings = links.meetings();
    final List<DurableMark> runs = new ArrayList<>();
    final Set<Long> answered = new HashSet<>();
    final Set<Long> told = new HashSet<>();
    int calls;
    boolean hasEnded;

    Round(Replica leader, List<Long> newcomers) {
      this.leader = leader;
      this.newcomers = newcomers;
      membership = leader.raft().membership();
    }

    /** A voter that does not follow this leader may be an original that shuts it out. */
    void askVoters() {
      List<Integer> nodes = membership.members().stream().map(ReplicaSlot::nodeOf).toList();
      runs.addAll(links.laterRunsOf(nodes));
      calls++;
      for (long voter : membership.voters()) {
        if (leader.raft().isSelfOrFollower(voter, Progress::isStreaming)) {
          call(voter, new Introduction(List.of(), nodes), known -> onAnswer(voter, known));
        }
      }
      onCallEnded();
    }

    private void onAnswer(long voter, List<DurableMark> known) {
      if (membership.isMajority(answered::contains)) {
        return;
      }
      runs.addAll(known);
      answered.add(voter);
      if (membership.isMajority(answered::contains)) {
        newcomers.forEach(each -> call(each, new Introduction(runs, List.of()), _ -> onTold(each)));
      }
    }

    private void onTold(long newcomer) {
      told.add(newcomer);
      if (told.containsAll(newcomers)) {
        end();
        if (links.meetings() == meetings && leader.raft().membership().equals(membership)) {
          finished = this;
          reconfigure.accept(leader);
          finished = null;
        }
      }
    }

    private void call(long member, Introduction request, Consumer<List<DurableMark>> onAnswer) {
      int node = nodeOf(member);
      if (node == links.self()) {
        onAnswer.accept(List.of());
        return;
      }
      calls++;
      links
          .rpc()
          .call(
              node,
              Service.INTRODUCTION,
              request.encode(),
              TIMEOUT_NANOS,
              DurableMark::decodeAll,
              known -> {
                if (known != null) {
                  onAnswer.accept(known);
                }
                onCallEnded();
              });
    }

    private void onCallEnded() {
      if (--calls == 0) {
        end();
      }
    }

    private void end() {
      if (!hasEnded) {
        hasEnded = true;
        underWay.remove(leader);
      }
    }
  }
}
