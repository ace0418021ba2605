package dev.keelson.partition.archive;

import dev.keelson.archive.ArchiveIndex;
import dev.keelson.archive.ArchivedObject;
import dev.keelson.archive.Bucket;
import dev.keelson.archive.BucketClient;
import dev.keelson.archive.ObjectName;
import dev.keelson.loop.Loop;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.store.StoredLog;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the bucket still has a partition's oldest messages: once in each term, and whenever
 * the bucket has lost something. If not, it uploads again all that the log has of the missing
 * objects. It runs on the leader's shard, for one term.
 *
 * <p>The index does not change. Each missing root is written under its old name, and its head lists
 * new objects in place of those that it stood for. The oldest root goes last, so that the next
 * leader's check finds a repair that was interrupted.
 */
public final class Reupload {
  private final Loop loop;
  private final Archive archive;
  private final BucketClient client;
  private final StoredLog log;
  private final Supplier<PartitionState> state;
  private final BooleanSupplier isOver;
  private long checkedLosses = -1;
  private long mendedLosses = -1;
  private long checkAtNanos;
  private boolean isBusy;
  private boolean isMending;
  private @Nullable String lostKey;

  public Reupload(
      Loop loop,
      Archive archive,
      StoredLog log,
      Supplier<PartitionState> state,
      BooleanSupplier isOver) {
    this.loop = loop;
    this.archive = archive;
    this.log = log;
    this.state = state;
    this.isOver = isOver;
    client = archive.client;
    checkAtNanos = loop.nanos();
  }

  /** Whether the log may have the only copy of messages that count as archived. */
  public boolean isMending() {
    return isMending;
  }

  public void review() {
    long losses = client.losses();
    if (isBusy || losses == checkedLosses || loop.nanos() < checkAtNanos) {
      return;
    }
    long startOffset = state.get().startOffset();
    ArchiveIndex index = state.get().archive();
    if (index.endOffset() <= startOffset) {
      onChecked(losses, startOffset, index, Optional.empty());
    } else if (index.inherited().isCopied()) {
      run(
          bucket -> firstMissing(bucket, index, startOffset),
          missing -> onChecked(losses, startOffset, index, missing));
    }
  }

  /** Blocks. A name is made up if the object that had it is not known. */
  private Optional<ObjectName> firstMissing(Bucket bucket, ArchiveIndex index, long startOffset)
      throws IOException {
    Optional<ObjectName> first = ObjectName.firstEndingAfter(startOffset, bucket, folder());
    long storedFrom = first.map(ObjectName::firstOffset).orElse(index.endOffset());
    ObjectName root =
        index.roots().stream()
            .filter(each -> each.endOffset() > startOffset)
            .findFirst()
            .orElseThrow()
            .name();
    if (storedFrom <= startOffset
        && (first.equals(Optional.of(root)) || bucket.has(folder(), root.toString()))) {
      return Optional.empty();
    }
    client.requireMarker(bucket);
    return Optional.of(
        storedFrom > startOffset ? new ObjectName(startOffset, storedFrom, 0, 0) : root);
  }

  private void onChecked(
      long losses, long startOffset, ArchiveIndex index, Optional<ObjectName> missing) {
    isBusy = false;
    isMending = missing.isPresent() && mendedLosses != losses;
    if (lostKey != null) {
      client.forgetDamage(lostKey);
      lostKey = null;
    }
    if (missing.isEmpty()) {
      checkedLosses = losses;
    } else if (isMending) {
      mend(index.roots(), losses);
    } else if (startOffset == state.get().startOffset() && !isOver.getAsBoolean()) {
      lostKey = folder() + missing.get();
      client.noteDamage(new Bucket.BadObjectException(lostKey, Bucket.BadObjectException.MISSING));
      checkAtNanos = loop.nanos() + client.settings().intervalNanos() / 3;
    }
  }

  private void mend(List<ArchivedObject> roots, long losses) {
    long startOffset = state.get().startOffset();
    if (roots.isEmpty()
        || roots.getLast().endOffset() <= Math.max(startOffset, log.startOffset())) {
      mendedLosses = losses;
      isBusy = false;
      return;
    }
    ArchivedObject root = roots.getLast();
    List<ArchivedObject> before = roots.subList(0, roots.size() - 1);
    long neededOffset = Math.max(startOffset, before.isEmpty() ? 0 : before.getLast().endOffset());
    long heldOffset = Math.max(neededOffset, log.startOffset());
    run(
        bucket ->
            !bucket.has(folder(), root.name().toString())
                && (heldOffset == neededOffset
                    || (heldOffset <= root.name().firstOffset()
                        && ObjectName.firstEndingAfter(neededOffset, bucket, folder())
                            .filter(survivor -> survivor.firstOffset() < heldOffset)
                            .isEmpty())),
        canBeMended -> {
          var rewrite = new Rewrite(root, before, () -> mend(before, losses));
          if (!canBeMended) {
            rewrite.done.run();
            return;
          } else if (heldOffset > neededOffset) {
            // Readers must wait at what is lost, and not pass over it.
            rewrite.add(rewrite.next(neededOffset, heldOffset, root.maxTimeMillis()));
          }
          rewrite.from(heldOffset);
        });
  }

  /** Writes one root again, after the messages that it stands for. */
  private final class Rewrite {
    private final ArchivedObject root;
    private final List<ArchivedObject> before;
    private final Runnable done;
    private ArchiveIndex parts = ArchiveIndex.EMPTY;

    Rewrite(ArchivedObject root, List<ArchivedObject> before, Runnable done) {
      this.root = root;
      this.before = before;
      this.done = done;
    }

    void from(long offset) {
      List<ArchivedObject> earlier =
          Stream.concat(before.stream(), parts.roots().stream()).toList();
      if (offset >= root.name().firstOffset()) {
        upload(
            new Upload.Plan(
                offset,
                root.endOffset(),
                Long.MAX_VALUE,
                earlier,
                read -> read.endOffset() == root.endOffset() ? root : null),
            _ -> done.run());
      } else {
        upload(
            new Upload.Plan(
                offset,
                root.name().firstOffset(),
                client.settings().objectBytes(),
                earlier,
                read -> next(offset, read.endOffset(), read.maxTimeMillis())),
            part -> {
              add(part);
              from(part.endOffset());
            });
      }
    }

    /** A part has its root's age and size, so that it expires no sooner than it should. */
    ArchivedObject next(long firstOffset, long endOffset, long maxTimeMillis) {
      var name =
          new ObjectName(firstOffset, endOffset, root.name().history(), loop.random().nextLong());
      return parts.next(
          name, 0, root.endBytes() - parts.last().endBytes(), root.storedMillis(), maxTimeMillis);
    }

    void add(ArchivedObject part) {
      parts = parts.offer(part, 0, 0).confirm(part.name().nonce());
    }
  }

  private void upload(Upload.Plan plan, Consumer<ArchivedObject> then) {
    archive.uploads.await(
        turn ->
            new Upload(loop, client, log, plan, turn, object -> goOn(object, then))
                .readNextBlock());
  }

  /** An unmounted folder lists as empty, so the marker must be there before and after. */
  private <T> void run(BucketClient.Job<T> job, Consumer<T> then) {
    isBusy = true;
    boolean mustBeSure = isMending;
    archive.transfer(
        0,
        bucket -> {
          if (mustBeSure) {
            client.requireMarker(bucket);
          }
          T result = job.run(bucket);
          if (mustBeSure) {
            client.requireMarker(bucket);
          }
          return result;
        },
        (result, release) -> {
          release.run();
          goOn(result, then);
        });
  }

  private <T> void goOn(@Nullable T result, Consumer<T> then) {
    if (result == null || isOver.getAsBoolean() || !client.isTrusted()) {
      isBusy = false;
      checkAtNanos = loop.nanos() + client.settings().retryNanos();
    } else {
      then.accept(result);
    }
  }

  private String folder() {
    return client.folderOf(log.id());
  }
}
