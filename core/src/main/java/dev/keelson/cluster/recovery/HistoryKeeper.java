package dev.keelson.cluster.recovery;

import static dev.keelson.cluster.Cluster.CONTROLLER_PARTITION;
import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.History;
import dev.keelson.cluster.controller.ControllerClient;
import dev.keelson.cluster.controller.ControllerRequest.Merge;
import dev.keelson.cluster.gossip.Gossip;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.cluster.metadata.MetadataUpdate;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.cluster.transfer.Fragment;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.ReplicaRecovery;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import dev.keelson.store.Store;
import dev.keelson.store.StoredLog;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what this node does when a neighbour's metadata is of another {@link History}.
 *
 * <p>It never adopts a rival's. It adopts a successor's only once the new controller has merged the
 * changes that this node has and the recovery lacked. Until then it holds back, with its {@code
 * RecoveryFence} shut, so that no stream is deleted or expired by settings that are out of date.
 */
public final class HistoryKeeper implements Gossip.HistoryGate {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryKeeper.class);
  private static final long OFFER_TIMEOUT_NANOS = Nanos.seconds(30);
  private static final long RETRY_NANOS = Nanos.seconds(1);
  private static final int NOBODY = -1;

  private final Loop loop;
  private final Peers peers;
  private final MetadataCache cache;
  private final ControllerClient client;
  private final ReplicaRecovery replicas;
  private final List<Long> logsAtStart;

  /** The neighbour whose history this node has put off adopting. */
  private int heldBackFrom = NOBODY;

  public HistoryKeeper(
      Loop loop,
      Peers peers,
      MetadataCache cache,
      ControllerClient client,
      ReplicaRecovery replicas,
      Store store) {
    this.loop = loop;
    this.peers = peers;
    this.cache = cache;
    this.client = client;
    this.replicas = replicas;
    logsAtStart = store.logs().stream().map(StoredLog::id).toList();
    cache.onChange(
        changed -> {
          if (changed.delta() == null) {
            heldBackFrom = NOBODY;
            peers.lineage().set(History.lineageOf(cache.metadata()));
          }
        });
  }

  boolean isHoldingBack() {
    return heldBackFrom != NOBODY && peers.isUp(heldBackFrom);
  }

  /** A crash can leave logs of partitions whose creation is in no checkpoint of the metadata. */
  List<Long> unknownLogs() {
    long nextId = cache.metadata().nextPartitionId();
    return logsAtStart.stream().filter(id -> id >= nextId).toList();
  }

  @Override
  public void consider(int from, Metadata theirs, Runnable adopt, Runnable decline) {
    Metadata known = cache.metadata();
    History.Fork fork = History.forkFrom(History.idOf(known), theirs);
    if (!peers.lineage().admits(from, History.lineageOf(theirs))) {
      decline.run();
    } else if (fork == null || known.placement(CONTROLLER_PARTITION) == null) {
      adopt.run();
    } else {
      // After a crash the newest changes may be only in this node's log of the controller.
      long version = cache.version();
      ControllerTail.read(
          loop,
          replicas,
          known,
          new ControllerTail.Evidence(0, List.of(), unknownLogs()),
          logged -> {
            if (cache.version() != version) {
              decline.run();
            } else {
              // The log's last delta is in doubt, so it must not displace one of the same version.
              offer(
                  logged.version() > fork.version() ? logged : known, from, theirs, adopt, decline);
            }
          });
    }
  }

  private void offer(Metadata ours, int from, Metadata theirs, Runnable adopt, Runnable decline) {
    long version = cache.version();
    History.findIfUnmerged(
        loop,
        ours,
        theirs,
        isUnmerged -> {
          if (cache.version() != version) {
            decline.run();
          } else if (!isUnmerged) {
            adopt.run();
          } else if (foundsControllerOf(theirs)) {
            // The controller that would merge the changes may need this node's vote.
            adopt.run();
            cut(ours, this::submit);
          } else {
            holdBack(ours, from, theirs, decline);
          }
        });
  }

  private boolean foundsControllerOf(Metadata theirs) {
    return requireNonNull(theirs.placement(CONTROLLER_PARTITION)).initialVoters().stream()
        .anyMatch(voter -> ReplicaSlot.nodeOf(voter) == peers.self());
  }

  /** The neighbour passes the metadata on, since this node does not know the new controller. */
  private void holdBack(Metadata ours, int from, Metadata theirs, Runnable askAgain) {
    if (heldBackFrom == NOBODY) {
      LOG.warn(
          "The controller was recovered without changes that this node has, up to version {}. This"
              + " node takes no part until the controller has merged them.",
          ours.version());
    }
    heldBackFrom = from;
    if (peers.isUp(from)) {
      peers.recoveryFence().onTold(from, theirs.lastRecoveryVersion());
    }
    BiConsumer<Merge, Consumer<Boolean>> send =
        (merge, isTaken) ->
            peers
                .rpc()
                .call(
                    from,
                    Service.RECOVERY,
                    merge
                        .write(RecoveryCoordinator.request(RecoveryCoordinator.Kind.MERGE))
                        .end()
                        .written(),
                    OFFER_TIMEOUT_NANOS,
                    ByteBuffer::hasRemaining,
                    answer -> isTaken.accept(Boolean.TRUE.equals(answer)));
    cut(ours, fragments -> upload(fragments, send, _ -> askAgain.run()));
  }

  /**
   * Answers once this node's metadata has the merge, or the controller wants the next fragment, or
   * has failed.
   */
  void passOn(Merge merge, Consumer<Boolean> isTaken) {
    client.send(
        merge,
        result ->
            isTaken.accept(
                result instanceof CommandResult.Decided decided
                    && decided.verdict() == Verdict.DONE));
  }

  /** Has the controller merge metadata of an earlier history that no node brings. Tries once. */
  public void merge(Metadata earlier, Consumer<Boolean> isMerged) {
    cut(earlier, fragments -> upload(fragments, this::passOn, isMerged));
  }

  private void submit(List<ByteBuffer> fragments) {
    upload(
        fragments,
        this::passOn,
        isMerged -> {
          if (!isMerged) {
            loop.schedule(RETRY_NANOS, () -> submit(fragments));
          }
        });
  }

  private void cut(Metadata ours, Consumer<List<ByteBuffer>> then) {
    MetadataUpdate.Snapshot.of(ours)
        .encodeInSlices(loop, bytes -> then.accept(Fragment.cut(bytes)));
  }

  private void upload(
      List<ByteBuffer> fragments,
      BiConsumer<Merge, Consumer<Boolean>> send,
      Consumer<Boolean> done) {
    long id = fragments.size() == 1 ? 0 : loop.random().nextLong(1, Long.MAX_VALUE);
    uploadRest(fragments.stream().map(each -> new Merge(each, id)).iterator(), send, done);
  }

  private static void uploadRest(
      Iterator<Merge> rest, BiConsumer<Merge, Consumer<Boolean>> send, Consumer<Boolean> done) {
    send.accept(
        rest.next(),
        isTaken -> {
          if (isTaken && rest.hasNext()) {
            uploadRest(rest, send, done);
          } else {
            done.accept(isTaken);
          }
        });
  }
}
