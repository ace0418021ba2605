package dev.keelson.peer.node;

import dev.keelson.loop.Nanos;
import dev.keelson.peer.Address;
import dev.keelson.peer.Founding;
import dev.keelson.peer.FoundingResult;
import dev.keelson.peer.Network;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.identity.Absences;
import dev.keelson.peer.identity.Compatibility;
import dev.keelson.peer.identity.DuplicateIds;
import dev.keelson.peer.identity.Lineage;
import dev.keelson.peer.identity.LoneRuns;
import dev.keelson.peer.identity.RecoveryFence;
import dev.keelson.peer.identity.RestartWait;
import dev.keelson.peer.transport.BootstrapRpc;
import dev.keelson.peer.transport.LinkManager;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.peer.transport.Service;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's links to the others. While a link is up, what is sent on it arrives once and in
 * order. Messages are lost only when it goes down, and both ends then hear of that. Only for the
 * control loop, but any loop may ask which links are up.
 */
public interface Peers {
  /** A link is closed when more than this waits for its socket. */
  long MAX_QUEUED_BYTES = Network.MAX_QUEUED_BYTES;

  /** Time enough for every member that can reach a seed to call it, even after a lost attempt. */
  long LISTEN_FOR_MEMBERS_NANOS = Nanos.seconds(4);

  /** Changes to links. */
  interface Listener extends LinkManager.Listener {}

  int self();

  /** Changes if this node finds that its disk has lost something. All its links go down first. */
  int incarnation();

  /** Whether this node's disk names no cluster, and it has yet to hear of one. */
  boolean knowsNoCluster();

  /** Calls back once, as soon as this node durably belongs to a cluster. No link is up before. */
  void whenFounded(Consumer<Founding> callback);

  /**
   * An operator's order to found a cluster, unless there is one.
   *
   * @param listenNanos for how long the seeds must first have listened for members of a cluster
   */
  default void found(long listenNanos, Consumer<FoundingResult> done) {
    found(listenNanos, 0, done);
  }

  /** See {@link Founding#era}. */
  void found(long listenNanos, int era, Consumer<FoundingResult> done);

  /** The seeds, which need not be founders, in this node's own order: the likeliest first. */
  List<Address> seeds();

  /** For a single request to a node with which this node has no link. */
  BootstrapRpc bootstrapRpc();

  /** Says that a node has just joined through this one. Many that do can swamp its network. */
  void onNewMemberRegistered();

  /** For finding out whether two processes use the same node id. */
  DuplicateIds duplicateIds();

  /** Says where a node listens. Founders, and nodes that have called, are known already. */
  void locate(int node, Address address);

  /**
   * Keeps links to these nodes, in place of those that {@code service} named before. Other links
   * are opened by use, and closed when neither end has used or wanted them for a while.
   */
  void keep(Service service, Set<Integer> nodes);

  boolean isUp(int node);

  /** The incarnation under which a node's link was opened; null if that is down. */
  @Nullable Integer incarnationOf(int node);

  /** The nodes whose links are up, in ascending order. */
  List<Integer> up();

  /** What a node, which may be this one, last said of its disk; null if its link is down. */
  @Nullable DiskReport diskOf(int node);

  /** The last round trip on the link to the node; 0 if that is down. */
  long roundTripNanos(int node);

  /** The most that waits for any one link's socket. */
  long longestQueueBytes();

  void addListener(Listener listener);

  RecoveryFence recoveryFence();

  RestartWait restartWait();

  Lineage lineage();

  LoneRuns loneRuns();

  Absences absences();

  /** The metadata records a start of this incarnation, with another continuity than the present. */
  void onOtherStart(long continuity, long afterVersion);

  /** An operator says that this start's disk has not gone back, and has missed no recovery. */
  void vouch();

  /** Whether {@link #vouch} could make a difference. */
  boolean isInDoubt();

  Compatibility compatibility();

  /**
   * The highest wire version that this node and another both speak. While their link is down it is
   * this node's lowest, since the other may come back on another release.
   */
  int wireVersionWith(int node);

  /** For messages and calls over the links. */
  PeerRpc rpc();
}
