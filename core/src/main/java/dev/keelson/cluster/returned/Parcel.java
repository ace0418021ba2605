package dev.keelson.cluster.returned;

import dev.keelson.partition.Partitions;
import dev.keelson.partition.state.FirstPlace;
import dev.keelson.record.RecordBatches;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;

/** One chunk of set-aside batches, on its way to the leader of a returned stream's partition. */
record Parcel(UUID returned, int partition, List<Item> items) {
  record Item(Ledger.Span span, ByteBuffer batch) {
    /** The span of compacted data may begin before its batch does. */
    FirstPlace firstPlace() {
      long offsets = RecordBatches.offsetAfter(batch) - RecordBatches.view(batch).baseOffset();
      return new FirstPlace(span.epoch(), span.endOffset() - offsets);
    }
  }

  /** Whether the bytes are one batch. Past damage, a message may pose as an entry. */
  static boolean isBatch(ByteBuffer bytes) {
    if (RecordBatches.checkFraming(bytes, Partitions.MAX_BATCH_BYTES) != null) {
      return false;
    }
    long offsets = RecordBatches.offsetAfter(bytes) - RecordBatches.view(bytes).baseOffset();
    int messages = Chunks.messagesIn(bytes);
    return messages >= 0 && offsets > 0 && messages <= offsets && offsets <= Integer.MAX_VALUE;
  }

  ByteBuffer encode() {
    var out = new Encoder().uuid(returned).number(partition);
    return out.list(items, item -> item.span.write(out).bytes(item.batch)).end().written();
  }

  static Parcel decode(ByteBuffer bytes) {
    var in = new Decoder(bytes);
    var parcel =
        new Parcel(
            in.uuid(), in.integer(), in.list(() -> new Item(Ledger.Span.read(in), in.bytes())));
    Decoder.require(
        parcel.items.stream().allMatch(item -> isBatch(item.batch)), "not a record batch");
    return in.end(parcel);
  }
}
