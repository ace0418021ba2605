package dev.keelson.cluster.controller;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.Requester;
import dev.keelson.cluster.gossip.LeaderGossip;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.loop.Backoff;
import dev.keelson.loop.CoalescedTask;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the controller, and sends a request until it is decided, its client has gone, or the time
 * is up.
 */
public final class ControllerClient {
  private static final long GIVE_UP_NANOS = Nanos.seconds(25);
  private static final long CALL_TIMEOUT_NANOS = Nanos.seconds(5);
  private static final long FIRST_BACKOFF_NANOS = Nanos.micros(2_500);
  private static final long MAX_BACKOFF_NANOS = Nanos.millis(250);
  private static final int MAX_UNANSWERED = 10_000;
  private static final int NOBODY = -1;

  /** More than there are receipts, or a long request would be overtaken by what came before it. */
  private static final int MAX_REMEMBERED_VERSIONS = 4_096;

  private record Awaited(long version, PendingRequest pending, Runnable then) {}

  /** This node's metadata was at {@code version} until {@code untilNanos}. */
  private record PastVersion(long version, long untilNanos) {}

  /** Makes one attempt's request. */
  private interface Attempt {
    ControllerRequest request(boolean repeated, long basisVersion);
  }

  private final Loop loop;
  private final Peers peers;
  private final MetadataCache cache;
  private final LeaderGossip leaders;
  private final PriorityQueue<Awaited> awaited =
      new PriorityQueue<>(Comparator.comparingLong(Awaited::version));
  private final Set<PendingRequest> inProgress = new LinkedHashSet<>();
  private final ArrayDeque<PastVersion> pastVersions = new ArrayDeque<>();
  private long notedVersion;

  public ControllerClient(Loop loop, Peers peers, MetadataCache cache, LeaderGossip leaders) {
    this.loop = loop;
    this.peers = peers;
    this.cache = cache;
    this.leaders = leaders;
    var release = new CoalescedTask(loop, 0, this::release);
    cache.onChange(_ -> release.ask());
    cache.onChange(_ -> noteVersion());
    // Resend as soon as there is a new controller. A call to a dead one would otherwise wait for
    // its timeout.
    var redirect =
        new CoalescedTask(
            loop, 0, () -> List.copyOf(inProgress).forEach(PendingRequest::callAfresh));
    leaders.onChange(
        partitionId -> {
          if (partitionId == Cluster.CONTROLLER_PARTITION) {
            redirect.ask();
          }
        });
  }

  public void submit(
      Actor actor, Requester requester, Command command, Consumer<CommandResult> done) {
    long id = loop.random().nextLong();
    long sinceVersion = cache.version();
    Attempt attempt =
        (repeated, version) -> {
          var basis =
              requester.equals(Requester.NONE)
                  ? null
                  : new ControllerRequest.Basis(requester.id(), version);
          return new ControllerRequest.Submit(id, sinceVersion, repeated, command, actor, basis);
        };
    List<@Nullable Topic> meant = requester.equals(Requester.NONE) ? List.of() : topicsOf(command);
    start(attempt, requester, command, result -> done.accept(mindNamesakes(meant, result)));
  }

  /** The stream of each item, as this node knows it. Empty for other commands. */
  private List<@Nullable Topic> topicsOf(Command command) {
    Metadata known = cache.metadata();
    Stream<@Nullable Topic> topics =
        switch (command) {
          case Command.DeleteTopics(var ids, _) -> ids.stream().map(known::topic);
          case Command.AddPartitions add -> Stream.of(add.topic()).map(known::topic);
          case Command.AlterSettings alter -> Stream.of(alter.topic()).map(known::topic);
          case Command.Unpin(var id) -> Stream.of(id).map(known::topic);
          case Command.Reassign(var moves) ->
              moves.stream().map(move -> known.topicOf(move.partitionId()));
          default -> Stream.empty();
        };
    return topics.toList();
  }

  /** A client that named a stream must not hear that there is none, if there is a newer one. */
  private CommandResult mindNamesakes(List<@Nullable Topic> meant, CommandResult result) {
    if (meant.isEmpty() || !(result instanceof CommandResult.Decided decided)) {
      return result;
    }
    var verdicts = new ArrayList<>(decided.verdicts());
    for (int item = 0; item < Math.min(verdicts.size(), meant.size()); item++) {
      Topic old = meant.get(item);
      Topic now = old == null ? null : cache.metadata().topic(old.name());
      if (verdicts.get(item) == Verdict.NOT_FOUND
          && old != null
          && now != null
          && !now.id().equals(old.id())) {
        verdicts.set(item, Verdict.OVERTAKEN);
      }
    }
    return new CommandResult.Decided(verdicts);
  }

  /** For requests that do no harm if they are carried out twice. */
  public void send(ControllerRequest request, Consumer<CommandResult> done) {
    start((_, _) -> request, Requester.NONE, null, done);
  }

  private void start(
      Attempt attempt,
      Requester requester,
      @Nullable Command command,
      Consumer<CommandResult> done) {
    if (inProgress.size() >= MAX_UNANSWERED) {
      loop.schedule(0, () -> done.accept(new CommandResult.Unavailable()));
    } else if (command != null && isInDoubt(requester, command)) {
      var verdicts = Collections.nCopies(command.items(), Verdict.OVERTAKEN);
      loop.schedule(0, () -> done.accept(new CommandResult.Decided(verdicts)));
    } else {
      var pending = new PendingRequest(attempt, requester, command, done);
      inProgress.add(pending);
      pending.callAfresh();
    }
  }

  /** See {@link Requester}. The controller judges a conditional request by the version it names. */
  private boolean isInDoubt(Requester requester, @Nullable Command command) {
    return command != null
        && !requester.isConditional()
        && requester.mayBeOld(loop.nanos())
        && new CommandOrder(new MetadataDelta(cache.metadata(), cache.version()))
            .mayUndoOthers(command, requester, versionAt(requester.earliestNanos(), requester));
  }

  private void release() {
    while (!awaited.isEmpty() && awaited.element().version() <= cache.version()) {
      awaited.remove().then().run();
    }
  }

  /** A version with no content, such as the one that follows a command, overtakes nothing. */
  private void noteVersion() {
    if (cache.metadata().contentVersion() < cache.version()) {
      return;
    }
    pastVersions.add(new PastVersion(notedVersion, loop.nanos()));
    notedVersion = cache.version();
    if (pastVersions.size() > MAX_REMEMBERED_VERSIONS) {
      pastVersions.remove();
    }
  }

  /** A node that wakes from a pause may bring its metadata up to date before it reads a request. */
  private long versionAt(long nanos, Requester requester) {
    long version = requester.version();
    for (PastVersion past : pastVersions.reversed()) {
      if (past.untilNanos() <= nanos || requester.equals(Requester.NONE)) {
        return version;
      }
      version = Math.min(version, past.version());
    }
    return 0; // It arrived before all that is remembered.
  }

  /**
   * The controller according to gossip, or else any node that may be able to redirect the request.
   */
  private int whomToAsk(int justFailed) {
    LeaderAndEpoch leader = leaders.announced(Cluster.CONTROLLER_PARTITION);
    if (leader != null && leader.node() != justFailed) {
      return leader.node();
    }
    Placement controller = cache.metadata().placement(Cluster.CONTROLLER_PARTITION);
    if (controller == null) {
      return NOBODY;
    }
    // If this node's metadata is old, all the controller replicas that it names may be gone.
    List<Integer> living = peers.up();
    boolean askReplica = living.isEmpty() || (justFailed != NOBODY && loop.random().nextBoolean());
    List<Integer> nodes = askReplica ? controller.replicas() : living;
    return nodes.get(loop.random().nextInt(nodes.size()));
  }

  /** One request, through all its retries. */
  private final class PendingRequest {
    private final Attempt attempt;
    private final Requester requester;
    private final @Nullable Command command;
    private final Consumer<CommandResult> done;
    private final Loop.Timer deadline = loop.schedule(GIVE_UP_NANOS, this::giveUp);
    private final Backoff backoff = new Backoff(loop, FIRST_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
    private long basisVersion;
    private boolean mayBeCarriedOut;
    private boolean calling;
    private boolean decided;

    /** A reply or a timer from an earlier round is ignored. */
    private int round;

    PendingRequest(
        Attempt attempt,
        Requester requester,
        @Nullable Command command,
        Consumer<CommandResult> done) {
      this.attempt = attempt;
      this.requester = requester;
      this.command = command;
      basisVersion =
          requester.isConditional()
              ? requester.version()
              : versionAt(requester.arrivedNanos(), requester);
      this.done = done;
    }

    void callAfresh() {
      if (!decided) {
        round++;
        mayBeCarriedOut |= calling;
        backoff.reset();
        call(NOBODY, NOBODY);
      }
    }

    private void call(int advised, int justFailed) {
      if (!requester.isWaiting().getAsBoolean()) {
        int lastRound = round;
        loop.schedule(
            0,
            () -> {
              if (round == lastRound) {
                giveUp();
              }
            });
        return;
      }
      int node = advised != NOBODY ? advised : whomToAsk(justFailed);
      if (node == NOBODY) {
        callLater(NOBODY, node);
        return;
      }
      calling = true;
      ByteBuffer bytes = attempt.request(mayBeCarriedOut, basisVersion).encode();
      int thisRound = round;
      peers
          .rpc()
          .call(
              node,
              Service.CONTROLLER,
              bytes,
              CALL_TIMEOUT_NANOS,
              ControllerReply::decode,
              reply -> {
                if (round == thisRound) {
                  answered(node, reply == null ? new ControllerReply.Interrupted() : reply);
                }
              });
    }

    private void answered(int from, ControllerReply reply) {
      calling = false;
      switch (reply) {
        case ControllerReply.Decided(long version, var verdicts) -> {
          mayBeCarriedOut = true;
          awaitVersion(version, () -> finish(new CommandResult.Decided(verdicts)));
        }
        case ControllerReply.Stale(long version, boolean overtaken) -> {
          // No earlier attempt has a newer basis, so none of them can be carried out either.
          mayBeCarriedOut = false;
          if (overtaken && (requester.isConditional() || !requester.isRecent(loop.nanos()))) {
            refuse(Verdict.OVERTAKEN);
          } else {
            awaitVersion(version, () -> renew(version));
          }
        }
        case ControllerReply.Elsewhere(int node, var address) -> {
          if (cache.metadata().node(node) == null) {
            peers.locate(node, address);
          }
          callLater(node, from);
        }
        case ControllerReply.NotNow _,
            ControllerReply.IdInUse _,
            ControllerReply.WrongLevel _,
            ControllerReply.TooSmall _ ->
            callLater(NOBODY, from);
        case ControllerReply.Interrupted _ -> {
          mayBeCarriedOut = true;
          callLater(NOBODY, from);
        }
        case ControllerReply.Forgotten _ -> finish(new CommandResult.Unknown());
      }
    }

    private void awaitVersion(long version, Runnable then) {
      decided = true;
      awaited.add(new Awaited(version, this, then));
      release();
    }

    /** Takes the request as if it had just been read, if its client is still there. */
    private void renew(long version) {
      if (requester.isWaiting().getAsBoolean() && !requester.isAllowed().getAsBoolean()) {
        refuse(Verdict.NO_LONGER_ALLOWED);
      } else if (isInDoubt(requester, command)) {
        refuse(Verdict.OVERTAKEN);
      } else {
        basisVersion = version;
        decided = false;
        callAfresh();
      }
    }

    private void refuse(Verdict verdict) {
      int items = command == null ? 1 : command.items();
      finish(new CommandResult.Decided(Collections.nCopies(items, verdict)));
    }

    /** The jitter keeps a thousand nodes that started together from calling together. */
    private void callLater(int advised, int justFailed) {
      long waitNanos = backoff.nextNanos();
      int thisRound = round;
      loop.schedule(
          waitNanos,
          () -> {
            if (round == thisRound) {
              call(advised, justFailed);
            }
          });
    }

    private void giveUp() {
      awaited.removeIf(entry -> entry.pending() == this);
      boolean inDoubt = mayBeCarriedOut || calling;
      finish(inDoubt ? new CommandResult.Unknown() : new CommandResult.Unavailable());
    }

    void finish(CommandResult result) {
      decided = true;
      round++;
      inProgress.remove(this);
      deadline.cancel();
      done.accept(result);
    }
  }
}
