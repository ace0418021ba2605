package dev.keelson.group;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Requester;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.group.Envelope.Answer;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.peer.transport.Service;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Carries this node's requests to one partition's coordinator, wherever it moves. A client that was
 * told NOT_COORDINATOR would back off for 100 ms, so it is told that only when there is none.
 *
 * <p>Requests are addressed to one coordinator, not to a node. Once that coordinator has refused a
 * request it refuses all later ones, so when they are sent again, in order, to its successor, an
 * old commit cannot overwrite a newer one that has been acknowledged. A request is sent only if its
 * client is still waiting, so a successor gets none that was given up before its time. See also
 * {@link LateRequests}.
 *
 * <p>A refusal speaks only for its own attempt. While another attempt may have been carried out,
 * the client is told that the outcome is unknown.
 */
final class CoordinatorForwarder {

  private static final int REQUEST_OVERHEAD_BYTES = 256;
  private static final long PROBE_TIMEOUT_NANOS = Nanos.seconds(1);
  private static final long GIVE_UP_NANOS = Nanos.seconds(5);

  private record Target(int node, long coordinator) {}

  private static final class PendingRequest {
    final Envelope.Encoded encoded;
    final ByteBuffer message;
    final Requester requester;
    final long earliestNanos;
    final long deadlineNanos;
    final Function<ByteBuffer, Answer> decoder;
    final Consumer<Answer> done;

    /** The attempts that a coordinator may have carried out without saying so. */
    int attemptsInDoubt;

    PendingRequest(
        Envelope.Encoded encoded,
        Requester requester,
        long takenAtNanos,
        long timeoutNanos,
        Function<ByteBuffer, Answer> decoder,
        Consumer<Answer> done) {
      this.encoded = encoded;
      this.message = encoded.message();
      this.requester = requester;
      this.earliestNanos =
          requester.equals(Requester.NONE) ? takenAtNanos : requester.earliestNanos();
      this.deadlineNanos = takenAtNanos + timeoutNanos;
      this.decoder = decoder;
      this.done = done;
    }
  }

  private final Loop loop;
  private final PeerRpc rpc;
  private final Cluster cluster;
  private final long partitionId;
  private final SequencedSet<PendingRequest> pending = new LinkedHashSet<>();
  private final GroupRequestBudget budget;
  private @Nullable Target target;

  /** The way that the pending requests have taken to the target. */
  private PeerRpc.@Nullable Path path;

  /** The latest count that the target's {@link LateRequests} have told this node, and when. */
  private long seen;

  private long seenAtNanos;
  private boolean searching;

  /**
   * Numbers the searches for the coordinator. Answers to what was sent before the latest search
   * began are ignored.
   */
  private long search;

  CoordinatorForwarder(
      Loop loop, PeerRpc rpc, Cluster cluster, long partitionId, GroupRequestBudget budget) {
    this.budget = budget;
    this.loop = loop;
    this.rpc = rpc;
    this.cluster = cluster;
    this.partitionId = partitionId;
  }

  /** Calls back once, with the coordinator's answer to an {@link Envelope} or with a refusal. */
  void send(
      Envelope.Encoded encoded,
      Requester requester,
      long timeoutNanos,
      Function<ByteBuffer, Answer> decoder,
      Consumer<Answer> done) {
    ByteBuffer message = encoded.message();
    if (!budget.hasRoomFor(weightBytes(message))) {
      Errors error =
          budget.couldEverHold(weightBytes(message))
              ? Errors.COORDINATOR_LOAD_IN_PROGRESS
              : Errors.INVALID_REQUEST;
      done.accept(Answer.refusal(error));
      return;
    }
    var request = new PendingRequest(encoded, requester, loop.nanos(), timeoutNanos, decoder, done);
    pending.add(request);
    budget.charge(weightBytes(message));
    if (target != null) {
      dispatchInOrder(request, target);
    } else if (!searching) {
      beginSearch();
    }
  }

  /**
   * A request must not overtake others on a new path, so they are then all sent again. Nor is a
   * change sent after a coordinator that may be dead, which would leave its outcome in doubt.
   * Nothing is sent to a node that is known to be down, since a call waits seconds for its link.
   */
  private void dispatchInOrder(PendingRequest request, Target to) {
    PeerRpc.Path now = pathTo(to);
    boolean isBlind =
        now == null
            && to.node() != cluster.self()
            && (request.encoded.ifUnknown() != null || !cluster.isUp(to.node()));
    if (!isBlind && (pending.size() == 1 || Objects.equals(now, path))) {
      path = now;
      dispatch(request, to);
    } else {
      beginSearch();
    }
  }

  private PeerRpc.@Nullable Path pathTo(Target to) {
    return to.node() == cluster.self() ? null : rpc.pathTo(to.node());
  }

  private void dispatch(PendingRequest request, Target to) {
    Requester requester = request.requester;
    if (!requester.isWaiting().getAsBoolean() || !requester.isAllowed().getAsBoolean()) {
      // A client that is still there asks again, and is then told what it may not do.
      finish(request, Answer.refusal(Errors.NOT_COORDINATOR));
      return;
    }
    request.encoded.stamp(
        requester.isRecent(seenAtNanos) ? seen : LateRequests.BEFORE_ALL,
        loop.nanos() - request.earliestNanos);
    request.attemptsInDoubt++;
    long sentIn = search;
    rpc.call(
        to.node(),
        Service.GROUPS,
        Envelope.address(request.message, partitionId, to.coordinator()),
        Math.max(1, request.deadlineNanos - loop.nanos()),
        request.decoder,
        answer -> {
          if (answer != null && answer.isTurnedAway()) {
            request.attemptsInDoubt--;
          }
          if (sentIn != search) {
            return;
          }
          if (answer != null && answer.overtakenAt() > 0) {
            overtaken(request, to, answer);
          } else if (answer != null && answer.error() != Errors.NOT_COORDINATOR) {
            // The answer may come minutes later. To withhold it leaves open what has been done.
            boolean isAllowed = requester.isAllowed().getAsBoolean();
            request.attemptsInDoubt -= isAllowed ? 1 : 0;
            finish(request, isAllowed ? answer : Answer.refusal(Errors.NOT_COORDINATOR));
          } else if (loop.nanos() >= request.deadlineNanos) {
            finish(request, Answer.refusal(Errors.NOT_COORDINATOR));
          } else {
            beginSearch();
          }
        });
  }

  /** The request is sent again only if that cannot put it behind a later one of its connection. */
  private void overtaken(PendingRequest request, Target to, Answer refusal) {
    if (refusal.overtakenAt() > seen) {
      seen = refusal.overtakenAt();
      seenAtNanos = loop.nanos();
    }
    boolean isLast =
        pending.reversed().stream()
            .takeWhile(other -> !other.equals(request))
            .noneMatch(other -> other.requester.id() == request.requester.id());
    if (isLast && request.requester.isRecent(loop.nanos())) {
      dispatchInOrder(request, to);
    } else {
      finish(request, refusal);
    }
  }

  private void beginSearch() {
    target = null;
    searching = true;
    probe(++search, loop.nanos());
  }

  /**
   * Asks every replica whether it is the coordinator, since replicas learn of a leadership transfer
   * sooner than gossip reports it.
   */
  private void probe(long thisSearch, long beganNanos) {
    if (thisSearch != search || !searching) {
      return;
    }
    long waitedNanos = loop.nanos() - beganNanos;
    Placement placement = cluster.metadata().placement(partitionId);
    if (placement == null || waitedNanos > GIVE_UP_NANOS) {
      searching = false;
      List.copyOf(pending).forEach(e -> finish(e, Answer.refusal(Errors.NOT_COORDINATOR)));
      return;
    }
    for (ReplicaSlot slot : placement.allSlots()) {
      rpc.call(
          slot.node(),
          Service.GROUPS,
          Envelope.probe(partitionId),
          PROBE_TIMEOUT_NANOS,
          in -> in.hasRemaining() ? OptionalLong.of(in.getLong()) : OptionalLong.empty(),
          answer -> {
            if (answer != null && answer.isPresent() && thisSearch == search && searching) {
              found(new Target(slot.node(), answer.getAsLong()));
            }
          });
    }
    long pauseNanos = Math.clamp(waitedNanos / 8, Nanos.millis(1), Nanos.millis(50));
    loop.schedule(pauseNanos, () -> probe(thisSearch, beganNanos));
  }

  private void found(Target coordinator) {
    target = coordinator;
    path = pathTo(coordinator);
    searching = false;
    seen = 0;
    seenAtNanos = loop.nanos();
    List.copyOf(pending).forEach(request -> dispatch(request, coordinator));
  }

  private void finish(PendingRequest request, Answer answer) {
    pending.remove(request);
    budget.charge(-weightBytes(request.message));
    Errors ifUnknown = request.attemptsInDoubt > 0 ? request.encoded.ifUnknown() : null;
    request.done.accept(ifUnknown == null ? answer : answer.inDoubt(ifUnknown));
  }

  private static int weightBytes(ByteBuffer message) {
    return REQUEST_OVERHEAD_BYTES + message.remaining();
  }
}
