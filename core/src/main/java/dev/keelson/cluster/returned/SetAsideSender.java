package dev.keelson.cluster.returned;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.Migration;
import dev.keelson.cluster.ReturnedStreams;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Decoder;
import dev.keelson.store.SetAsideFiles;
import dev.keelson.store.SetAsideFiles.Name;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Goes through this node's set-aside files, a chunk at a time, and sends the batches that a stream
 * has lost to its returned stream. A batch may be sent any number of times, so after a crash or a
 * further recovery a file is simply gone through again. So it is once another node has written lost
 * commit markers to the partition, but then only for the batches that the partition commits.
 */
final class SetAsideSender {
  private static final Logger LOG = LoggerFactory.getLogger(SetAsideSender.class);

  private static final long CALL_TIMEOUT_NANOS = Nanos.seconds(30);
  private static final int MAX_NAME_CHARS = 249;

  private static final long AT_END = -1;

  /**
   * How far a file has been compared with its partition as that recovery left it.
   *
   * @param version what the file is marked with at the end
   * @param isForMarkers whether all but the markers that were written again has been dealt with
   */
  private record Progress(
      long recoveryVersion,
      long version,
      boolean isForMarkers,
      long position,
      LostCommits commits) {
    Progress at(long next) {
      return new Progress(recoveryVersion, version, isForMarkers, next, commits);
    }
  }

  private final Loop loop;
  private final Cluster cluster;
  private final PeerRpc rpc;
  private final SetAsideFiles folder;
  private final Attempt.Factory attempts;
  private final Map<Name, Progress> progress = new HashMap<>();

  /** By partition, while any file is under way. See {@link LostCommits#noteReturned}. */
  private final Map<Long, Set<Long>> keptAndReturned = new HashMap<>();

  /** Why each partition's last attempt has failed. */
  private final Map<Long, String> obstacles = new HashMap<>();

  private List<? extends Name> files = List.of();
  private Coordinators coordinators = (_, _, done) -> done.accept(Coordinators.Stage.OVER);

  SetAsideSender(
      Loop loop, Cluster cluster, PeerRpc rpc, SetAsideFiles folder, Attempt.Factory attempts) {
    this.loop = loop;
    this.cluster = cluster;
    this.rpc = rpc;
    this.folder = folder;
    this.attempts = attempts;
  }

  void setCoordinators(Coordinators those) {
    coordinators = those;
  }

  /** As they were last listed. */
  List<? extends Name> files() {
    return files;
  }

  void listFiles(Runnable done) {
    folder.list(
        all -> {
          files = all;
          if (progress.isEmpty()) {
            keptAndReturned.clear();
          }
          done.run();
        });
  }

  /** The streams whose files have yet to be gone through, each with its obstacle or "". */
  SortedMap<String, String> waiting() {
    var streams = new TreeMap<String, String>();
    for (Name file : dueFiles()) {
      streams.merge(
          requireNonNull(originOf(file)).name(),
          obstacles.getOrDefault(file.log(), ""),
          (one, other) -> one.isEmpty() ? other : one);
    }
    return streams;
  }

  /** The hidden streams with files that will be due if the stream is restored. */
  List<String> awaitingRestore() {
    return files.stream()
        .filter(file -> originOf(file) == null && isUncompared(file))
        .map(file -> hiddenStreamOf(file).name())
        .distinct()
        .sorted()
        .toList();
  }

  private Topic hiddenStreamOf(Name file) {
    Topic origin = requireNonNull(originEvenIfHiddenOf(file));
    return origin.isHidden() ? origin : requireNonNull(cluster.metadata().ownerOf(file.log()));
  }

  boolean hasWork() {
    return files.stream().anyMatch(this::isDue) && !Migration.holdsUpCopies(cluster.metadata());
  }

  /** Takes each partition as far as it can go now. */
  void round(Runnable done) {
    sendFiles(dueFiles().iterator(), -1, () -> listFiles(done));
  }

  private List<? extends Name> dueFiles() {
    return files.stream().filter(this::isDue).toList();
  }

  private boolean isDue(Name file) {
    return originOf(file) != null && isUncompared(file);
  }

  private boolean isUncompared(Name file) {
    return originEvenIfHiddenOf(file) != null && file.comparedVersion() != lastChangeOf(file);
  }

  private long lastChangeOf(Name file) {
    return Math.max(lastLossOf(file), ledgerOf(file).markVersion);
  }

  /** The version of the last recovery that may have given up messages that the file has. */
  private long lastLossOf(Name file) {
    return Math.max(recoveryOf(file).version(), ledgerOf(file).lossVersion);
  }

  private Ledger ledgerOf(Name file) {
    Topic origin = requireNonNull(originEvenIfHiddenOf(file));
    int partition = partitionOf(file);
    return new Ledger(
        cluster.metadata(),
        origin.partitionId(partition),
        ReturnedStreams.of(origin, cluster.metadata())
            .filter(returned -> partition < returned.partitions())
            .map(returned -> returned.partitionId(partition))
            .orElse(-1L));
  }

  private int partitionOf(Name file) {
    return requireNonNull(cluster.metadata().ownerOf(file.log()))
        .partitionIds()
        .indexOf(file.log());
  }

  /**
   * Null if the stream is deleted or is Keelson's own: old offsets would take groups back. What a
   * returned stream has lost is returned to it again.
   */
  private @Nullable Topic originOf(Name file) {
    Topic origin = originEvenIfHiddenOf(file);
    return origin == null || origin.isHidden() || cluster.metadata().isHidden(file.log())
        ? null
        : origin;
  }

  private @Nullable Topic originEvenIfHiddenOf(Name file) {
    Topic topic = cluster.metadata().ownerOf(file.log());
    if (topic == null || !topic.settings().isReadOnly()) {
      return topic;
    }
    TopicSettings.Origin origin = topic.settings().returnedFrom();
    return origin == null ? null : cluster.metadata().topicEvenIfHidden(origin.id());
  }

  private RecoveryPoint recoveryOf(Name file) {
    return requireNonNull(cluster.metadata().placement(file.log())).recovery();
  }

  /**
   * A partition's later files wait until all of this one is sent, so that its messages stay in
   * order. They do not wait for its commits, since they may have those that it waits for.
   */
  private void sendFiles(Iterator<? extends Name> left, long failedLog, Runnable done) {
    while (left.hasNext()) {
      Name file = left.next();
      if (file.log() != failedLog && isDue(file)) {
        long version = lastLossOf(file);
        Progress known = progress.get(file);
        Attempt attempt =
            attempts.begin(
                why -> {
                  obstacles.put(file.log(), why);
                  Progress reached = progress.get(file);
                  boolean isSent = reached != null && reached.position == AT_END;
                  sendFiles(left, isSent ? -1 : file.log(), done);
                });
        sendFrom(
            attempt,
            file,
            known != null && known.recoveryVersion == version
                ? known
                : newProgressOf(file, version),
            () -> sendFiles(left, -1, done));
        return;
      }
    }
    done.run();
  }

  private Progress newProgressOf(Name file, long recoveryVersion) {
    long version = lastChangeOf(file);
    long compared = file.comparedVersion();
    boolean isForMarkers = recoveryVersion <= compared && compared < version;
    return new Progress(recoveryVersion, version, isForMarkers, 0, newCommitsOf(file));
  }

  private LostCommits newCommitsOf(Name file) {
    long firstOffset =
        files.stream()
            .filter(each -> each.log() == file.log())
            .filter(each -> each.recoveryVersion() == file.recoveryVersion())
            .mapToLong(Name::fromOffset)
            .reduce(file.fromOffset(), Math::min);
    return new LostCommits(
        file.log(),
        recoveryOf(file).resumeOffset(),
        recoveryOf(file).knownCuts().stream()
            .anyMatch(cut -> cut.savedOffset() < firstOffset && firstOffset < cut.resumeOffset()),
        keptAndReturned.computeIfAbsent(file.log(), _ -> new HashSet<>()));
  }

  private void sendFrom(Attempt attempt, Name file, Progress from, Runnable done) {
    progress.put(file, from);
    if (from.position == AT_END) {
      Runnable end =
          () -> {
            obstacles.remove(file.log());
            progress.remove(file);
            folder.markCompared(file, from.version, done);
          };
      if (from.isForMarkers) {
        end.run();
      } else {
        from.commits.settle(
            attempt,
            coordinators,
            (items, sent) -> send(attempt, file, items, sent),
            from.commits.concernsOthers() ? () -> announceMarkers(attempt, file, end) : end);
      }
      return;
    }
    Consumer<SetAsideFiles.Part> goOnAfter =
        part -> {
          obstacles.remove(file.log());
          if (part.damagedBytes() > 0) {
            LOG.warn("{} bytes of {} are damaged", part.damagedBytes(), file.name());
          }
          if (part.isLast()) {
            sendFrom(attempt, file, from.at(AT_END), done);
          } else {
            Progress next = from.at(part.nextPosition());
            loop.schedule(Chunks.REST_NANOS, () -> sendFrom(attempt, file, next, done));
          }
        };
    folder.read(
        file,
        from.position,
        Chunks.MAX_BYTES,
        part -> {
          LeaderAndEpoch leader = cluster.leaderOf(file.log());
          if (part.isEmpty() || leader == null) {
            attempt.fail(file.name() + " cannot be read.");
            return;
          }
          var comparison =
              new StreamComparison(
                  attempt, file, recoveryOf(file), leader.epoch(), cluster.hasStrayed());
          new LostTransactions(
                  comparison,
                  folder,
                  coordinators,
                  from.commits,
                  part.get(),
                  from.isForMarkers,
                  lost -> send(attempt, file, lost, () -> goOnAfter.accept(part.get())))
              .settle(files);
        });
  }

  /** Other nodes may have gone through their files before the partition had those markers. */
  private void announceMarkers(Attempt attempt, Name file, Runnable done) {
    if (originOf(file) == null) {
      attempt.fail("The stream is gone.");
      return;
    }
    Ledger ledger = ledgerOf(file);
    ledger.markVersion = Math.max(ledger.markVersion, cluster.metadata().version()) + 1;
    attempt.submit(ledger.nextRevision(), done);
  }

  private void send(Attempt attempt, Name file, List<Parcel.Item> lost, Runnable done) {
    Topic origin = originOf(file);
    if (origin == null) {
      attempt.fail("The stream is gone.");
      return;
    }
    int partition = partitionOf(file);
    Ledger ledger = ledgerOf(file);
    List<Parcel.Item> items = lost.stream().filter(item -> !ledger.has(item.span())).toList();
    if (items.isEmpty()) {
      done.run();
      return;
    }
    Topic returned = ReturnedStreams.of(origin, cluster.metadata()).orElse(null);
    if (returned == null || returned.partitions() <= partition) {
      attempt.submit(
          returned == null
              ? creationFor(origin)
              : new Command.AddPartitions(returned.id(), origin.partitions()),
          () -> send(attempt, file, items, done));
      return;
    }
    int count = Math.min(items.size(), Chunks.MAX_BATCHES);
    rpc.call(
        requireNonNull(cluster.leaderOf(returned.partitionId(partition))).node(),
        Service.RETURNED,
        new Parcel(returned.id(), partition, items.subList(0, count)).encode(),
        CALL_TIMEOUT_NANOS,
        reply -> new Decoder(reply).text(),
        answer -> {
          if (ReturnedWriter.SAVED.equals(answer)) {
            send(attempt, file, items.subList(count, items.size()), done);
          } else {
            attempt.fail(requireNonNullElse(answer, "The returned stream has no leader."));
          }
        });
  }

  /** Nodes choose the same name, so only the first of them creates a stream. */
  private Command creationFor(Topic origin) {
    Metadata metadata = cluster.metadata();
    for (int number = 1; ; number++) {
      String suffix = number == 1 ? ".returned" : ".returned-" + number;
      int kept = Math.min(origin.name().length(), MAX_NAME_CHARS - suffix.length());
      String name = origin.name().substring(0, kept) + suffix;
      if (metadata.topic(name) == null && metadata.pendingDeletions().of(name).isEmpty()) {
        var settings =
            TopicSettings.forReturned(new TopicSettings.Origin(origin.id(), origin.name()))
                .withLocalRetentionOf(origin.settings());
        return new Command.CreateTopics(
            List.of(new NewTopic(name, origin.partitions(), NewTopic.DEFAULT_REPLICAS, settings)));
      }
    }
  }
}
