package dev.keelson.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Nanos;
import dev.keelson.raft.Entry;
import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import dev.keelson.store.FolderLevel;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Priority;
import dev.keelson.store.StoredLog.Read;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.segment.Packing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** One store on a simulated disk, which can be crashed and opened again. */
final class StoreRig {
  static final long MEMORY_BYTES = 128 << 10;

  final Scheduler scheduler;
  final SimDisk disk;
  final List<Throwable> failures = new ArrayList<>();
  final List<Long> damageReports = new ArrayList<>();
  StoreSettings settings = SimDisk.settings(1, MEMORY_BYTES);
  SimLoop loop;
  DiskStore store;

  StoreRig(long seed) {
    scheduler = new Scheduler(seed);
    disk = new SimDisk(new SimLoop(scheduler));
    loop = new SimLoop(scheduler);
    store = open();
  }

  static Entry entry(long index, long term) {
    byte[] payload = new byte[200];
    Arrays.fill(payload, (byte) index);
    return new Entry(index, term, Entry.Kind.DATA, 2, 10 * index, ByteBuffer.wrap(payload));
  }

  static List<Entry> entries(long from, long to) {
    return LongStream.rangeClosed(from, to).mapToObj(index -> entry(index, 1)).toList();
  }

  /** Follows a crash, a power cut or a close. */
  void start() {
    loop.kill();
    loop = new SimLoop(scheduler);
    store = open();
  }

  private DiskStore open() {
    try {
      return DiskStore.open(loop, disk, disk.queues(), settings, failures::add);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void setLevel(int level) {
    store.putNote(FolderLevel.NOTE, new FolderLevel(level, 1).encode(), () -> {});
    sync();
  }

  /** Has new segments packed, as the feature level does. */
  void startPacking() {
    store.putNote(Packing.NOTE, new byte[] {1}, () -> {});
    sync();
  }

  void cutPowerAndStart() {
    disk.cutPower();
    start();
  }

  void close() {
    boolean[] closed = {false};
    store.close(() -> closed[0] = true);
    runUntil(() -> closed[0]);
  }

  void runMillis(long millis) {
    scheduler.runFor(Nanos.millis(millis));
  }

  void runUntil(BooleanSupplier done) {
    assertThat(scheduler.runUntil(done, Nanos.seconds(600)))
        .as("finished in time, with the failures %s", failures)
        .isTrue();
  }

  /** Waits until all is durable, and the loops have taken that message. */
  void sync() {
    runUntil(() -> store.durablePosition() == store.appendedPosition());
    scheduler.runFor(0);
  }

  StoredLog log(long id) {
    return store.logs().stream().filter(log -> log.id() == id).findFirst().orElseThrow();
  }

  /** Gives {@code log} an owner that has no state, and only notes any damage. */
  StoredLog owned(StoredLog log) {
    log.attach(new StatelessOwner(log, damageReports));
    return log;
  }

  /** Allows the log all that falls due from now on, as the leader of a lone replica would. */
  StoredLog allowWhatIsDue(StoredLog log) {
    loop.loops()
        .shardOf(log.id())
        .every(Nanos.millis(50), () -> log.allow(log.allowed().max(log.due())));
    return log;
  }

  StoredLog newLog(long id) {
    return owned(store.create(id, 7));
  }

  /** Appends, syncs and commits one entry after another. */
  void save(StoredLog log, int count) {
    for (int i = 0; i < count; i++) {
      log.append(entry(log.lastIndex() + 1, 1));
      sync();
      log.commit(log.lastIndex());
    }
  }

  /** Log 1, with 300 entries, most of which have left memory. */
  StoredLog logInSegments() {
    StoredLog log = newLog(1);
    save(log, 300);
    runMillis(1_000);
    assertThat(log.cached(200)).isNull();
    return log;
  }

  ByteBuffer contents(String name) throws IOException {
    try (Disk.File file = disk.open(name)) {
      ByteBuffer bytes = ByteBuffer.allocate((int) file.size());
      file.read(bytes, 0);
      return bytes.flip();
    }
  }

  Read await(Consumer<Consumer<Read>> call) {
    List<Read> answers = new ArrayList<>();
    call.accept(answers::add);
    assertThat(answers).as("answers within the call").isEmpty();
    runUntil(() -> !answers.isEmpty());
    return answers.getFirst();
  }

  Read read(StoredLog log, long index, int maxBytes) {
    return await(done -> log.readFromIndex(index, maxBytes, Priority.BACKGROUND, done));
  }

  /** Every committed entry, up to the first that cannot be read. */
  List<Entry> readAll(StoredLog log) {
    List<Entry> all = new ArrayList<>();
    long next = log.baseIndex() + 1;
    while (next <= log.commitIndex() && read(log, next, 5_000) instanceof Read.Entries found) {
      all.addAll(found.entries());
      next += found.entries().size();
    }
    return all;
  }
}
