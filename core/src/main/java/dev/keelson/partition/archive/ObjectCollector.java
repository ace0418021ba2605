package dev.keelson.partition.archive;

import dev.keelson.archive.ArchiveIndex;
import dev.keelson.archive.BucketClient;
import dev.keelson.archive.ObjectName;
import dev.keelson.loop.Loop;
import dev.keelson.partition.archive.GivenUpObjects.GivenUp;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Deletes the objects that partitions no longer need, one partition at a time. It goes only by what
 * has committed, so it is right however long it is paused, and whoever leads meanwhile. It belongs
 * to the control loop.
 *
 * <p>An <i>orphan</i> is an object that no entry names. It may still be named while it begins at
 * the index's end, since its uploader may only be slow. Once another object has been named in that
 * place, it never can be. It then overlaps a neighbour in the listing, so only such objects are
 * looked up.
 */
final class ObjectCollector {
  /**
   * One pass over a partition's folder.
   *
   * @param history the version of the partition's last recovery
   * @param expiredOffset where the partition has started for the whole period of grace
   * @param isWhole whether to list on past the expired objects, for the sake of orphans
   */
  record Sweep(
      long partitionId,
      ArchiveIndex index,
      long history,
      long startOffset,
      long expiredOffset,
      boolean isWhole,
      Consumer<Boolean> done) {}

  private final Loop loop;
  private final BucketClient client;
  private final ArchiveReader reader;
  private final ArrayDeque<Sweep> sweeps = new ArrayDeque<>();

  /** What the present sweep has found of other histories. */
  private final SequencedSet<GivenUp> givenUp = new LinkedHashSet<>();

  private Consumer<Collection<GivenUp>> onGivenUp = _ -> {};

  ObjectCollector(Loop loop, BucketClient client, ArchiveReader reader) {
    this.loop = loop;
    this.client = client;
    this.reader = reader;
  }

  void onGivenUp(Consumer<Collection<GivenUp>> listener) {
    onGivenUp = listener;
  }

  void add(Sweep sweep) {
    sweeps.addLast(sweep);
    if (sweeps.size() == 1) {
      list(sweep, "");
    }
  }

  private void end(boolean isDone) {
    onGivenUp.accept(givenUp);
    givenUp.clear();
    sweeps.removeFirst().done.accept(isDone);
    if (!sweeps.isEmpty()) {
      list(sweeps.getFirst(), "");
    }
  }

  private void list(Sweep sweep, String after) {
    if (!client.mayDelete()) {
      loop.execute(() -> end(false));
      return;
    }
    String folder = client.folderOf(sweep.partitionId);
    client.call(
        bucket -> {
          var page = new Page(sweep, after, bucket.list(folder, after));
          if (page.listed.isEmpty() && sweep.history > 0) {
            page.copies.addAll(
                GivenUpObjects.copiesBefore(sweep.history, sweep.partitionId, client, bucket));
          }
          return page;
        },
        page -> {
          if (page == null) {
            end(false);
          } else {
            page.noteGivenUp();
            page.lookUpSuspects();
          }
        });
  }

  /** One answer to a listing, which is sorted out off the loop. */
  private final class Page {
    private final Sweep sweep;
    private final List<String> listed;
    private final List<GivenUp> copies = new ArrayList<>();
    private final List<String> expired = new ArrayList<>();
    private final List<String> orphans = new ArrayList<>();
    private final SequencedSet<ObjectName> suspects = new LinkedHashSet<>();

    Page(Sweep sweep, String after, List<String> listed) {
      this.sweep = sweep;
      this.listed = listed;
      ObjectName previous = ObjectName.parse(after);
      for (String text : listed) {
        ObjectName name = ObjectName.parse(text);
        if (name != null && sweep.index.isOwn(name, sweep.history)) {
          if (name.endOffset() <= sweep.expiredOffset) {
            expired.add(text);
          } else if (previous != null && name.firstOffset() < previous.endOffset()) {
            Stream.of(previous, name).filter(this::isDecided).forEach(suspects::add);
          }
          previous = name;
        }
      }
    }

    /** Whether the index names the object, or else never will. It has forgotten trimmed ones. */
    private boolean isDecided(ObjectName name) {
      long endOffset = sweep.index.endOffset();
      return sweep.index.isOwn(name, sweep.history)
          && name.firstOffset() < endOffset
          && name.endOffset() > Math.min(sweep.startOffset, endOffset);
    }

    /** A later history is a rival's. If this one ever overrules that, it will be later still. */
    void noteGivenUp() {
      givenUp.addAll(copies);
      for (String text : sweep.history == 0 ? List.<String>of() : listed) {
        ObjectName name = ObjectName.parse(text);
        if (name != null
            && name.history() < sweep.history
            && !sweep.index.isOwn(name, sweep.history)) {
          givenUp.add(new GivenUp(sweep.partitionId, text));
        } else if (!givenUp.isEmpty()) {
          givenUp.add(givenUp.removeLast().seeing(text));
        }
      }
    }

    void lookUpSuspects() {
      if (suspects.isEmpty()) {
        delete(expired, () -> delete(orphans, this::goOn));
        return;
      }
      ObjectName suspect = suspects.removeFirst();
      long endOffset = Math.min(suspect.endOffset(), sweep.index.endOffset());
      reader.find(
          sweep.partitionId,
          sweep.index.roots(),
          object -> object.endOffset() >= endOffset,
          found -> {
            if (found != null && !found.object().name().equals(suspect)) {
              orphans.add(suspect.toString());
            }
            loop.execute(this::lookUpSuspects);
          });
    }

    private void delete(List<String> names, Runnable then) {
      client.delete(
          client.folderOf(sweep.partitionId),
          names,
          haveGone -> {
            if (haveGone) {
              then.run();
            } else {
              end(false);
            }
          });
    }

    private void goOn() {
      if (!listed.isEmpty() && (sweep.isWhole || expired.contains(listed.getLast()))) {
        list(sweep, listed.getLast());
      } else {
        end(true);
      }
    }
  }
}
