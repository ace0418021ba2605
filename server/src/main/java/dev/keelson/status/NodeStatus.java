package dev.keelson.status;

import dev.keelson.archive.Origin;
import dev.keelson.cluster.MergeReport;
import dev.keelson.cluster.archive.ArchiveHealth;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.mqtt.state.NarrowedSessions;
import dev.keelson.partition.Transaction;
import dev.keelson.partition.WaitingPartitions;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.peer.health.Sickness;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.status.streams.ReplicaTally;
import dev.keelson.transaction.TransactionReply;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a node reports about itself: the body of {@code GET /v1/node}. The controller's partition is
 * left out of the counts, except that it is under-replicated while it is being rebuilt.
 *
 * @param leaderless of the partitions that the node {@code follows}, those whose leader it does not
 *     know
 * @param underReplicated of the partitions that the node {@code leads}, those with a voter down,
 *     behind or missing; plus the replicas here that await repair
 * @param backlogByFollower for each follower, the committed entries of partitions led here that it
 *     still lacks
 * @param withSpare of the partitions that the node leads, those in which a spare votes
 * @param replicasByNode of the partitions led here; a node that has none to count is left out
 */
public record NodeStatus(
    int node,
    Disk disk,
    int leads,
    int follows,
    int leaderless,
    int underReplicated,
    WaitingPartitions waiting,
    boolean leadsController,
    SortedMap<Integer, Long> backlogByFollower,
    int withSpare,
    SortedMap<Integer, ReplicaTally> replicasByNode,
    Traffic traffic,
    List<Event> events,
    @Nullable Certificate certificate,
    @Nullable Sickness sickness) {

  /**
   * The certificate that a secured node is using.
   *
   * @param expiryMillis since 1970
   * @param leftMillis the time until then, by the node's own clock
   * @param reloadRefused whether the node's folder has newer files that it cannot use
   */
  public record Certificate(long expiryMillis, long leftMillis, boolean reloadRefused) {}

  /**
   * A node's disk.
   *
   * @param latencyMillis how long recent fsyncs took, or the age of the running fsync if that is
   *     more
   * @param pendingMillis the age of the oldest write that is still not durable
   */
  public record Disk(
      Fitness fitness,
      double latencyMillis,
      double pendingMillis,
      long freeBytes,
      long storedBytes,
      long copiedBytes) {
    Disk holding(long stored, long copied) {
      return new Disk(fitness, latencyMillis, pendingMillis, freeBytes, stored, copied);
    }
  }

  /**
   * Something that only one node can see, in words for the cluster's status.
   *
   * @param isReturning whether it says that the node has yet to return set-aside messages
   */
  public record Notice(boolean degrades, String text, boolean isReturning) {
    private static final int GROUP_ROOM_PERCENT = 60;

    public Notice(boolean degrades, String text) {
      this(degrades, text, false);
    }

    /** Names the sessions that this node keeps, and that get less than their filters match. */
    public static List<Notice> of(int node, NarrowedSessions.Tally narrowed) {
      if (narrowed.count() == 0) {
        return List.of();
      }
      List<String> listed =
          narrowed.listed().stream()
              .map(
                  each ->
                      "%s's '%s' on '%s'"
                          .formatted(
                              each.session().user(), each.session().clientId(), each.filter()))
              .map(text -> text.replaceAll("\\p{C}", "?"))
              .toList();
      return List.of(
          new Notice(
              false,
              "node %d keeps %s whose subscription is narrowed to the streams that its user could read (%s%s): have each client name its streams, and unsubscribe from that filter"
                  .formatted(
                      node,
                      Words.count(narrowed.count(), "MQTT session"),
                      String.join(", ", listed),
                      narrowed.count() > listed.size() ? " and more" : "")));
    }

    /** Names the oldest transaction in doubt, and the oldest other that holds readers back. */
    public static List<Notice> of(
        List<TransactionReply.Description> lasting, Metadata metadata, long wallMillis) {
      return Stream.concat(
              ofDoubts(lasting.stream().filter(each -> each.isInDoubt()).toList(), metadata)
                  .stream(),
              ofLasting(
                  lasting.stream().filter(each -> !each.isInDoubt()).toList(), metadata, wallMillis)
                  .stream())
          .toList();
    }

    /** Only an operator can end one, so it degrades. */
    private static List<Notice> ofDoubts(
        List<TransactionReply.Description> all, Metadata metadata) {
      if (all.isEmpty()) {
        return List.of();
      }
      Transaction oldest = all.getFirst().transaction();
      return List.of(
          new Notice(
              true,
              ("a recovery may have lost the commit of a transaction of producer %d%s, which holds back the readers of %s"
                      + " (run 'keelson transaction commit %s', or 'keelson transaction abort %4$s')")
                  .formatted(
                      oldest.producerId(),
                      amongOthers(all),
                      heldBy(all.getFirst(), metadata),
                      oldest.name())));
    }

    private static String amongOthers(List<TransactionReply.Description> all) {
      return all.size() == 1 ? "" : " (the oldest of " + all.size() + ")";
    }

    private static String heldBy(TransactionReply.Description one, Metadata metadata) {
      List<String> streams =
          one.participants().byTopic(metadata).keySet().stream().limit(3).toList();
      return streams.isEmpty() ? "a group's offsets" : Words.list(streams, "and");
    }

    private static List<Notice> ofLasting(
        List<TransactionReply.Description> lasting, Metadata metadata, long wallMillis) {
      if (lasting.isEmpty()) {
        return List.of();
      }
      TransactionReply.Description oldest = lasting.getFirst();
      String id = "'" + oldest.id().replaceAll("\\p{C}", "?").replace("'", "'\\''") + "'";
      String remedy =
          oldest.isOpen()
              ? "to abort it, run kafka-transactions --bootstrap-server HOST:PORT forceTerminateTransaction --transactionalId "
                  + id
              : "it has ended, and waits for a partition that is saving nothing";
      return List.of(
          new Notice(
              false,
              "transaction %s%s has held back the readers of %s for %d s (%s)"
                  .formatted(
                      id,
                      amongOthers(lasting),
                      heldBy(oldest, metadata),
                      Math.max(0, wallMillis - oldest.beganMillis()) / 1000,
                      remedy)));
    }

    /** A stream under a name that no application knows needs the operator, so it degrades. */
    static Notice ofMerges(List<MergeReport> reports) {
      List<String> renamed =
          reports.stream()
              .flatMap(report -> report.items().stream())
              .filter(item -> item.action().equals(MergeReport.RENAME))
              .map(
                  item ->
                      "two streams had the name %s (%s)".formatted(item.target(), item.details()))
              .toList();
      return new Notice(
          !renamed.isEmpty(),
          "nodes have returned with changes that a recovery had undone%s: see 'keelson merge list'"
              .formatted(renamed.isEmpty() ? "" : ", and " + Words.list(renamed, "and")));
    }

    /** It names no node, so that many nodes' notices are shown as one. */
    public static List<Notice> ofUnresolved(List<String> peerNames) {
      return peerNames.isEmpty()
          ? List.of()
          : List.of(
              new Notice(
                  false,
                  "DNS gives no address for %s, so peers dial the last one that they had: check the name server, unless those nodes are down"
                      .formatted(Words.list(peerNames, "and"))));
    }

    public static List<Notice> ofUnloadedGroups(int node, boolean waitsForMemory) {
      return waitsForMemory
          ? List.of(
              new Notice(
                  true,
                  "some consumer groups are not served, since node %d has no memory to load them: raise its --memory"
                      .formatted(node)))
          : List.of();
    }

    /** What a node has to say of its compaction, and of the room for its consumer groups. */
    public static List<Notice> of(int node, int uncompactableLogs, double groupFullness) {
      var notices = new ArrayList<Notice>();
      if (uncompactableLogs > 0) {
        String partitions = Words.count(uncompactableLogs, "partition");
        notices.add(
            new Notice(
                true, "node %d cannot compact %s (see its log)".formatted(node, partitions)));
      }
      long percent = Math.round(100 * groupFullness);
      if (percent >= GROUP_ROOM_PERCENT) {
        String text =
            "%d%% of the room for some consumer groups on node %d is in use: run 'keelson group delete' for those that are no longer used, add nodes, or raise --memory"
                .formatted(percent, node);
        notices.add(new Notice(false, text));
      }
      return notices;
    }

    public static List<Notice> of(int node, ArchiveHealth archive) {
      var notices = new ArrayList<Notice>();
      String problem = archive.problem();
      if (problem != null) {
        long millis = archive.behindMillis();
        String what;
        if (archive.isOnlyUnchecked()) {
          what = "the archive may be behind node " + node;
        } else if (millis < 1_000) {
          what = "node %d cannot use the archive".formatted(node);
        } else {
          what = "the archive is %s behind node %d".formatted(Words.span(millis), node);
        }
        notices.add(new Notice(true, what + ": " + problem));
      }
      if (archive.isSearching()) {
        notices.add(
            new Notice(
                false, "the archive is being searched for messages that a recovery gave up"));
      }
      Origin backup = archive.neededBackup();
      if (backup != null) {
        notices.add(
            new Notice(
                true,
                archive.inheritingPartitions() > 0
                    ? "the restored cluster is still copying its history from %s: keep that until this ends"
                        .formatted(backup)
                    : "a stream was deleted before its history had been copied from %s: keep that until this ends with the stream's grace, unless you will never restore the stream"
                        .formatted(backup)));
      }
      String damage = archive.damage();
      if (damage != null) {
        notices.add(
            new Notice(
                true,
                "some messages cannot be read from the archive: "
                    + damage
                    + (backup == null ? "" : ". If it has yet to be copied, it is in " + backup)));
      }
      return notices;
    }

    void write(Encoder out) {
      out.flag(degrades).text(text).ignorable(1, isReturning, false, out::flag).end();
    }

    static Notice read(Decoder in) {
      return in.end(new Notice(in.flag(), in.text(), in.tagged(1, in::flag, false)));
    }
  }
}
