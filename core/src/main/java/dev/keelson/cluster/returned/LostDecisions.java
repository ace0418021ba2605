package dev.keelson.cluster.returned;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.returned.Coordinators.Commit;
import dev.keelson.loop.Loop;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.store.SetAsideFiles;
import dev.keelson.store.SetAsideFiles.Name;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Goes through this node's set-aside files of the coordinators' topic, for commits that a recovery
 * gave up. The cluster has aborted what it had of those, so each of their partitions gets a {@link
 * TornCommits}.
 */
final class LostDecisions {
  /** Bounds the heap. A file with more is gone through in several passes. */
  private static final int MAX_SOUGHT = 20_000;

  /** What has been read of a file, and is yet to be mended. */
  private static final class Pass {
    final Map<Long, TornCommits> byPartition = new TreeMap<>();
    final Map<String, List<Commit>> unfinished = new TreeMap<>();
    final long recoveryVersion;
    long position;
    int sought;
    boolean isLast;

    Pass(long recoveryVersion, long position) {
      this.recoveryVersion = recoveryVersion;
      this.position = position;
    }

    boolean isRead() {
      return isLast || sought >= MAX_SOUGHT;
    }
  }

  private final Loop loop;
  private final Cluster cluster;
  private final SetAsideFiles folder;
  private final SetAsideSender sender;
  private final Attempt.Factory attempts;
  private final Map<Name, Pass> passes = new HashMap<>();

  LostDecisions(
      Loop loop,
      Cluster cluster,
      SetAsideFiles folder,
      SetAsideSender sender,
      Attempt.Factory attempts) {
    this.loop = loop;
    this.cluster = cluster;
    this.folder = folder;
    this.sender = sender;
    this.attempts = attempts;
  }

  boolean hasWork() {
    return sender.files().stream().anyMatch(this::isDue);
  }

  private boolean isDue(Name file) {
    return sender.coordinators().coordinatedIds().contains(file.log())
        && file.comparedVersion() != sender.recoveryOf(file.log()).version();
  }

  /** Takes each coordinator's first file as far as it can go now. */
  void round(Runnable done) {
    var first = new TreeMap<Long, Name>();
    sender.files().stream()
        .filter(this::isDue)
        .forEach(each -> first.putIfAbsent(each.log(), each));
    passes.keySet().retainAll(first.values());
    inTurn(first.values().iterator(), this::advance, () -> sender.listFiles(done));
  }

  private <T> void inTurn(Iterator<T> left, BiConsumer<T, Runnable> step, Runnable done) {
    if (left.hasNext()) {
      step.accept(left.next(), () -> loop.execute(() -> inTurn(left, step, done)));
    } else {
      done.run();
    }
  }

  private void advance(Name file, Runnable done) {
    if (!isDue(file)) {
      done.run();
      return;
    }
    RecoveryPoint recovery = sender.recoveryOf(file.log());
    Pass pass = passes.computeIfAbsent(file, _ -> new Pass(recovery.version(), 0));
    if (!pass.isRead()) {
      read(file, recovery, pass, done);
    } else if (!pass.byPartition.isEmpty()) {
      inTurn(
          List.copyOf(pass.byPartition.values()).iterator(),
          (torn, next) ->
              torn.mend(
                  attempts.begin(_ -> next.run()),
                  () -> {
                    pass.byPartition.remove(torn.partitionId());
                    next.run();
                  }),
          done);
    } else if (pass.isLast) {
      passes.remove(file);
      folder.markCompared(file, pass.recoveryVersion, done);
    } else {
      passes.put(file, new Pass(pass.recoveryVersion, pass.position));
      done.run();
    }
  }

  private void read(Name file, RecoveryPoint recovery, Pass pass, Runnable done) {
    folder.read(
        file,
        pass.position,
        Chunks.MAX_BYTES,
        part -> {
          LeaderAndEpoch leader = cluster.leaderOf(file.log());
          if (part.isEmpty() || leader == null) {
            done.run();
            return;
          }
          Attempt attempt = attempts.begin(_ -> done.run());
          new StreamComparison(attempt, file, recovery, leader.epoch(), cluster.hasStrayed())
              .findLost(
                  Parcel.itemsOf(file.log(), part.get()),
                  lost -> {
                    add(pass, part.get(), lost);
                    loop.schedule(Chunks.REST_NANOS, () -> advance(file, done));
                  });
        });
  }

  private void add(Pass pass, SetAsideFiles.Part part, List<Parcel.Item> lost) {
    for (Parcel.Item item : lost) {
      for (var id : sender.coordinators().commitsIn(item.batch())) {
        pass.unfinished.compute(
            id.getKey(), (_, _) -> id.getValue().isEmpty() ? null : id.getValue());
        forEachPartition(
            pass, id.getValue(), (torn, commit) -> pass.sought += torn.seek(commit) ? 1 : 0);
      }
    }
    pass.position = part.nextPosition();
    pass.isLast = part.isLast();
    if (pass.isRead()) {
      pass.unfinished
          .values()
          .forEach(each -> forEachPartition(pass, each, TornCommits::oweMarker));
    }
  }

  private void forEachPartition(
      Pass pass, List<Commit> commits, BiConsumer<TornCommits, Commit> action) {
    for (Commit commit : commits) {
      for (long id : commit.partitions()) {
        action.accept(
            pass.byPartition.computeIfAbsent(id, _ -> new TornCommits(id, sender)), commit);
      }
    }
  }
}
