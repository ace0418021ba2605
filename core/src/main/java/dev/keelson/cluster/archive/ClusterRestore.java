package dev.keelson.cluster.archive;

import static java.util.Objects.requireNonNull;

import dev.keelson.archive.BucketClient;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.RestoredTopic;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Founding;
import dev.keelson.peer.FoundingResult;
import dev.keelson.peer.node.Peers;
import dev.keelson.schema.Feature;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out {@code keelson init --restore}, on the node that was asked. It finds the backup, and
 * only then founds the cluster, which serves nobody until the last step. Every step can be
 * repeated, on any node, so the same order finishes a restore that was interrupted.
 */
final class ClusterRestore {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterRestore.class);

  /** About what one command adds to the metadata. */
  private static final int PART_BYTES = 64 << 10;

  private static final int PARTITION_BYTES = 128;

  /** A topic that has its partitions already gets the second. */
  private static final List<Verdict> DONE_NOW_OR_BEFORE =
      List.of(Verdict.DONE, Verdict.INVALID_PARTITIONS);

  /** Without it, the producers of the transactions that were open at the cut are fenced. */
  private static final String NOT_RESTORED = Topic.TRANSACTIONS;

  private final RestoreOrder run;
  private final Peers peers;
  private final Cluster cluster;
  private final BucketClient client;
  private final Backup backup;
  private final int level;

  ClusterRestore(
      RestoreOrder run, Peers peers, Cluster cluster, BucketClient client, Backup backup) {
    this.run = run;
    this.peers = peers;
    this.cluster = cluster;
    this.client = client;
    this.backup = backup;
    level = backup.metadata().featureLevel().current();
  }

  void start(long listenNanos) {
    if (level > Feature.LEVELS.max()) {
      run.refuse("The backup is of feature level %d, and needs a newer Keelson.".formatted(level));
      return;
    }
    run.report("Founding the cluster");
    peers.found(
        listenNanos,
        Founding.eraAfter(backup.metadata().version()),
        result -> {
          switch (result) {
            case FoundingResult.NotYet(String reason) ->
                run.end(new RestoreResult.Running("Founding the cluster", reason));
            case FoundingResult.Member _ -> claim();
          }
        });
  }

  /** Records which backup this is, so that no second order mixes another into it. */
  private void claim() {
    RestoredFrom claimed = RestoredFrom.in(cluster.metadata());
    BucketClient.Trouble trouble = client.lastFailure();
    if (!cluster.isReady() || (cluster.isRestoring() && !client.isTrusted() && trouble == null)) {
      run.loop().schedule(Nanos.millis(50), this::claim);
    } else if (!cluster.isRestoring()) {
      finish(false);
    } else if (claimed != null && claimed.clusterId() != backup.metadata().clusterId()) {
      run.refuse(
          "The cluster exists already, from the backup at %s. A restore needs empty nodes."
              .formatted(claimed.origins().getFirst()));

    } else if (cluster.metadata().version() <= backup.metadata().version()) {
      run.refuse("The cluster was founded for another backup. A restore needs empty nodes.");
    } else if (cluster.metadata().featureLevel().current() < level) {
      String obstacle =
          "the backup is of feature level %d. Start every node, with a release that has that level"
              .formatted(level);
      cluster.submit(
          Actor.KEELSON, new Command.SetFeatureLevel(level), _ -> run.retry(obstacle, this::claim));
    } else if (!client.isTrusted()) {
      run.retry(
          "this node cannot use its own --archive: " + requireNonNull(trouble).what(), this::claim);
    } else if (claimed == null) {
      var put =
          new Command.PutValue(
              RestoredFrom.VALUE.key(ValueFamily.ONLY),
              RestoredFrom.VALUE.encode(backup.asParent(List.of())),
              true);
      cluster.submit(Actor.KEELSON, put, _ -> claim());
    } else {
      plan();
    }
  }

  /** Keelson's own topics come last: a coordinator forgets the offsets of streams that it lacks. */
  private void plan() {
    List<Topic> topics =
        backup.metadata().allTopics().stream()
            .filter(
                topic -> !(topic.settings().internal() && topic.name().startsWith(NOT_RESTORED)))
            .sorted(Comparator.comparing(topic -> topic.settings().internal()))
            .toList();
    new RestorePlan(
            run,
            client,
            backup.metadata(),
            topics,
            backup,
            0,
            false,
            planned -> run.persist(_ -> commandsFor(planned), this::submit))
        .start();
  }

  private ArrayDeque<Command> commandsFor(RestorePlan.Result plan) {
    var commands = new ArrayDeque<Command>();
    for (var part :
        inParts(
            backup.values().entrySet(),
            value -> Metadata.sizeBytesOfValue(value.getKey(), value.getValue()))) {
      var values = new TreeMap<String, ByteBuffer>();
      part.forEach(value -> values.put(value.getKey(), value.getValue()));
      commands.add(new Command.RestoreBackup(values, List.of()));
    }
    for (List<RestoredTopic> part :
        inParts(plan.topics(), each -> (long) PARTITION_BYTES * each.points().size())) {
      commands.add(new Command.RestoreBackup(Map.of(), part));
    }
    commands.addAll(plan.growths());
    if (!plan.outsideCut().isEmpty()) {
      ByteBuffer parent = RestoredFrom.VALUE.encode(backup.asParent(plan.outsideCut()));
      commands.add(
          new Command.RestoreBackup(
              Map.of(RestoredFrom.VALUE.key(ValueFamily.ONLY), parent), List.of()));
    }
    commands.add(new Command.DeleteValue(ValueFamily.RESTORING.key(ValueFamily.ONLY)));
    return commands;
  }

  private static <T> List<List<T>> inParts(Collection<T> items, ToLongFunction<T> bytesOf) {
    var parts = new ArrayList<List<T>>();
    long bytes = PART_BYTES;
    for (T item : items) {
      if (bytes >= PART_BYTES) {
        parts.add(new ArrayList<>());
        bytes = 0;
      }
      parts.getLast().add(item);
      bytes += bytesOf.applyAsLong(item);
    }
    return parts;
  }

  private void submit(ArrayDeque<Command> commands) {
    if (!cluster.isRestoring()) {
      finish(true);
      return;
    }
    cluster.submit(
        Actor.KEELSON,
        commands.getFirst(),
        result -> {
          if (!(result instanceof CommandResult.Decided decided)) {
            run.retry("the controller does not answer", () -> submit(commands));
          } else if (!DONE_NOW_OR_BEFORE.contains(decided.verdict())) {
            run.retry(decided.verdict().explanation(), () -> submit(commands));
          } else {
            commands.removeFirst();
            run.report(
                "Creating partitions: %d of %d"
                    .formatted(
                        cluster.metadata().partitionCount(), backup.metadata().partitionCount()));
            submit(commands);
          }
        });
  }

  private void finish(boolean isNew) {
    if (isNew) {
      LOG.warn(
          "Restored the cluster from {}. Changes to users, rules and revocations since {} may be missing.",
          backup.origin(),
          Instant.ofEpochMilli(backup.currentUntilMillis()));
    }
    run.end(outcome(cluster.metadata(), backup.origin().url(), isNew));
  }

  /** The answer of a cluster that exists, and awaits no restore. */
  static RestoreResult outcome(Metadata metadata, String url, boolean isNew) {
    RestoredFrom parent = RestoredFrom.in(metadata);
    if (parent == null || !(isNew || parent.origins().getFirst().url().equals(url))) {
      return new RestoreResult.Refused(
          "The cluster exists already, and nothing was changed. A restore needs empty nodes.");
    }
    List<RestoreResult.End> ends =
        metadata.topics().stream()
            .filter(topic -> !topic.settings().internal())
            .flatMap(topic -> RestoreResult.End.of(topic, metadata))
            .toList();
    return new RestoreResult.Done(isNew, parent, ends);
  }
}
