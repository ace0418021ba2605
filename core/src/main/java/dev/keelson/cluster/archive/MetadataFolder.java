package dev.keelson.cluster.archive;

import dev.keelson.archive.Bucket;
import dev.keelson.archive.Sealed;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.Hash;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataUpdate;
import dev.keelson.cluster.metadata.MetadataUpdate.Snapshot;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.schema.Encoder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The metadata in one cluster's folder of a bucket: the last few snapshots, and a small one for
 * each stream that has lately left the metadata, and can still be restored. Every method blocks.
 */
record MetadataFolder(Bucket bucket, String clusterFolder) {
  private static final String CUT = "cut-";
  private static final String VERSION = "version-";
  private static final Pattern SNAPSHOT = Pattern.compile(VERSION + "([0-9a-f]{16})-(-?\\d{1,18})");
  private static final Pattern DELETED = Pattern.compile("(?:[0-9a-f]{16}-){2}(\\d{1,19})");
  private static final int SNAPSHOTS_KEPT = 3;

  /** No change after {@code version} had been committed by {@code wallMillis}. */
  record Mark(long version, long wallMillis) {
    private String name() {
      return VERSION + Sealed.newestFirst(version) + "-" + wallMillis;
    }
  }

  private String folder() {
    return clusterFolder + "metadata/";
  }

  private String deletedFolder() {
    return clusterFolder + "deleted/";
  }

  String keyOf(Mark snapshot) {
    return folder() + snapshot.name();
  }

  /** The newest first. */
  private List<Mark> snapshots() throws IOException {
    return bucket.list(folder(), VERSION).stream()
        .map(SNAPSHOT::matcher)
        .filter(Matcher::matches)
        .map(
            name ->
                new Mark(
                    ~HexFormat.fromHexDigitsToLong(name.group(1)), Long.parseLong(name.group(2))))
        .toList();
  }

  Optional<Mark> newest() throws IOException {
    return snapshots().stream().findFirst();
  }

  Snapshot read(Mark snapshot) throws IOException {
    return read(keyOf(snapshot));
  }

  private Snapshot read(String key) throws IOException {
    try (InputStream in = bucket.get(key, 0, Integer.MAX_VALUE)) {
      return (Snapshot) MetadataUpdate.decode(ByteBuffer.wrap(in.readAllBytes()));
    } catch (IllegalArgumentException e) {
      throw new Bucket.BadObjectException(key, "unreadable (" + e.getMessage() + ")");
    }
  }

  void write(Mark mark, Snapshot snapshot) throws IOException {
    write(keyOf(mark), snapshot);
  }

  private void write(String key, Snapshot snapshot) throws IOException {
    ByteBuffer encoded = snapshot.encode();
    byte[] bytes = new byte[encoded.remaining()];
    encoded.get(bytes);
    bucket.put(key, List.of(bytes));
  }

  void deleteWellBefore(Mark newest) throws IOException {
    delete(
        snapshots().stream()
            .filter(each -> each.version <= newest.version)
            .skip(SNAPSHOTS_KEPT)
            .map(this::keyOf)
            .toList());
  }

  @Nullable ConsistentCut newestCut() throws IOException {
    Optional<String> name = bucket.first(folder(), CUT);
    return name.isEmpty() ? null : Sealed.get(bucket, folder() + name.get(), ConsistentCut::read);
  }

  /** Cuts are ordered by the controller's epoch, and then by its count. */
  void write(ConsistentCut cut, int epoch, long count) throws IOException {
    String name = CUT + Sealed.newestFirst(epoch) + "-" + Sealed.newestFirst(count);
    Sealed.put(bucket, folder() + name, cut.write(new Encoder()));
    delete(
        bucket.listAll(folder(), CUT).stream()
            .skip(SNAPSHOTS_KEPT)
            .map(old -> folder() + old)
            .toList());
  }

  /** A cluster begins with no transactions. Only an operator leaves a folder with no cut at all. */
  void writeFirstCut(long wallMillis) throws IOException {
    if (bucket.first(folder(), CUT).isEmpty()) {
      write(new ConsistentCut(wallMillis, Map.of(), 0, 0), 0, 0);
    }
  }

  /** Says that a snapshot is still current. A write that comes late only claims less. */
  void confirm(Mark mark) throws IOException {
    Sealed.put(
        bucket,
        folder() + "confirmed",
        new Encoder().number(mark.version).number(mark.wallMillis).end());
  }

  /** Until when the snapshot is known to have been current. */
  long currentUntilMillis(Mark snapshot) throws IOException {
    try {
      Mark mark =
          Sealed.get(
              bucket, folder() + "confirmed", in -> in.end(new Mark(in.number(), in.number())));
      return mark.version == snapshot.version ? mark.wallMillis : snapshot.wallMillis;
    } catch (Bucket.BadObjectException _) {
      return snapshot.wallMillis;
    }
  }

  /** Keeps each stream that one snapshot has, and the next lacks but has not marked as erased. */
  void keepDeleted(Snapshot before, Snapshot after) throws IOException {
    Set<UUID> left = topicsIn(after).map(Topic::id).collect(Collectors.toSet());
    List<Topic> deleted = topicsIn(before).filter(topic -> !left.contains(topic.id())).toList();
    Metadata old = deleted.isEmpty() ? new Metadata(0, 0, 0) : before.toMetadata();
    Metadata present = deleted.isEmpty() ? old : after.toMetadata();
    for (Topic topic : deleted) {
      if (!isErased(topic, present)) {
        String name =
            prefixOf(topic.name()) + Sealed.newestFirst(old.version()) + "-" + topic.partitionId(0);
        write(deletedFolder() + name, Snapshot.of(topic, old));
      }
    }
  }

  static boolean isErased(Topic topic, Metadata metadata) {
    return ValueFamily.ERASED.has(metadata, topic.partitionId(0));
  }

  private static Stream<Topic> topicsIn(Snapshot snapshot) {
    return snapshot.changes().stream()
        .filter(Change.TopicPut.class::isInstance)
        .map(change -> ((Change.TopicPut) change).topic());
  }

  /** A stream's name may be too long for a file's. */
  private static String prefixOf(String streamName) {
    return HexFormat.of().toHexDigits(Hash.of(streamName)) + "-";
  }

  /** A stream that is gone, and metadata that still has it. */
  record Deleted(Topic topic, Metadata metadata) {}

  /**
   * The last stream of that name that is gone, as it was at its last deletion, which may have been
   * under another name. The newest snapshot may still have it.
   */
  Optional<Deleted> findDeleted(String streamName, Predicate<Topic> isGone) throws IOException {
    var known = new ArrayList<Snapshot>();
    for (Mark snapshot : newest().stream().toList()) {
      known.add(read(snapshot));
    }
    for (String name : bucket.listAll(deletedFolder(), prefixOf(streamName))) {
      known.add(read(deletedFolder() + name));
    }
    Optional<Deleted> named = newestOf(known, isGone.and(each -> each.name().equals(streamName)));
    if (named.isEmpty()) {
      return named;
    }
    Topic topic = named.get().topic;
    for (String name : bucket.listAll(deletedFolder(), "")) {
      if (name.endsWith("-" + topic.partitionId(0)) && DELETED.matcher(name).matches()) {
        known.add(read(deletedFolder() + name));
      }
    }
    return newestOf(known, each -> each.id().equals(topic.id()));
  }

  private static Optional<Deleted> newestOf(List<Snapshot> snapshots, Predicate<Topic> isSought) {
    return snapshots.stream()
        .filter(each -> topicsIn(each).anyMatch(isSought))
        .max(Comparator.comparingLong(Snapshot::version))
        .map(
            newest ->
                new Deleted(
                    topicsIn(newest).filter(isSought).findFirst().orElseThrow(),
                    newest.toMetadata()));
  }

  /** From now on, the deleted streams with any of these partitions cannot be restored. */
  void forgetDeleted(Set<Long> partitionIds) throws IOException {
    for (List<String> page = bucket.list(deletedFolder(), "");
        !page.isEmpty();
        page = bucket.list(deletedFolder(), page.getLast())) {
      var keys = new ArrayList<String>();
      for (String name : page) {
        Matcher parts = DELETED.matcher(name);
        if (parts.matches()
            && (partitionIds.contains(Long.parseUnsignedLong(parts.group(1)))
                || hasAnyOf(partitionIds, deletedFolder() + name))) {
          keys.add(deletedFolder() + name);
        }
      }
      delete(keys);
    }
  }

  /** A record's name has only its first partition, which has no folder if it was always empty. */
  private boolean hasAnyOf(Set<Long> partitionIds, String key) throws IOException {
    try {
      return topicsIn(read(key))
          .flatMap(topic -> topic.partitionIds().stream())
          .anyMatch(partitionIds::contains);
    } catch (Bucket.BadObjectException _) {
      return false; // No restore can use it either.
    }
  }

  private void delete(List<String> keys) throws IOException {
    if (!keys.isEmpty()) {
      bucket.delete(keys);
    }
  }
}
