package dev.keelson.partition.archive;

import dev.keelson.archive.ArchiveSettings;
import dev.keelson.archive.Sealed;
import dev.keelson.loop.Loop;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.partition.state.Payload;
import dev.keelson.store.StoredLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One attempt to add a copy to a {@link Chain}. It runs on the partition's shard. */
public final class ChainUpload {
  /** What came of the attempt. */
  public sealed interface Result {}

  public record Longer(Chain chain) implements Result {}

  /** The log has dropped messages or tombstones that the chain needs. */
  public record Broken() implements Result {}

  public record Failed() implements Result {}

  private final Loop loop;
  private final Archive archive;
  private final StoredLog log;
  private final Supplier<PartitionState> state;
  private final Chain chain;
  private final long targetOffset;
  private final String name;
  private final Consumer<Result> done;
  private final List<ByteBuffer> payloads = new ArrayList<>();
  private long endOffset;
  private long cleanedOffset;
  private int bytes;

  public ChainUpload(
      Loop loop,
      Archive archive,
      StoredLog log,
      Supplier<PartitionState> state,
      Chain chain,
      long targetOffset,
      Stamp stamp,
      Consumer<Result> done) {
    this.loop = loop;
    this.archive = archive;
    this.log = log;
    this.state = state;
    this.chain = chain;
    this.targetOffset = targetOffset;
    this.done = done;
    name = Stamp.COPY + stamp;
    endOffset = chain.endOffset();
    cleanedOffset = chain.cleanedOffset();
  }

  public void start() {
    archive.uploads.await(this::read);
  }

  private void read(UploadQueue.Turn turn) {
    long askedNanos = loop.nanos();
    ArchiveSettings settings = archive.client.settings();
    log.readPiece(
        endOffset,
        settings.blockBytes(),
        piece -> {
          cleanedOffset = Math.min(cleanedOffset, piece.marks().cleanedOffset());
          boolean isBroken =
              piece.startOffset() > endOffset
                  || piece.marks().purgedOffset() > Math.max(endOffset, cleanedOffset);
          if (isBroken || piece.payloads().isEmpty()) {
            turn.pass();
            done.accept(isBroken ? new Broken() : new Failed());
            return;
          }
          piece.payloads().forEach(this::add);
          if (endOffset < Math.min(targetOffset, state.get().endOffset())
              && bytes < settings.copyBytes()) {
            loop.schedule(loop.nanos() - askedNanos, () -> read(turn));
          } else {
            send(turn);
          }
        });
  }

  private void add(ByteBuffer payload) {
    long batchEnd = Payload.baseOffset(payload) + Payload.records(payload);
    if (batchEnd <= targetOffset) {
      payloads.add(payload);
      bytes += payload.remaining();
    }
    endOffset = Math.min(batchEnd, targetOffset);
  }

  private void send(UploadQueue.Turn turn) {
    turn.hasRead(bytes, CopyFormat.HEAP_PER_BYTE * bytes);
    var copies = new ArrayList<>(chain.copies());
    copies.add(new Chain.Copy(name, endOffset, bytes));
    long compactedOffset =
        Math.max(
            chain.compactedOffset(),
            Math.min(log.allowed().compactBelow(), state.get().stableOffset()));
    var longer = new Chain(chain.startOffset(), endOffset, cleanedOffset, compactedOffset, copies);
    String folder = archive.client.folderOf(log.id());
    String key = folder + name;
    archive.client.call(
        bucket -> {
          if (chain.copies().isEmpty()) {
            bucket.put(folder + RestorePoint.NONE_YET, List.of());
          }
          Sealed.put(bucket, key, CopyFormat.encode(payloads));
          archive.client.requireStored(bucket, key);
          return new Longer(longer);
        },
        result -> {
          turn.hasEnded(result != null);
          done.accept(result == null ? new Failed() : result);
        });
  }
}
