package dev.keelson.archive;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import java.io.IOException;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a node's calls to the bucket, none of them on a loop, and knows whether the bucket may be
 * relied on. Any loop may call.
 */
public final class BucketClient {
  /** Calls to the bucket, and whatever work on their bytes should not hold up a loop. */
  public interface Job<T> {
    T run(Bucket bucket) throws IOException;
  }

  /** What went wrong, in words for the operator. */
  public record Trouble(String what, long atNanos) {}

  private record Damage(Trouble trouble, boolean isMissing) {}

  private static final int MAX_OTHER_BUCKETS = 16;
  private static final int MAX_BAD_OBJECTS = 16;

  private final Loops loops;
  private final ArchiveSettings settings;
  private final LastStored lastObject;
  private final LastStored lastOther;
  private final AtomicLong failures = new AtomicLong();
  private final AtomicLong badReads = new AtomicLong();
  private final AtomicLong losses = new AtomicLong();
  private final Map<String, Bucket> otherBuckets = new ConcurrentHashMap<>();
  private final AtomicLong callsUnderWay = new AtomicLong();
  private volatile long silentSinceNanos;
  private volatile Bucket bucket;
  private volatile String clusterFolder = "";
  private volatile String markerKey = "";
  private volatile String firstUrl = "";

  private volatile boolean isTrusted;
  private volatile boolean isAbandoned;
  private volatile boolean isHanging;
  private volatile long trustedUntilNanos = Long.MIN_VALUE;
  private volatile @Nullable Trouble lastFailure;
  private volatile boolean wasUsedByCopy;
  private volatile boolean refusesOnlyWrites;
  private volatile boolean packsLongBlocks;

  /** The last few bad objects, by key. */
  private final Map<String, Damage> damage = new ConcurrentHashMap<>();

  public BucketClient(Loops loops, ArchiveSettings settings) {
    this.loops = loops;
    this.settings = settings;
    bucket = settings.bucket();
    lastObject = new LastStored(bucket, losses::incrementAndGet);
    lastOther = new LastStored(bucket, losses::incrementAndGet);
  }

  /** Whether the feature level allows that. */
  public boolean packsLongBlocks() {
    return packsLongBlocks;
  }

  public void setPacksLongBlocks(boolean packs) {
    packsLongBlocks = packs;
  }

  public ArchiveSettings settings() {
    return settings;
  }

  /** {@code done} runs later on the caller's loop, with null if the job has failed. */
  public <T> void call(Job<T> job, Consumer<@Nullable T> done) {
    Loop caller = loops.current();
    if (callsUnderWay.get() == 0) {
      silentSinceNanos = loops.nanos();
    }
    callsUnderWay.incrementAndGet();
    settings
        .threads()
        .execute(
            () -> {
              T result = attempt(job);
              silentSinceNanos = loops.nanos();
              callsUnderWay.decrementAndGet();
              caller.execute(() -> done.accept(result));
            });
  }

  private <T> @Nullable T attempt(Job<T> job) {
    try {
      return job.run(bucket);
    } catch (Bucket.BadObjectException e) {
      noteDamage(e);
    } catch (IOException e) {
      failures.incrementAndGet();
      distrust(String.valueOf(e.getMessage()));
    } catch (RuntimeException e) { // A job changes no loop's state, so the node can go on.
      failures.incrementAndGet();
      distrust(e.toString());
    }
    return null;
  }

  /** {@code done} is told whether all have gone. */
  public void delete(String folder, List<String> names, Consumer<Boolean> done) {
    if (names.isEmpty() || !mayDelete()) {
      done.accept(mayDelete());
      return;
    }
    call(
        bucket -> {
          bucket.delete(names.stream().map(name -> folder + name).toList());
          return true;
        },
        deleted -> done.accept(deleted != null));
  }

  /**
   * Whether the last check found the bucket to be this cluster's alone, and no call has failed
   * since. Otherwise nothing is uploaded, and no replica drops what is archived.
   */
  public boolean isTrusted() {
    return isTrusted;
  }

  /** Also true for the cluster's own bucket while only writes fail, as when it is full. */
  public boolean mayDelete() {
    return isTrusted || refusesOnlyWrites;
  }

  public void setRefusesOnlyWrites(boolean refuses) {
    refusesOnlyWrites = refuses;
  }

  /** Whether a copy of the cluster has been found to have written points there. */
  public boolean wasUsedByCopy() {
    return wasUsedByCopy;
  }

  public void noteCopy() {
    wasUsedByCopy = true;
    noteLoss();
  }

  /** True also if it never has been trusted. */
  public boolean isDistrustedFor(long nanos) {
    return !isTrusted && trustedUntilNanos < loops.nanos() - nanos;
  }

  public boolean hasBeenTrusted() {
    return isTrusted || trustedUntilNanos != Long.MIN_VALUE;
  }

  /** How often the bucket has turned out to lack what this node had stored there. */
  public long losses() {
    return losses.get();
  }

  public void noteLoss() {
    losses.incrementAndGet();
  }

  /** Whether the controller seems to use another copy of the bucket than this node. */
  public boolean isAbandoned() {
    return isAbandoned;
  }

  public void setAbandoned(boolean abandoned) {
    isAbandoned = abandoned;
  }

  /** Whether a check has long had no answer. A folder's calls have no timeout. */
  public boolean isHanging() {
    return isHanging;
  }

  /** Whether calls have been under way for so long, and none has ended. */
  public boolean isSilentFor(long nanos) {
    return callsUnderWay.get() > 0 && loops.nanos() - silentSinceNanos > nanos;
  }

  public void setHanging(boolean hanging) {
    isHanging = hanging;
  }

  public void trust() {
    isTrusted = true;
  }

  public void distrust(String why) {
    lastFailure = new Trouble(why, loops.nanos());
    if (isTrusted) {
      trustedUntilNanos = loops.nanos();
    }
    isTrusted = false;
  }

  /** Each cluster keeps to a folder of its own, so several can share a prefix. */
  public void setCluster(long clusterId) {
    clusterFolder = HexFormat.of().toHexDigits(clusterId) + "/";
  }

  /** Says where the objects are that a restored cluster has yet to copy. */
  public void setOrigins(List<Origin> origins) {
    bucket = new InheritingBucket(settings.bucket(), this, origins);
  }

  /** Blocks. See {@link InheritingBucket#storedFrom}. */
  public long inheritedFrom(long partitionId, long offset) {
    return bucket instanceof InheritingBucket heir ? heir.storedFrom(partitionId, offset) : offset;
  }

  /** Makes no request. Only for a job. */
  public Bucket bucketAt(String url) throws IOException {
    if (otherBuckets.size() > MAX_OTHER_BUCKETS) {
      otherBuckets.clear();
    }
    try {
      return otherBuckets.computeIfAbsent(url, settings.otherBuckets());
    } catch (IllegalArgumentException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  public void setMarker(String key, String url) {
    markerKey = key;
    firstUrl = url;
  }

  /** Blocks. Throws unless the bucket is the cluster's, just now. */
  public void requireMarker(Bucket bucket) throws IOException {
    try {
      bucket.get(markerKey, 0, 1).close();
    } catch (Bucket.BadObjectException e) {
      noteLoss();
      throw new IOException(
          "it is not the cluster's archive, which was begun at %s and has the object %s. Give every node the same --archive, and mount the same folder on every machine"
              .formatted(firstUrl, markerKey),
          e);
    }
  }

  /**
   * Blocks. Throws if an object that has just been written went elsewhere: a folder may have been
   * unmounted meanwhile, and even mounted again.
   */
  public void requireStored(Bucket bucket, String key) throws IOException {
    requireMarker(bucket);
    bucket.get(key, 0, 1).close();
    lastOther.replaceWith(key);
  }

  /** Tiered objects are watched apart, since one that is uploaded again has an old name. */
  public LastStored lastObject() {
    return lastObject;
  }

  /** Blocks. Counts a loss if the bucket lacks what this node has stored last. */
  public void checkLastStored() throws IOException {
    lastObject.check();
    lastOther.check();
  }

  public String clusterFolder() {
    return clusterFolder;
  }

  public String partitionsFolder() {
    return clusterFolder + "partitions/";
  }

  public String folderOf(long partitionId) {
    return folderOf(clusterFolder, partitionId);
  }

  public static String folderOf(String clusterFolder, long partitionId) {
    return clusterFolder + "partitions/" + partitionId + "/";
  }

  public @Nullable Trouble lastFailure() {
    return lastFailure;
  }

  public @Nullable Trouble lastDamage() {
    return damage.values().stream()
        .map(Damage::trouble)
        .max(Comparator.comparingLong(Trouble::atNanos))
        .orElse(null);
  }

  public void noteDamage(Bucket.BadObjectException bad) {
    badReads.incrementAndGet();
    if (damage.size() >= MAX_BAD_OBJECTS) {
      damage.keySet().stream().findAny().ifPresent(damage::remove);
    }
    var trouble = new Trouble(String.valueOf(bad.getMessage()), loops.nanos());
    damage.put(bad.key, new Damage(trouble, bad.isMissing));
  }

  /** Says that the objects whose keys begin so are no longer needed. */
  public void forgetDamage(String prefix) {
    damage.keySet().removeIf(key -> key.startsWith(prefix));
  }

  /** Blocks. Forgets the missing objects that are back, and what was found before that time. */
  public void reviewDamage(Bucket bucket, long sinceNanos) throws IOException {
    damage.values().removeIf(each -> each.trouble.atNanos < sinceNanos);
    for (Map.Entry<String, Damage> each : List.copyOf(damage.entrySet())) {
      if (each.getValue().isMissing && bucket.canRead(each.getKey())) {
        damage.remove(each.getKey(), each.getValue());
      }
    }
  }

  public long failures() {
    return failures.get();
  }

  /** How often an object was found missing or damaged. */
  public long badReads() {
    return badReads.get();
  }
}
