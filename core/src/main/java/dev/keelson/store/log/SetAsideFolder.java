package dev.keelson.store.log;

import static java.util.Objects.requireNonNull;

import dev.keelson.loop.Loop;
import dev.keelson.store.SetAsideFiles;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.DiskWorkers;
import dev.keelson.store.segment.SetAsideFile;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An operator may move or delete the set-aside files at any time, so no error here is fatal. */
public final class SetAsideFolder implements SetAsideFiles {
  private static final Logger LOG = LoggerFactory.getLogger(SetAsideFolder.class);

  private final Loop loop;
  private final Disk disk;
  private final DiskWorkers.Worker worker;
  private boolean hasAny;
  private Runnable listener = () -> {};

  /** This blocks, so it is for start-up. {@code worker} is the thread that makes the files. */
  public SetAsideFolder(Loop loop, Disk disk, DiskWorkers.Worker worker) throws IOException {
    this.loop = loop;
    this.disk = disk;
    this.worker = worker;
    hasAny = !SetAsideFile.allOn(disk).isEmpty();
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
