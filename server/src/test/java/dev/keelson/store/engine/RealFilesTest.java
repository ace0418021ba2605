package dev.keelson.store.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.keelson.loop.Nanos;
import dev.keelson.node.net.DrivenLoop;
import dev.keelson.raft.Entry;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Priority;
import dev.keelson.store.StoredLog.Read;
import dev.keelson.store.UnusableFolderException;
import dev.keelson.store.checkpoint.FolderFingerprint;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.DiskThreads;
import dev.keelson.store.disk.FaultyDisk;
import dev.keelson.store.disk.FileDisk;
import dev.keelson.store.segment.Packing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The store on real files and real threads, with the settings of a server. */
@Timeout(300)
@Tag("long")
class RealFilesTest {
  private static final int LOGS = 20;
  private static final StoreSettings SETTINGS = StoreSettings.of(1, 32 << 20);

  @TempDir Path folder;

  /** One run of a process. */
  private final class Run implements AutoCloseable {
    final DrivenLoop driver = new DrivenLoop();
    final FileDisk files = FileDisk.lock(folder);
    final FaultyDisk disk = new FaultyDisk(files, 0);
    final DiskStore store =
        DiskStore.open(
            driver.loop(),
            disk,
            new DiskThreads(),
            SETTINGS,
            failure -> {
              throw new AssertionError(failure);
            });

    Run() throws IOException {}

    void sync() throws InterruptedException {
      driver.runUntil(() -> store.durablePosition() == store.appendedPosition());
    }

    void shutDown() throws InterruptedException {
      boolean[] closed = {false};
      store.close(() -> closed[0] = true);
      driver.runUntil(() -> closed[0]);
    }

    @Override
    public void close() throws IOException {
      files.close();
    }
  }

  private static Entry entry(long log, long index) {
    var random = new SplittableRandom(log << 32 | index);
    byte[] payload = new byte[log == 0 && index == 100 ? 8 << 20 : random.nextInt(8_000)];
    random.nextBytes(payload);
    return new Entry(index, 1, Entry.Kind.DATA, 1, index, ByteBuffer.wrap(payload));
  }

  @Test
  void sendingKeepsToItsPaceAndSkipsAFileThatIsGone() throws IOException {
    Files.write(folder.resolve("grown"), new byte[1 << 20]);
    long beganNanos = System.nanoTime();
    try (FileDisk disk = FileDisk.lock(folder)) {
      for (int piece = 0; piece < 4; piece++) {
        disk.send("grown", (long) piece * Disk.OPERATION_BYTES, Disk.OPERATION_BYTES);
        disk.rest(Nanos.millis(50));
      }

      assertThat(System.nanoTime() - beganNanos).isGreaterThanOrEqualTo(Nanos.millis(200));
      disk.send("deleted", 7, 10);
      disk.syncTogether(List.of("grown", "deleted"));
    }
  }

  @Test
  void moreThanFitsInMemoryIsReadBackAfterARestart() throws Exception {
    try (Run run = new Run()) {
      List<StoredLog> logs =
          LongStream.range(0, LOGS).mapToObj(id -> run.store.create(id, 1)).toList();
      logs.forEach(log -> log.attach(new StatelessOwner(log, new ArrayList<>())));
      for (long index = 1; index <= 1_000; index++) {
        run.driver.runUntil(() -> run.store.roomBytes() > 16 << 20);
        long next = index;
        run.driver.onShard(
            () -> {
              for (StoredLog log : logs) {
                log.append(entry(log.id(), next));
                log.commit(next);
              }
            });
      }
      run.shutDown();
    }
    try (Run run = new Run()) {
      assertThat(run.store.logs()).hasSize(LOGS);
      for (StoredLog log : run.store.logs()) {
        for (long index = 1; index <= 1_000; ) {
          List<Read> answer = new ArrayList<>();
          long from = index;
          run.driver.onShard(
              () ->
                  log.readFromIndex(
                      from,
                      1 << 20,
                      Priority.BACKGROUND,
                      read -> run.driver.loop().execute(() -> answer.add(read))));
          run.driver.runUntil(() -> !answer.isEmpty());
          for (Entry entry : ((Read.Entries) answer.getFirst()).entries()) {
            assertThat(entry).isEqualTo(entry(log.id(), index++));
          }
        }
      }
      run.shutDown();
    }
  }

  @Test
  void startGoesOnInTheLastSegmentUnlessItHasBeenSetAside() throws Exception {
    try (Run run = new Run()) {
      run.store.create(1, 1);
      saveOneMore(run);
    }
    Path segment = folder.resolve("stream1-0.segment");
    long firstBytes = Files.size(segment);
    Files.write(segment, new byte[100_000], StandardOpenOption.APPEND);
    try (Run run = new Run()) {
      saveOneMore(run);
    }
    assertThat(Files.size(segment)).isStrictlyBetween(firstBytes, 100_000L);

    Files.writeString(segment, "given up", StandardOpenOption.APPEND);
    Path setAside = Files.createLink(folder.resolve("stream1-0.set-aside-1-from-2"), segment);
    byte[] before = Files.readAllBytes(setAside);
    try (Run run = new Run()) {
      saveOneMore(run);
    }
    assertThat(setAside).hasBinaryContent(before);
    assertThat(folder.resolve("stream1-1.segment")).exists();
  }

  @Test
  void flippedBitOfAPackedSegmentIsSetRight() throws Exception {
    try (Run run = new Run()) {
      run.store.putNote(Packing.NOTE, new byte[] {1}, () -> {});
      run.store.create(1, 1);
      run.shutDown();
    }
    try (Run run = new Run()) {
      saveOneMore(run);
    }
    Path segment = folder.resolve("stream1-0.segment");
    byte[] sound = Files.readAllBytes(segment);
    byte[] flipped = sound.clone();
    flipped[flipped.length / 2] ^= 4;
    Files.write(segment, flipped);

    try (Run run = new Run()) {
      StoredLog log = run.store.logs().iterator().next();
      List<Read> answer = new ArrayList<>();
      run.driver.onShard(
          () -> {
            log.attach(new StatelessOwner(log, new ArrayList<>()));
            log.readFromIndex(
                1,
                1 << 20,
                Priority.BACKGROUND,
                read -> run.driver.loop().execute(() -> answer.add(read)));
          });
      run.driver.runUntil(() -> !answer.isEmpty());

      assertThat(((Read.Entries) answer.getFirst()).entries()).containsExactly(entry(1, 1));
      run.shutDown();
    }
    assertThat(segment).hasBinaryContent(sound);
  }

  private long segmentBytes() {
    return Stream.of("stream1-0.segment", "stream1-1.segment")
        .mapToLong(name -> folder.resolve(name).toFile().length())
        .sum();
  }

  private void saveOneMore(Run run) throws InterruptedException {
    long before = segmentBytes();
    StoredLog log = run.store.logs().iterator().next();
    run.driver.onShard(
        () -> {
          log.attach(new StatelessOwner(log, new ArrayList<>()));
          log.append(entry(1, log.lastIndex() + 1));
          log.commit(log.lastIndex());
        });
    run.driver.runUntil(() -> segmentBytes() > before);
    run.shutDown();
  }

  @Test
  void stalledDiskHoldsWritesUntilItHeals() throws Exception {
    try (Run run = new Run()) {
      run.disk.stall();
      StoredLog log = run.store.create(1, 1);
      log.append(entry(1, 1));
      run.driver.runUntil(() -> run.store.oldestPendingWriteNanos() > Nanos.millis(100));
      run.driver.onShard(() -> assertThat(log.durableIndex()).isZero());

      run.disk.heal();
      run.sync();
      run.driver.onShard(() -> assertThat(log.durableIndex()).isEqualTo(1));
      run.shutDown();
    }
  }

  @Test
  void renamedFolderIsTheSameOneButFilesCopiedBackOverItAreNot() throws Exception {
    Path root = folder;
    folder = root.resolve("first");
    try (Run run = new Run()) {
      run.shutDown();
    }
    folder = Files.move(folder, root.resolve("renamed"));
    Path backup = Files.createDirectory(root.resolve("backup"));
    try (Run run = new Run()) {
      assertThat(run.store.hasNewIncarnation()).isFalse();
      copyFiles(folder, backup);
      run.shutDown();
    }
    copyFiles(backup, folder);
    try (Run run = new Run()) {
      assertThat(run.store.hasNewIncarnation()).isTrue();
    }
  }

  @Test
  void restartIsCleanUntilTheLogIsWrittenBackInPlace() throws Exception {
    long continuity;
    try (Run run = new Run()) {
      continuity = run.store.continuity();
    }
    var old = new HashMap<Path, byte[]>();
    try (Run run = new Run();
        DirectoryStream<Path> logs = Files.newDirectoryStream(folder, "*.wal")) {
      assertThat(run.store.continuity()).isEqualTo(continuity);
      for (Path log : logs) {
        old.put(log, Files.readAllBytes(log));
      }
      run.store.putNote("vote", new byte[1], () -> {});
      run.sync();
    }

    for (var log : old.entrySet()) {
      Files.write(log.getKey(), log.getValue());
    }

    try (Run run = new Run()) {
      assertThat(run.store.hasNewIncarnation()).isTrue();
      assertThat(run.store.continuity()).isNotEqualTo(continuity);
    }
  }

  @Test
  void fingerprintThatIsWrittenOverInPlaceIsBroken() throws Exception {
    Path data = folder.resolve("data");
    Path backup = Files.createDirectory(folder.resolve("backup"));
    try (FileDisk disk = FileDisk.lock(data)) {
      FolderFingerprint fingerprint = FolderFingerprint.create(disk, 1);
      copyFiles(data, backup);
      awaitLaterFileTimeThan(data.resolve(FolderFingerprint.name(1)));

      copyFiles(backup, data);

      assertThat(fingerprint.isBroken(disk)).isTrue();
    }
  }

  @Test
  void newModeDoesNotBreakAFingerprint() throws Exception {
    assumeTrue(Set.of("ext4", "xfs", "btrfs").contains(Files.getFileStore(folder).type()));
    try (FileDisk disk = FileDisk.lock(folder)) {
      FolderFingerprint fingerprint = FolderFingerprint.create(disk, 1);
      Path file = folder.resolve(FolderFingerprint.name(1));
      awaitLaterFileTimeThan(file);

      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-rw----"));

      assertThat(fingerprint.isBroken(disk)).isFalse();
    }
  }

  /** The kernel's clock for files moves in steps of some milliseconds. */
  private void awaitLaterFileTimeThan(Path file) throws IOException {
    var changed = (FileTime) Files.getAttribute(file, "unix:ctime");
    Path probe = folder.resolve("probe");
    do {
      Files.writeString(probe, "x");
    } while (Files.getLastModifiedTime(probe).compareTo(changed) <= 0);
  }

  /** Keeps the inodes of files that exist, and the times that can be kept, as cp -p does. */
  private static void copyFiles(Path from, Path to) throws IOException {
    try (var files = Files.newDirectoryStream(from)) {
      for (Path file : files) {
        Path copy = Files.write(to.resolve(file.getFileName()), Files.readAllBytes(file));
        Files.setLastModifiedTime(copy, Files.getLastModifiedTime(file));
      }
    }
  }

  @Test
  void folderInUseIsRefused() throws Exception {
    try (FileDisk _ = FileDisk.lock(folder)) {
      assertThatThrownBy(() -> FileDisk.lock(folder))
          .isInstanceOf(UnusableFolderException.class)
          .hasMessageContaining("is in use by another node");
    }
  }
}
