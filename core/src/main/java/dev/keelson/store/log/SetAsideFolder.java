package dev.keelson.store.log;

import static java.util.Objects.requireNonNull;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.store.SetAsideFiles;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.DiskWorkers;
import dev.keelson.store.segment.SetAsideFile;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An operator may move or delete the set-aside files at any time, so no error here is fatal. */
public final class SetAsideFolder implements SetAsideFiles {
  private static final Logger LOG = LoggerFactory.getLogger(SetAsideFolder.class);
  private static final long SWEEP_NANOS = Nanos.seconds(30);

  private final Loop loop;
  private final Disk disk;
  private final DiskWorkers.Worker worker;
  private final LongSupplier serviceMillis;
  private final BooleanSupplier isFull;
  private boolean isSweepDue;
  private boolean hasWarned;
  private boolean hasAny;
  private Runnable listener = () -> {};

  /** This blocks, so it is for start-up. {@code worker} is the thread that makes the files. */
  public SetAsideFolder(
      Loop loop,
      Disk disk,
      DiskWorkers.Worker worker,
      LongSupplier serviceMillis,
      BooleanSupplier isFull)
      throws IOException {
    this.loop = loop;
    this.disk = disk;
    this.worker = worker;
    this.serviceMillis = serviceMillis;
    this.isFull = isFull;
    hasAny = !SetAsideFile.allOn(disk).isEmpty();
    if (!discarded().isEmpty()) {
      sweepLater();
    }
  }

  /** Any loop may call. */
  void noteDiscarded() {
    loop.execute(this::sweepLater);
  }

  private void sweepLater() {
    if (!isSweepDue) {
      isSweepDue = true;
      loop.schedule(SWEEP_NANOS, this::sweep);
    }
  }

  private void sweep() {
    isSweepDue = false;
    long nowMillis = serviceMillis.getAsLong();
    worker.call(() -> deleteExpired(nowMillis), this::onSwept);
  }

  /** Returns how many are left. Any of them may be a last copy, so even a full disk keeps them. */
  private int deleteExpired(long nowMillis) throws IOException {
    int left = 0;
    for (String name : discarded()) {
      if (SetAsideFile.expiryOf(name) <= nowMillis) {
        LOG.info("Deleting {}, since it has expired", name);
        disk.delete(name);
      } else {
        left++;
      }
    }
    return left;
  }

  private void onSwept(int left) {
    boolean takeNeededRoom = left > 0 && isFull.getAsBoolean();
    if (takeNeededRoom && !hasWarned) {
      LOG.warn(
          "The disk is full, and keeps {} files as {}/*.discarded-*. Delete them, unless a machine"
              + " was taken back together with its memory. If one was, move them elsewhere.",
          left,
          disk);
    }
    hasWarned = takeNeededRoom;
    if (left > 0) {
      sweepLater();
    }
  }

  private List<String> discarded() throws IOException {
    return disk.list().stream()
        .filter(name -> SetAsideFile.expiryOf(name) != Long.MAX_VALUE)
        .toList();
  }

  /** Any loop may call. */
  void noteAdded() {
    loop.execute(
        () -> {
          hasAny = true;
          listener.run();
        });
  }

  @Override
  public void onAdded(Runnable listener) {
    this.listener = listener;
    if (hasAny) {
      noteAdded();
    }
  }

  @Override
  public void list(Consumer<List<? extends Name>> done) {
    worker.call(() -> SetAsideFile.allOn(disk), done::accept);
  }

  @Override
  public void read(Name file, long position, int maxBytes, Consumer<Optional<Part>> done) {
    worker.call(
        () -> {
          try (Disk.File open = disk.open(file.name())) {
            return Optional.of(parsed(file).read(open::read, open.size(), position, maxBytes));
          } catch (IOException e) {
            LOG.warn("{} cannot be read: {}", file.name(), e.toString());
            return Optional.empty();
          }
        },
        done);
  }

  @Override
  public void markCompared(Name file, long recoveryVersion, Runnable done) {
    String marked = parsed(file).comparedAt(recoveryVersion).name();
    worker.run(
        () -> {
          try {
            // A crash can leave both names on one file, and to rename that would do nothing.
            disk.delete(marked);
            disk.rename(file.name(), marked);
          } catch (IOException e) {
            LOG.warn("{} cannot be renamed: {}", file.name(), e.toString());
          }
        },
        done);
  }

  private static SetAsideFile parsed(Name file) {
    return requireNonNull(SetAsideFile.named(file.name()));
  }
}
