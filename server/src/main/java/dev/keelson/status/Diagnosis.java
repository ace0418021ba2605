package dev.keelson.status;

import static dev.keelson.status.Words.count;

import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Room;
import dev.keelson.partition.NodeEvent;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.peer.health.Sickness;
import dev.keelson.security.CertificateWatcher;
import dev.keelson.status.ClusterStatus.Health;
import dev.keelson.status.ClusterStatus.NodeView;
import dev.keelson.status.ClusterStatus.PartitionCounts;
import dev.keelson.status.NodeStatus.Notice;
import dev.keelson.status.streams.ExposedStreams;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Works out the cluster's health, and a sentence that gives the reasons, the gravest first. */
final class Diagnosis {
  /** Publishes and fsyncs that take this long are reported at once. */
  static final double SLOW_MILLIS = 250;

  private static final int MAX_DIVERGENCES = 3;
  private static final int MAX_NOTICES = 8;
  private static final int ROOM_NOTICE_PERCENT = 60;
  private static final Duration URGENT_EXPIRY = Duration.ofDays(7);

  private final List<NodeView> nodes;
  private final List<Event> events;
  private final List<String> findings = new ArrayList<>();
  private Health health = Health.HEALTHY;

  Diagnosis(
      ClusterStatus.AskedNode askedNode,
      List<NodeView> nodes,
      PartitionCounts partitions,
      int partitionsWithoutRoom,
      List<Integer> awaitedDisks,
      SortedMap<Integer, Long> waitMillisByNode,
      RackAudit racks,
      ExposedStreams exposed,
      Room room,
      boolean hasController,
      List<String> divergences,
      List<Notice> notices,
      boolean majorityIsLost,
      List<NodeReport> awaiting,
      List<Event> events) {
    this.nodes = nodes;
    this.events = events;
    // A lost majority is checked before readiness, because it also keeps nodes from becoming ready.
    if (majorityIsLost && (partitions.leaderless() > 0 || !hasController)) {
      find(
          partitions.leaderless() > 0 ? Health.UNAVAILABLE : Health.DEGRADED,
          "most replicas of some partitions are on new, copied or damaged disks, so they stay"
              + " down until you run 'keelson recover'");
    }
    findAwaitedNodes(awaiting, partitions.leaderless() > 0 || partitions.stuck() > 0);
    if (askedNode.whyOutOfTouch() != null && findings.isEmpty()) {
      String why = askedNode.whyOutOfTouch().replace("This node", "node " + askedNode.node());
      find(Health.UNKNOWN, why.substring(0, why.length() - 1));
      return;
    }
    findLostZones();
    divergences.stream().limit(MAX_DIVERGENCES).forEach(finding -> find(Health.DEGRADED, finding));
    if (partitions.leaderless() > 0) {
      // A replica with an empty log cannot tell whether its partition has lost its majority.
      boolean isUnexplained =
          !majorityIsLost && awaiting.isEmpty() && nodes.stream().allMatch(NodeView::up);
      find(
          Health.UNAVAILABLE,
          have(partitions.leaderless(), "partition")
              + " no leader"
              + (isUnexplained ? ": if that lasts, run 'keelson recover'" : ""));
    }
    if (partitions.stuck() > 0) {
      String are = partitions.stuck() == 1 ? " is" : " are";
      find(Health.UNAVAILABLE, count(partitions.stuck(), "partition") + are + " saving nothing");
    }
    if (partitionsWithoutRoom > 0) {
      find(Health.UNAVAILABLE, have(partitionsWithoutRoom, "partition") + " no room for messages");
    }
    findNodes(Health.DEGRADED, node -> !node.up() && node.replicas() > 0, "is down", "are down");
    findNodes(
        Health.DEGRADED,
        node -> node.up() && node.disk() == null,
        "does not answer",
        "do not answer");
    if (!hasController) {
      find(Health.DEGRADED, "the controller has no leader, so streams cannot be created");
    }
    findReplicasBehind();
    if (partitions.underReplicated() > 0) {
      find(Health.DEGRADED, have(partitions.underReplicated(), "partition") + " too few replicas");
    }
    findNodes(Health.DEGRADED, has(Fitness.FULL), "has a full disk", "have full disks");
    findAwaitedDisks(partitions.slowed(), awaitedDisks);
    findWaits(waitMillisByNode);
    findRacks(racks);
    findSlowDisks();
    findSickNodes();
    findSpares(partitions.withSpare());
    findCertificates();
    findExposedStreams(exposed);
    notices.stream()
        .distinct()
        .sorted(Comparator.comparing(notice -> !notice.degrades()))
        .limit(MAX_NOTICES)
        .forEach(
            notice -> find(notice.degrades() ? Health.DEGRADED : Health.HEALTHY, notice.text()));
    long untold = notices.stream().distinct().count() - MAX_NOTICES;
    if (untold > 0) {
      find(Health.HEALTHY, "and " + count(untold, "more notice"));
    }
    findLittleRoom(room.metadataPercent(), "the metadata's room");
    findLittleRoom(room.replicasPercent(), "the nodes' room for replicas");
    findNodes(
        Health.HEALTHY,
        node -> !node.up() && node.replicas() == 0,
        "is down, but holds nothing",
        "are down, but hold nothing");
    findNodes(
        Health.HEALTHY,
        node -> node.state() == Node.State.DRAINING && node.replicas() > 0,
        "is being drained",
        "are being drained");
    if (findings.isEmpty()) {
      findings.add(
          count(nodes.size(), "node")
              + ", "
              + count(partitions.total(), "partition")
              + ", all is well");
    }
  }

  Health health() {
    return health;
  }

  String reason() {
    return String.join("; ", findings);
  }

  private void findAwaitedNodes(List<NodeReport> reports, boolean partitionsAreDown) {
    List<NodeStatus> awaiting = reports.stream().map(NodeReport::status).toList();
    List<Integer> absent =
        awaiting.stream()
            .flatMap(status -> status.waiting().awaitedNodes().stream())
            .distinct()
            .sorted()
            .toList();
    if (!absent.isEmpty()) {
      int replicas = awaiting.stream().mapToInt(status -> status.waiting().awaiting()).sum();
      find(
          partitionsAreDown ? Health.UNAVAILABLE : Health.DEGRADED,
          "since a restart or a pause, %s on %s %s for %s, which may know of later writes: bring %s back,%7$s or give %5$s up with 'keelson recover --lost %6$s'"
              .formatted(
                  count(replicas, "replica"),
                  Words.nodes(awaiting.stream().map(NodeStatus::node).toList()),
                  replicas == 1 ? "waits" : "wait",
                  Words.nodes(absent),
                  absent.size() == 1 ? "it" : "them",
                  absent.stream().map(String::valueOf).collect(Collectors.joining(",")),
                  howToVouch(reports)));
    }
  }

  private static String howToVouch(List<NodeReport> reports) {
    String starts =
        reports.stream()
            .filter(report -> !report.doubtedStart().isEmpty())
            .map(report -> report.status().node() + "@" + report.doubtedStart())
            .collect(Collectors.joining(" "));
    return starts.isEmpty()
        ? ""
        : " run 'keelson node vouch %s' if no volume was restored and no recovery made,"
            .formatted(starts);
  }

  /** This comes first, since it explains most of the rest. */
  private void findLostZones() {
    var isUp = new TreeMap<String, Boolean>();
    nodes.stream()
        .filter(node -> !node.rack().isEmpty() && (node.up() || node.replicas() > 0))
        .forEach(node -> isUp.merge(node.rack(), node.up(), Boolean::logicalOr));
    List<String> down =
        isUp.keySet().stream().filter(rack -> !isUp.getOrDefault(rack, true)).toList();
    if (!down.isEmpty()) {
      find(
          Health.DEGRADED,
          (down.size() == 1
                  ? "zone %s is down: no node of that rack is up"
                  : "zones %s are down: no node of those racks is up")
              .formatted(Words.list(down, "and")));
      findings.addFirst(findings.removeLast());
    }
  }

  /** A voter that is behind also leaves its partition too few replicas, which sets the verdict. */
  private void findReplicasBehind() {
    List<Integer> ids = idsOf(node -> node.behind() > 0);
    if (!ids.isEmpty()) {
      int replicas = nodes.stream().mapToInt(NodeView::behind).sum();
      find(
          Health.HEALTHY,
          "%s on %s %s behind"
              .formatted(
                  count(replicas, "replica"), Words.nodes(ids), replicas == 1 ? "is" : "are"));
    }
  }

  private void findSpares(int partitions) {
    List<Integer> replaced = idsOf(node -> node.replaced() > 0);
    if (partitions > 0) {
      find(
          Health.HEALTHY,
          "a spare votes in %s%s, so older messages there have one copy fewer"
              .formatted(
                  count(partitions, "partition"),
                  replaced.isEmpty() ? "" : " in place of " + Words.nodes(replaced)));
    }
  }

  /** What publishers meet. It needs no known cause, so it also shows what no other finding does. */
  private void findWaits(SortedMap<Integer, Long> waitMillisByNode) {
    var slow = new TreeMap<>(waitMillisByNode);
    slow.values().removeIf(millis -> millis < SLOW_MILLIS);
    if (!slow.isEmpty()) {
      find(
          Health.DEGRADED,
          "some publishes through %s wait %s or more"
              .formatted(
                  Words.nodes(List.copyOf(slow.keySet())),
                  Words.latency((double) Collections.max(slow.values()))));
    }
  }

  private void findAwaitedDisks(int partitions, List<Integer> ids) {
    if (!ids.isEmpty()) {
      find(
          Health.DEGRADED,
          "%s %s on the slow %s of %s"
              .formatted(
                  partitions == 0 ? "the controller" : count(partitions, "partition"),
                  partitions > 1 ? "depend" : "depends",
                  ids.size() == 1 ? "disk" : "disks",
                  Words.nodes(ids)));
    }
  }

  /**
   * Reports on racks. A poor spread degrades the cluster only if a better one is possible, since a
   * cluster may have just two racks by design.
   */
  private void findRacks(RackAudit racks) {
    int misplaced = racks.misplaced().total();
    if (misplaced > 0) {
      String are = misplaced == 1 ? " is" : " are";
      find(Health.DEGRADED, racks.misplaced().subject() + are + " yet to be spread over the racks");
    }
    if (racks.exposed().total() > 0) {
      find(
          Health.HEALTHY,
          "%s would not survive the loss of rack %s%s"
              .formatted(
                  racks.exposed().subject(),
                  Words.list(racks.criticalRacks(), "or"),
                  misplaced > 0 ? "" : ", as there are too few nodes in other racks"));
    }
    if (nodes.stream().anyMatch(node -> !node.rack().isEmpty())) {
      findNodes(
          Health.HEALTHY,
          node -> node.rack().isEmpty(),
          "has no rack, and is taken to share none",
          "have no rack, and are taken to share none");
    }
  }

  /** The cluster stays healthy, since whoever made such a stream may have meant it. */
  private void findExposedStreams(ExposedStreams exposed) {
    if (exposed.total() > 0) {
      find(
          Health.HEALTHY,
          "%s %s would not survive the loss of a node, with fewer than three replicas"
              .formatted(
                  exposed.total() == 1 ? "stream" : "streams",
                  Words.list(exposed.names(), exposed.total(), "and")));
    }
  }

  /** Ordinary users alone cannot degrade the cluster in this way, and so hold up an upgrade. */
  private void findLittleRoom(int usedPercent, String what) {
    if (usedPercent >= ROOM_NOTICE_PERCENT) {
      find(
          usedPercent > Room.ORDINARY_USERS_PERCENT ? Health.DEGRADED : Health.HEALTHY,
          "%d%% of %s is in use, and from %d%% only administrators can add streams"
              .formatted(usedPercent, what, Room.ORDINARY_USERS_PERCENT));
    }
  }

  private void findSickNodes() {
    for (NodeView node : nodes) {
      Sickness sickness = node.sickness();
      if (sickness != null) {
        find(Health.HEALTHY, "node " + node.id() + " " + sickness.words());
        findHandOff(node);
      }
    }
  }

  private void findSlowDisks() {
    List<NodeView> slow =
        nodes.stream().filter(has(Fitness.SLOW).or(n -> latency(n) >= SLOW_MILLIS)).toList();
    if (slow.isEmpty()) {
      return;
    }
    String worst = Words.latency(slow.stream().mapToDouble(Diagnosis::latency).max().orElseThrow());
    String who = Words.nodes(slow.stream().map(NodeView::id).toList());
    if (slow.stream().allMatch(this::isAsQuickAsTheOthers)) {
      find(
          Health.HEALTHY,
          "%s had a slow disk until a moment ago, and now %s %s a sync"
              .formatted(who, slow.size() == 1 ? "takes" : "take", worst));
    } else if (slow.size() == 1) {
      find(Health.HEALTHY, who + "'s disk is slow, " + worst + " a sync");
      findHandOff(slow.getFirst());
    } else {
      // With half the disks slow, new partitions would get two slow disks even if none has yet.
      Health effect = 2 * slow.size() >= nodes.size() ? Health.DEGRADED : Health.HEALTHY;
      find(effect, who + " have slow disks, up to " + worst + " a sync");
    }
  }

  /** A disk still counts as slow for some seconds after it has recovered. */
  private boolean isAsQuickAsTheOthers(NodeView slow) {
    return latency(slow) < SLOW_MILLIS
        && nodes.stream()
            .filter(node -> node.disk() != null)
            .filter(has(Fitness.SLOW).negate())
            .anyMatch(other -> latency(slow) <= 2 * latency(other) + 1);
  }

  /** An expired certificate ends no connection, but no new one can be made to its node. */
  private void findCertificates() {
    long urgentMillis = URGENT_EXPIRY.toMillis();
    long noticeMillis = CertificateWatcher.EXPIRY_NOTICE.toMillis();
    findNodes(
        Health.DEGRADED,
        hasCertificate(c -> c.leftMillis() <= 0),
        "has an expired certificate",
        "have expired certificates");
    findNodes(
        Health.DEGRADED,
        hasCertificate(c -> c.leftMillis() > 0 && c.leftMillis() <= urgentMillis),
        "has a certificate that expires within a week",
        "have certificates that expire within a week");
    findNodes(
        Health.HEALTHY,
        hasCertificate(c -> c.leftMillis() > urgentMillis && c.leftMillis() <= noticeMillis),
        "has a certificate that expires within 30 days",
        "have certificates that expire within 30 days");
    findNodes(
        Health.HEALTHY,
        hasCertificate(NodeStatus.Certificate::reloadRefused),
        "has refused new certificates, and its log says why",
        "have refused new certificates, and their logs say why");
  }

  private static Predicate<NodeView> hasCertificate(Predicate<NodeStatus.Certificate> test) {
    return node -> node.certificate() != null && test.test(node.certificate());
  }

  private void findHandOff(NodeView node) {
    if (node.leads() > 0) {
      find(Health.HEALTHY, "it still leads " + count(node.leads(), "partition"));
      return;
    }
    String handedOff = Event.nameOf(NodeEvent.Kind.HANDED_OFF);
    events.stream()
        .filter(event -> event.node() == node.id() && event.kind().equals(handedOff))
        .findFirst()
        .ifPresent(
            moved ->
                find(
                    Health.HEALTHY,
                    "its %s moved %s ago"
                        .formatted(
                            moved.count() == 1
                                ? "one partition"
                                : count(moved.count(), "partition"),
                            Words.span(moved.ageMillis()))));
  }

  private void findNodes(Health effect, Predicate<NodeView> test, String one, String several) {
    List<Integer> ids = idsOf(test);
    if (!ids.isEmpty()) {
      find(effect, Words.nodes(ids) + " " + (ids.size() == 1 ? one : several));
    }
  }

  private List<Integer> idsOf(Predicate<NodeView> test) {
    return nodes.stream().filter(test).map(NodeView::id).toList();
  }

  private void find(Health effect, String finding) {
    health = effect.compareTo(health) > 0 ? effect : health;
    findings.add(finding);
  }

  private static Predicate<NodeView> has(Fitness fitness) {
    return node -> node.disk() != null && node.disk().fitness() == fitness;
  }

  private static double latency(NodeView node) {
    return node.disk() == null ? 0 : node.disk().latencyMillis();
  }

  private static String have(int count, String noun) {
    return count(count, noun) + (count == 1 ? " has" : " have");
  }
}
