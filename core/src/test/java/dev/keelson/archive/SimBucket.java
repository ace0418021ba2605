package dev.keelson.archive;

import static java.util.Objects.requireNonNull;

import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.archive.RestorePoint;
import dev.keelson.sim.Dice;
import dev.keelson.sim.Scheduler;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A bucket in the simulator. Each job takes a little time, and then makes all its calls at once.
 * Set its faults at will.
 */
public final class SimBucket implements Bucket {
  private static final int PAGE_NAMES = 7;

  public final NavigableMap<String, byte[]> objects = new TreeMap<>();
  public long latencyNanos = Nanos.millis(5);

  /** The chance that a call fails, and does nothing. */
  public double failures;

  /** The chance that a write or a deletion fails, and takes effect all the same, now or later. */
  public double lostAnswers;

  /** The chance that a read has a flipped bit, or ends early. */
  public double damage;

  /** Keys that reads do not find, though the invariants count them as stored. */
  public final Set<String> hidden = new HashSet<>();

  /** Is told the key before each write. */
  public Consumer<String> beforePut = _ -> {};

  /** Says which writes seem to succeed, and store nothing. */
  public Predicate<String> loses = _ -> false;

  public boolean isFull;

  /** If this is set, deletions seem to succeed, and only add their keys here. */
  public @Nullable List<String> lateDeletions;

  public long puts;

  /** For the nodes that start from now on. */
  public long intervalNanos = Nanos.millis(900);

  public long graceNanos = Nanos.seconds(2);

  private final Scheduler scheduler;
  private final Dice dice;
  private final List<Runnable> held = new ArrayList<>();
  private boolean isStalled;

  public SimBucket(Scheduler scheduler) {
    this.scheduler = scheduler;
    dice = new Dice(scheduler.newRandom());
  }

  /** Objects have about 8 KB, in blocks of 1 KB. Uploads are due after 0.9 s, and grace is 2 s. */
  public ArchiveSettings settings() {
    return new ArchiveSettings(
        "sim://bucket",
        this,
        this::at,
        this::run,
        MemoryAccount.unlimited().share(64 << 10),
        intervalNanos,
        graceNanos);
  }

  /** The whole bucket, or the cluster's folder in which the URL ends. */
  private Bucket at(String url) {
    if (!url.matches(".*/[0-9a-f]{16}")) {
      return this;
    }
    String prefix = url.substring(url.lastIndexOf('/') + 1) + "/";
    return new Bucket() {
      @Override
      public InputStream get(String key, long position, int bytes) throws IOException {
        return SimBucket.this.get(prefix + key, position, bytes);
      }

      @Override
      public List<String> list(String folder, String after) throws IOException {
        return SimBucket.this.list(prefix + folder, after);
      }

      @Override
      public void put(String key, List<byte[]> parts) {
        throw new AssertionError("a backup is only read");
      }

      @Override
      public void delete(List<String> keys) {
        throw new AssertionError("a backup is only read");
      }
    };
  }

  private void run(Runnable job) {
    scheduler.after(
        dice.gap(latencyNanos),
        () -> {
          if (isStalled) {
            held.add(job);
          } else {
            job.run();
          }
        });
  }

  /** No job ends until the bucket is healed. */
  public void stall() {
    isStalled = true;
  }

  public boolean isStalled() {
    return isStalled;
  }

  public int stalledJobs() {
    return held.size();
  }

  public void heal() {
    isStalled = false;
    latencyNanos = Nanos.millis(5);
    failures = 0;
    lostAnswers = 0;
    damage = 0;
    held.forEach(this::run);
    held.clear();
  }

  /** The keys of a partition's objects, of any cluster, oldest first. */
  public List<String> keysOf(long partitionId) {
    String folder = "/partitions/" + partitionId + "/";
    return objects.keySet().stream()
        .filter(
            key -> key.contains(folder) && ObjectName.parse(key.replaceFirst(".*/", "")) != null)
        .toList();
  }

  /** Reads with no fault. */
  public RestorePoint seedOf(long clusterId, long partitionId, long term) {
    String folder = BucketClient.folderOf("%016x/".formatted(clusterId), partitionId);
    var sound = new SimBucket(new Scheduler(0));
    sound.objects.putAll(objects.subMap(folder + "seed", folder + "t"));
    try {
      return RestorePoint.seed(sound, folder, term);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static ObjectName nameIn(String key) {
    return requireNonNull(ObjectName.parse(key.substring(key.lastIndexOf('/') + 1)));
  }

  @Override
  public void put(String key, List<byte[]> parts) throws IOException {
    puts++;
    beforePut.accept(key);
    if (isFull) {
      throw new IOException("the bucket is full");
    }
    var whole = new ByteArrayOutputStream();
    parts.forEach(whole::writeBytes);
    if (!loses.test(key)) {
      change(() -> objects.put(key, whole.toByteArray()));
    }
  }

  @Override
  public void delete(List<String> keys) throws IOException {
    if (lateDeletions == null) {
      change(() -> keys.forEach(objects::remove));
    } else {
      lateDeletions.addAll(keys);
    }
  }

  private void change(Runnable change) throws IOException {
    mayFail();
    if (dice.chance(lostAnswers)) {
      scheduler.after(dice.scaled(1, Nanos.seconds(10)), change);
      throw new IOException("the answer was lost");
    }
    change.run();
  }

  @Override
  public InputStream get(String key, long position, int bytes) throws IOException {
    mayFail();
    byte[] object = objects.get(key);
    if (object == null || hidden.contains(key) || position >= object.length) {
      throw new BadObjectException(key, "missing");
    }
    byte[] read =
        Arrays.copyOfRange(object, (int) position, (int) Math.min(object.length, position + bytes));
    int length = read.length;
    if (dice.chance(damage / 2)) {
      length = dice.below(length);
    } else if (dice.chance(damage / 2)) {
      read[dice.below(length)] ^= (byte) (1 << dice.below(8));
    }
    return new ByteArrayInputStream(read, 0, length);
  }

  @Override
  public List<String> list(String folder, String after) throws IOException {
    mayFail();
    return objects.tailMap(folder + after, false).keySet().stream()
        .takeWhile(key -> key.startsWith(folder))
        .map(key -> key.substring(folder.length()).replaceFirst("/.*", "/"))
        .filter(name -> !name.equals(after))
        .distinct()
        .limit(PAGE_NAMES)
        .toList();
  }

  private void mayFail() throws IOException {
    if (dice.chance(failures)) {
      throw new IOException("the bucket is down");
    }
  }
}
