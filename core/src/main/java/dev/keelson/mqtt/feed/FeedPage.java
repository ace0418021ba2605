package dev.keelson.mqtt.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.mqtt.topic.ApplicationMessage;
import dev.keelson.mqtt.topic.Destination;
import dev.keelson.mqtt.topic.StoredMessage;
import dev.keelson.mqtt.topic.TopicMap;
import dev.keelson.partition.Partitions;
import dev.keelson.record.RecordBatches;
import dev.keelson.record.decode.RecordReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The messages of one read.
 *
 * @param skipped how many could not be read, or are too large for any client
 */
public record FeedPage(List<StoredMessage> messages, long nextOffset, long skipped) {
  private static final int MAX_BYTES = 1 << 20;

  /** Any thread may call. The page refers to none of the batches' bytes. */
  static FeedPage of(
      List<ByteBuffer> batches, String stream, long partitionId, long offset, TopicMap topics) {
    var messages = new ArrayList<StoredMessage>();
    long next = offset;
    long bytes = 0;
    long skipped = 0;
    for (ByteBuffer batch : batches) {
      try (RecordReader records = RecordReader.ofStored(batch)) {
        while (records.next()) {
          if (records.offset() < offset) {
            continue;
          } else if (bytes >= MAX_BYTES) {
            return new FeedPage(messages, next, skipped);
          }
          RecordReader.Fields fields =
              records.recordBytes() > Partitions.MAX_BATCH_BYTES
                  ? null
                  : records.fieldsUnlessTooMany();
          if (fields == null) {
            skipped++;
          } else {
            var place =
                new Destination(
                    stream, fields.key() == null ? null : UTF_8.decode(fields.key()).toString());
            var message = ApplicationMessage.ofRecord(fields, place, topics);
            messages.add(
                new StoredMessage(
                    place, partitionId, records.offset(), records.timeMillis(), message));
            bytes += Math.max(message.weightBytes(), records.recordBytes());
          }
          next = records.offset() + 1;
        }
      } catch (IOException unreadable) {
        skipped += Math.max(0, RecordBatches.offsetAfter(batch) - next);
      }
      next = Math.max(next, RecordBatches.offsetAfter(batch));
    }
    return new FeedPage(messages, next, skipped);
  }
}
