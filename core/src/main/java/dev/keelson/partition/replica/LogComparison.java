package dev.keelson.partition.replica;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;
import static java.util.Objects.requireNonNull;

import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.partition.ReplicaManager.Directory;
import dev.keelson.partition.ReplicaManager.Versions;
import dev.keelson.partition.replica.LogReport.Context;
import dev.keelson.partition.replica.LogReport.End;
import dev.keelson.peer.identity.Absences;
import dev.keelson.peer.identity.RestartWait;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.node.LoopLinks.Meeting;
import dev.keelson.peer.transport.Service;
import dev.keelson.raft.Membership;
import dev.keelson.store.StoredLog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The restart rule, for a replica that is {@link RestartWait in doubt}. Its disk may have gone
 * back, so it may have forgotten entries that it acknowledged, and terms in which it voted. But
 * whatever was committed or elected with its help is known to another voter too. So:
 *
 * <ol>
 *   <li>It takes no part until every other voter has reported its term and the durable end of its
 *       log, or the rest are {@linkplain Absences out}. A majority would not do: this may be a
 *       clone, and a leader that has not met it would go on with the original. It ignores leaders
 *       as well as candidates, since it may have forgotten that it helped to depose one.
 *   <li>It then goes on in the highest of those terms, and votes only for a log that reaches the
 *       best of those ends: the <i>floor</i>.
 *   <li>The doubt ends when its own log is durable up to the floor.
 * </ol>
 *
 * A report will do however old it is, provided that it {@linkplain LogReports fits the others}. The
 * replica keeps asking all the same: a log can lose an end that was never committed, and then no
 * candidate could reach the floor.
 */
public final class LogComparison {
  private static final long FIRST_RETRY_NANOS = Nanos.millis(100);
  private static final long LAST_RETRY_NANOS = Nanos.seconds(1);

  /**
   * No other voter can tell an only voter of the terms that it has forgotten. So it skips a random
   * number, or the different entries of its two pasts could pass for the same.
   */
  private static final long LONE_TERM_JUMP = 1 << 19;

  private final Replica replica;
  private final LoopLinks links;
  private final Directory directory;
  private final LogReports reports = new LogReports();

  /** A witness must be the very process that has reported. */
  private final Set<Integer> onPresentLink = new HashSet<>();

  private long askedTrustingAbove;
  private boolean hasAskedController;
  private boolean assignmentIsCurrent;
  private long askAtNanos = Long.MIN_VALUE;
  private long retryNanos = FIRST_RETRY_NANOS;

  /** For one generation of the replica. */
  LogComparison(Replica replica, LoopLinks links, Directory directory) {
    this.directory = directory;
    this.replica = replica;
    this.links = links;
  }

  /** False once the doubt has ended, and once the replica has been fenced or deleted. */
  private boolean isUnderWay() {
    return replica.standing() instanceof Standing.InDoubt;
  }

  private @Nullable End floor() {
    return replica.standing() instanceof Standing.BelowFloor below ? below.floor() : null;
  }

  void tick() {
    review();
    if (askedTrustingAbove != trustsAbove()) {
      askedTrustingAbove = trustsAbove();
      askAtOnce();
    }
    if (isUnderWay() && replica.nanos() >= askAtNanos && canReport()) {
      askAtNanos = replica.nanos() + retryNanos;
      retryNanos = Math.min(2 * retryNanos, LAST_RETRY_NANOS);
      IntStream.concat(assignedAndBystanders(), nodesOf(best().membership().members()))
          .distinct()
          .forEach(this::ask);
      promptHoldersOfTheFloor();
    }
  }

  /** An old log may have named a voter that is only a learner by now, and so is asked by nobody. */
  private void promptHoldersOfTheFloor() {
    if (floor() != null) {
      holdersOfTheFloor().stream()
          .filter(member -> member != replica.raft().self())
          .forEach(replica.raft()::promptToCampaign);
    }
  }

  private List<Long> holdersOfTheFloor() {
    return ofVoters().stream()
        .filter(report -> replica.standing().mayElect(report.end()))
        .map(LogReport::member)
        .toList();
  }

  private void ask(int node) {
    Context context =
        contextFor(
            node,
            replica.partitionId(),
            links.meetings(),
            links,
            doesWantedSpareVote(replica),
            replica.raft().membership());
    send(links, node, reportOn(replica, true, versionsOf(assignment()), context));
  }

  private static Context contextFor(
      int receiver,
      long partitionId,
      long meetings,
      LoopLinks links,
      boolean doesSpareVote,
      Membership... known) {
    List<Integer> others =
        Stream.of(known)
            .flatMap(membership -> nodesOf(membership.members()).boxed())
            .filter(node -> node != receiver && node != links.self())
            .distinct()
            .toList();
    boolean shutsAnyOut =
        partitionId != ReplicaManager.CONTROLLER_PARTITION
            && Stream.of(known)
                .flatMapToInt(each -> nodesOf(doesSpareVote ? each.voters() : each.members()))
                .anyMatch(node -> others.contains(node) && !links.absencesOf(node).isEmpty());
    return new Context(
        meetings,
        shutsAnyOut ? links.metadataVersion() : Long.MAX_VALUE,
        others.stream().flatMap(node -> links.lastRunsOf(node).stream()).toList());
  }

  /**
   * The absence of the replica that it has replaced then hides no clone. The metadata names the
   * spare, so a clone has had to meet it, and the spare's own report shows that.
   */
  private static boolean doesWantedSpareVote(Replica replica) {
    Assignment assignment = replica.assignment();
    List<Integer> voters = nodesOf(replica.raft().membership().voters()).boxed().toList();
    return assignment != null
        && assignment.spares().stream()
            .anyMatch(spare -> spare.isWanted() && voters.contains(spare.slot().node()));
  }

  void onLinksChanged() {
    onPresentLink.clear();
    askAtOnce();
  }

  private void askAtOnce() {
    askAtNanos = Long.MIN_VALUE;
    retryNanos = FIRST_RETRY_NANOS;
  }

  void receive(int from, LogReport report) {
    Meeting sender = links.lastMeetingWith(from);
    if (sender != null) {
      reports.put(sender, report);
      onPresentLink.add(from);
      review();
    }
  }

  /** Every replica answers, whether or not it is in doubt itself. */
  static void answer(
      int asker, LogReport asked, Replica replica, LoopLinks links, Directory directory) {
    // A power cut can keep a log and lose its slot, which only the asker's vote can bring back.
    Assignment assignment = replica.assignment();
    Versions versions =
        assignment == null ? directory.versionsOf(replica.partitionId()) : versionsOf(assignment);
    if (versions != null && replica.log().generation() >= versions.recovery()) {
      Context context =
          contextFor(
              asker,
              asked.partitionId(),
              asked.context().meetings(),
              links,
              doesWantedSpareVote(replica),
              asked.membership(),
              replica.raft().membership());
      send(links, asker, reportOn(replica, false, versions, context));
    }
  }

  /** Answers for a partition of which this node has no replica. */
  public static void receiveWithoutLog(
      int from, LogReport report, LoopLinks links, Directory directory) {
    Versions versions = directory.versionsOf(report.partitionId());
    if (report.asks() && versions != null) {
      Context context =
          contextFor(from, report.partitionId(), report.context().meetings(), links, false);
      send(links, from, LogReport.ofNoLog(report.partitionId(), versions, context));
    }
  }

  private boolean canReport() {
    return replica.assignment() != null;
  }

  private static Versions versionsOf(Assignment assignment) {
    return new Versions(assignment.version(), assignment.recovery().version());
  }

  /**
   * A report lets its receiver take part. That may be a clone, so this node must not forget that
   * run, nor go on as a witness that it is out.
   */
  private static void send(LoopLinks links, int node, LogReport report) {
    boolean hasSavedReturn =
        report.partitionId() == ReplicaManager.CONTROLLER_PARTITION
            || links.absencesOf(node).stream()
                .allMatch(each -> each.sawReturn().contains(links.self()));
    if (node != links.self() && links.isUp(node) && links.hasNotedAllRuns() && hasSavedReturn) {
      report.encode(links.rpc().compose(node, Service.COMPARE_LOGS, report.encodedBytes()));
    }
  }

  /**
   * Entries that are only in memory have been counted by nobody, and must not set a floor: their
   * disk may be frozen, and so unable to raise the ceiling that their node needs to be elected.
   */
  private static LogReport reportOn(
      Replica replica, boolean asks, Versions versions, Context context) {
    StoredLog log = replica.log();
    long safeIndex = Math.max(log.durableIndex(), log.commitIndex());
    return new LogReport(
        replica.partitionId(),
        asks,
        replica.isInDoubt(),
        replica.raft().self(),
        versions.recovery(),
        versions.assignment(),
        replica.raft().term(),
        endAt(log, Math.clamp(safeIndex, log.baseIndex(), log.lastIndex())),
        replica.raft().membership(),
        context);
  }

  private void review() {
    if (!canReport()) {
      return;
    }
    // An operator who recovers a partition gives up whatever the absent nodes know.
    if (assignment().recovery().version() > links.recoveryFence().orderedAbove()) {
      endDoubt();
      return;
    }
    if (links.restartWait().isOverIfAlone() && isOnlyVoter()) {
      endDoubt();
      return;
    }
    if (needsController() && !hasAskedController) {
      hasAskedController = true;
      directory.whenMetadataIsCurrent(() -> assignmentIsCurrent = true);
    }
    End floor = floor();
    if (links.restartWait().hasWaitedForReachablePeers()
        && !needsController()
        && (links.restartWait().hasWaitedForCallers() || !isControllersOnlyReplica())
        && unreported().isEmpty()) {
      End best = best().end();
      if (floor == null) {
        ofVoters().forEach(report -> replica.raft().assumeVotedIn(report.term()));
        if (isOnlyVoter()) {
          replica.raft().assumeVotedIn(replica.raft().term() + replica.jitterNanos(LONE_TERM_JUMP));
        }
      }
      floor = floor == null || best.isBefore(floor) ? best : floor;
      replica.become(new Standing.BelowFloor(this, floor));
    }
    StoredLog log = replica.log();
    if (floor != null
        && log.durableIndex() >= log.baseIndex()
        && !endAt(log, log.durableIndex()).isBefore(floor)) {
      endDoubt();
    }
  }

  void endDoubt() {
    replica.become(new Standing.Trusted());
    links.trust(replica.partitionId(), replica.log().generation());
  }

  /** The nodes without which this replica cannot vote: for their reports, or for their logs. */
  List<Integer> awaited() {
    if (!canReport()) {
      return List.of();
    }
    if (floor() == null) {
      return needsController() || awaitsRecordOfThisStart()
          ? directory.replicasOf(ReplicaManager.CONTROLLER_PARTITION).stream()
              .filter(node -> node != links.self())
              .toList()
          : unreported();
    }
    List<Integer> holders = nodesOf(holdersOfTheFloor()).boxed().toList();
    return holders.stream().anyMatch(node -> node == links.self() || links.isUp(node))
        ? List.of()
        : holders;
  }

  private boolean awaitsRecordOfThisStart() {
    List<Integer> unreported = unreported();
    return unreported.stream().allMatch(links::isUp)
        && unreported.stream()
            .map(reports::of)
            .anyMatch(report -> report != null && !hasSeenThisStart(report));
  }

  /** This disk may have forgotten that it was the witness for a clone of the report's sender. */
  private boolean hasSeenThisStart(LogReport report) {
    return report.context().metadataVersion() >= trustsAbove();
  }

  private long trustsAbove() {
    return links.restartWait().trust().above();
  }

  /** The node's report, if it counts. Once there is a floor, reports only serve to lower it. */
  private @Nullable LogReport reportFrom(int node) {
    LogReport report = reports.of(node);
    return report != null
            && (floor() != null || (reports.fitsTheOthers(node) && hasSeenThisStart(report)))
        ? report
        : null;
  }

  /** An only voter can take on others with no witness. The controller knows of them all. */
  private boolean needsController() {
    return !assignmentIsCurrent && isOnlyVoter() && !replica.isController();
  }

  /** It has no controller to ask whether it has been given others. */
  private boolean isControllersOnlyReplica() {
    return replica.isController() && assignment().slots().size() == 1 && isOnlyVoter();
  }

  /**
   * The controller's only replica also asks every other active node, and any that has called. Their
   * metadata shows if the controller has grown since.
   */
  private IntStream assignedAndBystanders() {
    IntStream assigned = assignment().slotsAndLeaving().mapToInt(ReplicaSlot::node);
    if (!isControllersOnlyReplica()) {
      return assigned;
    }
    IntStream bystanders =
        Stream.of(directory.activeNodes(), links.up(), reports.nodes())
            .flatMap(Collection::stream)
            .mapToInt(node -> node);
    return IntStream.concat(assigned, bystanders);
  }

  /** Nodes that this one must have links to, though it may share no partition with them. */
  IntStream bystanders() {
    return replica.isController() && canReport() && isControllersOnlyReplica()
        ? assignedAndBystanders().distinct().sorted()
        : IntStream.empty();
  }

  private boolean isOnlyVoter() {
    return best().membership().voters().equals(List.of(replica.raft().self()));
  }

  /**
   * The nodes whose reports are still needed. The best log says who the voters are, since this one
   * may be from before they changed. If one of those has since been replaced, or no other voter
   * could have seen a change, then only the assignment can say who may know more.
   */
  private List<Integer> unreported() {
    Membership membership = best().membership();
    List<Long> others =
        membership.voters().stream().filter(voter -> voter != replica.raft().self()).toList();
    List<Long> silent = others.stream().filter(voter -> reportOf(voter) == null).toList();
    if ((silent.isEmpty() && !others.isEmpty())
        || (!membership.voters().contains(replica.raft().self())
            && membership.isMajority(this::hasReportedWithoutDoubt))
        || haveWitnessesStoodIn(others, silent)) {
      return List.of();
    }
    IntStream nodes = assignedAndBystanders();
    if (assignment().version() < membership.version()) {
      nodes = IntStream.concat(nodes, nodesOf(membership.members()));
    }
    return nodes
        .filter(node -> node != links.self() && !hasReportedOnThisAssignment(node))
        .distinct()
        .boxed()
        .toList();
  }

  /**
   * Whether this replica has saved nothing with the silent voters that its disk could have lost:
   * see {@link Absences}. A witness that got its slot during the absence had no say in an earlier
   * return. An empty log shows nothing, since a clone may have used its slot.
   */
  private boolean haveWitnessesStoodIn(List<Long> others, List<Long> silent) {
    LogReport best = best();
    StoredLog log = replica.log();
    List<Integer> absent =
        Stream.concat(nodesOf(silent).boxed(), unaccountedNonVoters(best)).toList();
    return !silent.isEmpty()
        && log.lastIndex() > 0
        && best.membership().index() <= best.end().index()
        && best.membership().isMajority(voter -> !silent.contains(voter))
        && others.stream()
            .filter(voter -> !silent.contains(voter))
            .filter(voter -> !isTrustedSuccessor(voter, best.membership(), silent))
            .allMatch(witness -> absent.stream().allMatch(node -> standsInFor(witness, node)));
  }

  /**
   * The other nodes with a slot that have not reported, or have an entry of a term that no voter's
   * log has. Such a node need not shut the absent voter out. So the two may have elected it with
   * this replica's vote, in a swap of which no witness knows.
   */
  private Stream<Integer> unaccountedNonVoters(LogReport best) {
    List<Integer> voters = nodesOf(best.membership().voters()).boxed().toList();
    return Stream.concat(
            assignedAndBystanders().boxed(), directory.replicasOf(replica.partitionId()).stream())
        .filter(node -> node != links.self() && !voters.contains(node))
        .filter(
            node -> {
              LogReport report = reportFrom(node);
              return report == null
                  || (isComparable(report) && report.end().term() > best.end().term());
            });
  }

  /**
   * A replica that shares a silent voter's vote need be no witness. The voters that answer are a
   * majority without it, and whatever the shared vote has saved is in the log that it reports.
   */
  private boolean isTrustedSuccessor(long voter, Membership membership, List<Long> silent) {
    return membership.swapping()
        && membership.successor() == voter
        && silent.contains(membership.predecessor())
        && hasReportedWithoutDoubt(voter)
        && onPresentLink.contains(nodeOf(voter));
  }

  private boolean standsInFor(long witness, int absentNode) {
    int node = nodeOf(witness);
    long generation =
        assignment()
            .slotsAndLeaving()
            .filter(slot -> slot.node() == node)
            .mapToLong(ReplicaSlot::generation)
            .max()
            .orElse(Long.MAX_VALUE);
    return hasReportedWithoutDoubt(witness)
        && onPresentLink.contains(node)
        && links.absencesOf(absentNode).stream()
            .anyMatch(
                absence ->
                    links
                            .restartWait()
                            .wasTrustedSince(
                                absence.witnesses().getOrDefault(node, Long.MAX_VALUE),
                                replica.partitionId(),
                                replica.log().generation())
                        && generation <= Math.max(absence.version(), replica.log().generation()));
  }

  private boolean hasReportedWithoutDoubt(long member) {
    LogReport report = reportOf(member);
    return report != null && !report.inDoubt();
  }

  /**
   * A node with a newer assignment may know of replicas that this one has yet to hear of. One that
   * has not taken on the last recovery has nothing from after it, and may be waiting for this very
   * replica to lead the controller.
   */
  private boolean hasReportedOnThisAssignment(int node) {
    LogReport report = reportFrom(node);
    return report != null && report.assignmentVersion() <= assignment().version();
  }

  private @Nullable LogReport reportOf(long member) {
    LogReport report = reportFrom(nodeOf(member));
    return report != null && report.member() == member && isComparable(report) ? report : null;
  }

  private boolean isComparable(LogReport report) {
    return report.recoveryVersion() == assignment().recovery().version();
  }

  /**
   * This replica's own report, and those of the members that any of them takes for a voter. No
   * commit has counted on another member's log, so it need not set the floor.
   */
  private List<LogReport> ofVoters() {
    var all =
        new ArrayList<>(List.of(reportOn(replica, false, versionsOf(assignment()), Context.NONE)));
    reports.all().filter(this::isComparable).forEach(all::add);
    return all.stream()
        .filter(
            report ->
                report.member() == replica.raft().self()
                    || all.stream()
                        .anyMatch(any -> any.membership().voters().contains(report.member())))
        .toList();
  }

  private LogReport best() {
    return ofVoters().stream().reduce((a, b) -> a.end().isBefore(b.end()) ? b : a).orElseThrow();
  }

  private static End endAt(StoredLog log, long index) {
    return new End(log.termAt(index), index);
  }

  private Assignment assignment() {
    return requireNonNull(replica.assignment());
  }

  private static IntStream nodesOf(List<Long> members) {
    return members.stream().mapToInt(ReplicaSlot::nodeOf);
  }
}
