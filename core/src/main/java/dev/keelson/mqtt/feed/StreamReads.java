package dev.keelson.mqtt.feed;

import dev.keelson.loop.Loop;
import dev.keelson.mqtt.topic.StoredMessage;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.Partitions;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;

/** Reads users' streams for a keeper. Each answer comes in a later task of the keeper's loop. */
public record StreamReads(Loop loop, Partitions partitions, PageMaker pages) {
  private static final int READ_BYTES = 256 << 10;

  /** Gives the end that the partition's leader confirms from now on, or -1. */
  public void findEnd(long partitionId, LongConsumer done) {
    // Not the stable offset, since a retained message may lie behind an open transaction.
    partitions.findExtentEvenIfHidden(
        partitionId,
        extent -> loop.execute(() -> done.accept(extent == null ? -1 : extent.endOffset())));
  }

  /** Gives some messages, and the offset after them. That is {@code offset} if the read failed. */
  public void read(
      String stream,
      long partitionId,
      long offset,
      Isolation isolation,
      ObjLongConsumer<List<StoredMessage>> done) {
    partitions.readEvenIfHidden(
        partitionId,
        offset,
        READ_BYTES,
        0,
        isolation,
        result ->
            pages.make(
                loop,
                stream,
                partitionId,
                offset,
                result,
                page ->
                    loop.execute(
                        page == null
                            ? () -> done.accept(List.of(), offset)
                            : () -> done.accept(page.messages(), page.nextOffset()))));
  }
}
