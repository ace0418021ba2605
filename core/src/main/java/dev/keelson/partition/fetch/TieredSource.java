package dev.keelson.partition.fetch;

import dev.keelson.loop.Loop;
import dev.keelson.partition.replica.Replica;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Read;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A replica's segments, and before them the bucket. Reads of the bucket take no turn at the disk,
 * so a slow bucket holds up no other.
 */
final class TieredSource implements BatchSource {
  private final Loop shard;
  private final Replica replica;
  private final SegmentSource segments;
  private final StoredLog.Recent recent;
  private final LongSupplier bucketOnlyBelow;
  private volatile boolean isClosed;

  TieredSource(Loop shard, Replica replica, SegmentSource segments, LongSupplier bucketOnlyBelow) {
    this.bucketOnlyBelow = bucketOnlyBelow;
    this.shard = shard;
    this.replica = replica;
    this.segments = segments;
    recent = replica.log().recent();
  }

  @Override
  public void read(long offset, int maxBytes, Consumer<@Nullable List<ByteBuffer>> done) {
    if (offset < Math.max(recent.startOffset(), bucketOnlyBelow.getAsLong())) {
      readBucket(offset, maxBytes, done);
      return;
    }
    segments.read(
        offset,
        maxBytes,
        payloads -> {
          if (payloads == null && replica.tiered().hasBucket() && !isClosed) {
            // The segment has just been dropped, or is damaged.
            readBucket(offset, maxBytes, done);
          } else {
            done.accept(payloads);
          }
        });
  }

  private void readBucket(long offset, int maxBytes, Consumer<@Nullable List<ByteBuffer>> done) {
    onShard(
        then -> {
          if (offset >= replica.log().startOffset()
              && offset < replica.state().cleanup().compactBelow()) {
            then.accept(new Read.Gone()); // The bucket has values whose tombstones may have gone.
          } else {
            replica.tiered().readArchived(offset, maxBytes, then);
          }
        },
        done);
  }

  @Override
  public void findByTime(long timeMillis, Consumer<@Nullable List<ByteBuffer>> done) {
    Consumer<Consumer<Read>> searchLog = then -> segments.findByTime(timeMillis, then);
    onShard(then -> replica.tiered().findByTime(timeMillis, Long.MAX_VALUE, searchLog, then), done);
  }

  private void onShard(Consumer<Consumer<Read>> work, Consumer<@Nullable List<ByteBuffer>> done) {
    Consumer<Read> reply =
        shard
            .loops()
            .replyHere(read -> done.accept(isClosed ? null : SegmentSource.payloadsOf(read)));
    shard.execute(() -> work.accept(reply));
  }

  @Override
  public void close() {
    isClosed = true;
    segments.close();
  }
}
