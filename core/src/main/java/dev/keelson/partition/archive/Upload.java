package dev.keelson.partition.archive;

import dev.keelson.archive.ArchiveIndex;
import dev.keelson.archive.ArchivedObject;
import dev.keelson.archive.BucketClient;
import dev.keelson.archive.ObjectName;
import dev.keelson.loop.Loop;
import dev.keelson.partition.archive.ObjectHead.Block;
import dev.keelson.partition.state.BatchFilter;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.partition.state.Payload;
import dev.keelson.raft.Entry;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Read;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to put a log's next committed messages in the bucket, under a name of its own. It
 * runs on the partition's shard, a block at a time. It holds copies, so retention may delete the
 * segments meanwhile.
 */
final class Upload {
  /** What has been read for the object. */
  record Content(long endOffset, long endIndex, long bytes, long maxTimeMillis) {}

  /**
   * What to upload.
   *
   * @param keptOffset the messages below this have been deleted, and get empty batches
   * @param earlier see {@link ObjectHead}
   * @param describe gives null to call the upload off
   */
  record Plan(
      long firstOffset,
      long keptOffset,
      long targetOffset,
      long maxBytes,
      List<ArchivedObject> earlier,
      Function<Content, @Nullable ArchivedObject> describe) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Unstored(long endOffset, long maxTimeMillis, byte[] content) {}

  private final Loop loop;
  private final BucketClient client;
  private final StoredLog log;
  private final long generation;
  private final Plan plan;
  private final UploadQueue.Turn turn;
  private final Consumer<@Nullable ArchivedObject> done;
  private final Queue<Unstored> blocks = new ArrayDeque<>();
  private long endOffset;
  private long endIndex;
  private long bytes;

  Upload(
      Loop loop,
      BucketClient client,
      StoredLog log,
      Plan plan,
      UploadQueue.Turn turn,
      Consumer<@Nullable ArchivedObject> done) {
    this.loop = loop;
    this.client = client;
    this.log = log;
    this.plan = plan;
    this.turn = turn;
    this.done = done;
    generation = log.generation();
    endOffset = plan.firstOffset;
  }

  /** Plans the object that continues the state's index. */
  static Plan next(
      Loop loop,
      BucketClient client,
      StoredLog log,
      PartitionState state,
      long targetOffset,
      long history) {
    ArchiveIndex index = state.archive();
    long keptOffset = state.unarchivedOffset();
    long firstOffset = index.awaitsFillerUpTo(keptOffset) ? index.endOffset() : keptOffset;
    return new Plan(
        firstOffset,
        keptOffset,
        targetOffset,
        client.settings().objectBytes(),
        index.roots(),
        read ->
            index.next(
                new ObjectName(
                    firstOffset,
                    read.endOffset,
                    history,
                    ObjectName.nonceAfter(index.last().name(), loop.random().nextInt())),
                read.endIndex,
                read.bytes,
                index.clockAt(
                    Math.min(log.serviceMillis(), log.ages().storedMillis(read.endOffset))),
                read.maxTimeMillis));
  }

  void readNextBlock() {
    if (endOffset < plan.keptOffset && plan.keptOffset >= plan.targetOffset) {
      addBlock(fillerUpTo(plan.keptOffset));
      send();
      return;
    }
    long askedNanos = loop.nanos();
    log.readFromOffset(
        nextOffset(),
        client.settings().blockBytes(),
        StoredLog.Priority.BACKGROUND,
        read -> {
          if (add(read) && endOffset < plan.targetOffset && bytes < plan.maxBytes) {
            // A backlog takes half of the disk's time at most.
            loop.schedule(loop.nanos() - askedNanos, this::readNextBlock);
          } else {
            send();
          }
        });
  }

  private long nextOffset() {
    return Math.max(endOffset, plan.keptOffset);
  }

  private boolean add(Read read) {
    List<Entry> entries =
        read instanceof Read.Entries found
            ? found.entries().stream()
                .filter(
                    entry ->
                        entry.records() > 0
                            && Payload.baseOffset(entry.payload()) < plan.targetOffset)
                .toList()
            : List.of();
    if (entries.isEmpty() || !continuesAt(nextOffset(), entries)) {
      return false;
    }
    List<Entry> filler = fillerUpTo(Payload.baseOffset(entries.getFirst().payload()));
    addBlock(Stream.concat(filler.stream(), entries.stream()).toList());
    return true;
  }

  /** The same empty batches as those that compaction leaves. */
  private List<Entry> fillerUpTo(long offset) {
    var filler = new ArrayList<Entry>();
    for (long next = endOffset; next < offset; next = ObjectHead.endOf(filler)) {
      ByteBuffer gap = BatchFilter.gap(next, offset);
      filler.add(
          new Entry(0, 0, Entry.Kind.DATA, Payload.records(gap), Payload.timeMillis(gap), gap));
    }
    return filler;
  }

  private void addBlock(List<Entry> entries) {
    Entry last = entries.getLast();
    endOffset = ObjectHead.endOf(entries);
    endIndex = last.term() == 0 ? 0 : last.index();
    byte[] content = ObjectHead.blockOf(entries);
    long maxTimeMillis = entries.stream().mapToLong(Entry::timeMillis).max().orElseThrow();
    blocks.add(new Unstored(endOffset, maxTimeMillis, content));
    bytes += content.length;
  }

  /** An object never has a gap, whatever the log gives. A trim may fall inside the first batch. */
  private static boolean continuesAt(long offset, List<Entry> entries) {
    long next = offset;
    for (Entry entry : entries) {
      long end = Payload.baseOffset(entry.payload()) + Payload.records(entry.payload());
      if (end - entry.records() > next || end <= next) {
        return false;
      }
      next = end;
    }
    return true;
  }

  private void send() {
    turn.hasRead(bytes);
    if (blocks.isEmpty() || log.generation() != generation) {
      end(null);
      return;
    }
    long maxTimeMillis = blocks.stream().mapToLong(Unstored::maxTimeMillis).max().orElseThrow();
    ArchivedObject object =
        plan.describe.apply(new Content(endOffset, endIndex, bytes, maxTimeMillis));
    if (object == null) {
      end(null);
      return;
    }
    long partitionId = log.id();
    String folder = client.folderOf(partitionId);
    client.call(
        bucket -> {
          if (plan.earlier.isEmpty()) {
            bucket.put(folder + RestorePoint.NONE_YET, List.of());
          }
          bucket.put(folder + object.name(), partsOf(partitionId, object));
          // A folder may have been unmounted. If it was mounted again since, the head is gone.
          client.requireMarker(bucket);
          client.lastObject().replaceWith(folder + object.name());
          // A policy or a key of encryption may also let a node write what it cannot read.
          return ObjectHead.read(bucket, folder, partitionId, object.name()).object();
        },
        this::end);
  }

  /** Runs in the bucket's job, and lets go of each block once it is packed. */
  private List<byte[]> partsOf(long partitionId, ArchivedObject object) {
    var listed = new ArrayList<Block>();
    var parts = new ArrayList<byte[]>();
    long position = 0;
    try (var packer = new ObjectPacker().packingLongBlocks(client.packsLongBlocks())) {
      for (Unstored block = blocks.poll(); block != null; block = blocks.poll()) {
        byte[] stored = packer.pack(block.content);
        listed.add(
            new Block(
                block.endOffset,
                block.maxTimeMillis,
                position,
                stored.length,
                ObjectHead.checksum(stored),
                block.content.length));
        parts.add(stored);
        position += stored.length;
      }
    }
    parts.addFirst(
        ObjectHead.encode(partitionId, object.packedBy(bytes - position), plan.earlier, listed));
    return parts;
  }

  private void end(@Nullable ArchivedObject object) {
    turn.hasEnded(object != null);
    done.accept(object);
  }
}
