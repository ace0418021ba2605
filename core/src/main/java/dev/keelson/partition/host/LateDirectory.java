package dev.keelson.partition.host;

import dev.keelson.partition.ReplicaManager.Directory;
import dev.keelson.partition.ReplicaManager.Versions;
import dev.keelson.partition.Roster;
import dev.keelson.partition.milestone.Milestone;
import dev.keelson.schema.Feature;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the cluster layer, which is built after the replicas. Until then nothing is known.
 */
final class LateDirectory implements Directory {
  private @Nullable Directory real;

  void set(Directory directory) {
    real = directory;
  }

  @Override
  public int leaderOf(long partitionId) {
    return real == null ? -1 : real.leaderOf(partitionId);
  }

  @Override
  public boolean isOn(Feature feature) {
    return real != null && real.isOn(feature);
  }

  @Override
  public Milestone latestMilestoneOf(long partitionId) {
    return real == null ? Milestone.NONE : real.latestMilestoneOf(partitionId);
  }

  @Override
  public long contentVersion() {
    return real == null ? 0 : real.contentVersion();
  }

  @Override
  public boolean predatesLevelSix(long partitionId) {
    return real != null && real.predatesLevelSix(partitionId);
  }

  @Override
  public long version() {
    return real == null ? 0 : real.version();
  }

  @Override
  public List<Integer> replicasOf(long partitionId) {
    return real == null ? List.of() : real.replicasOf(partitionId);
  }

  @Override
  public List<Integer> activeNodes() {
    return real == null ? List.of() : real.activeNodes();
  }

  @Override
  public String rackOf(int node) {
    return real == null ? "" : real.rackOf(node);
  }

  @Override
  public @Nullable Versions versionsOf(long partitionId) {
    return real == null ? null : real.versionsOf(partitionId);
  }

  @Override
  public long placeOf(long partitionId) {
    return real == null ? 0 : real.placeOf(partitionId);
  }

  @Override
  public long streamOf(long partitionId) {
    return real == null ? partitionId : real.streamOf(partitionId);
  }

  @Override
  public boolean isComparingLogs() {
    return real == null || real.isComparingLogs();
  }

  @Override
  public boolean isDead(int node) {
    return real != null && real.isDead(node);
  }

  @Override
  public boolean isUp(int node) {
    return real != null && real.isUp(node);
  }

  @Override
  public void whenMetadataIsCurrent(Runnable done) {
    Objects.requireNonNull(real, "only a replica that has been assigned asks")
        .whenMetadataIsCurrent(done);
  }

  @Override
  public void whenCleanupIsGranted(long partitionId, Runnable done) {
    Objects.requireNonNull(real, "only a replica that has been assigned asks")
        .whenCleanupIsGranted(partitionId, done);
  }

  @Override
  public void announce(long partitionId, int epoch, Roster roster) {
    if (real != null) {
      real.announce(partitionId, epoch, roster);
    }
  }

  @Override
  public void renewSlot(long partitionId, long generation) {
    Objects.requireNonNull(real, "no feature is on yet").renewSlot(partitionId, generation);
  }

  @Override
  public void settled(long partitionId, long version) {
    if (real != null) {
      real.settled(partitionId, version);
    }
  }

  @Override
  public boolean isHidden(long partitionId) {
    return real != null && real.isHidden(partitionId);
  }

  @Override
  public boolean mayHaveBeenDeletedUnsaved(long partitionId, long generation) {
    return real != null && real.mayHaveBeenDeletedUnsaved(partitionId, generation);
  }
}
