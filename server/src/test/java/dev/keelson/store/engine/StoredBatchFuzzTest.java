package dev.keelson.store.engine;

import static dev.keelson.store.engine.KeyedLog.FOR_EVER;
import static dev.keelson.store.engine.KeyedLog.eager;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.network.Problem;
import dev.keelson.http.page.MessagePage;
import dev.keelson.http.page.Position;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.state.Payload;
import dev.keelson.record.BatchValidator;
import dev.keelson.record.Codecs;
import dev.keelson.record.CraftedBatches;
import dev.keelson.record.Recompression;
import dev.keelson.record.RecordBatches;
import dev.keelson.record.RecordRules;
import dev.keelson.record.RecordScan;
import dev.keelson.sim.PortFuzzing;
import dev.keelson.store.StoredLog.Priority;
import dev.keelson.store.StoredLog.Read;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * Follows a batch from its check into a real store, and through compaction, HTTP reads, searches by
 * time and a restart. If the batch is accepted, every reader must find in it what Kafka's own
 * reader finds. If it is refused it is stored all the same, as an older version may have done, and
 * a reader may then fail, but only in the way that it reports.
 */
public class StoredBatchFuzzTest extends PortFuzzing {
  private static final CompressionType[] CODECS = CompressionType.values();
  private static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

  // An input's first byte is a codec, and one of these. Few mutants of packed records can be read.
  private static final int AS_IT_IS = 0;
  private static final int PACKED_FIRST = 1;
  private static final int CONVERTED = 2;

  private static final int MUTANTS_EACH = 10;
  private static final long MAX_ALLOCATED_BYTES = 32 << 20;

  /** Beyond this a batch is only checked. The test's own copies would outweigh the readers'. */
  private static final int MAX_FOLLOWED_RECORD_BYTES = 32 << 10;

  private record Message(
      long offset, long timeMillis, @Nullable ByteBuffer key, @Nullable ByteBuffer value) {}

  public StoredBatchFuzzTest() {
    super(MUTANTS_EACH, MAX_ALLOCATED_BYTES);
  }

  @Override
  protected long bytesAllocatedFor(byte[] input) {
    if (input.length <= HEADER_BYTES) {
      return 0;
    }
    int kind = Byte.toUnsignedInt(input[0]) / CODECS.length % 3;
    CompressionType codec = CODECS[Byte.toUnsignedInt(input[0]) % CODECS.length];
    ByteBuffer batch = CraftedBatches.resealed(batchOf(input, kind, codec));
    if (RecordBatches.checkFraming(batch, Integer.MAX_VALUE) != null
        || RecordBatches.checkHeader(RecordBatches.view(batch)) != null) {
      return 0;
    }
    var node = new Node();
    long allocatedBefore = allocatedBytes();
    RecordScan.Result scan = node.check(batch);
    if (scan instanceof RecordScan.Sound sound) {
      if (sound.maxRecordBytes() <= MAX_FOLLOWED_RECORD_BYTES) {
        node.followAccepted(batch, sound, kind == CONVERTED ? codec : null);
      }
    } else {
      node.followRefused(batch);
    }
    assertThat(node.rig.failures).isEmpty();
    return allocatedBytes() - allocatedBefore;
  }

  private static ByteBuffer batchOf(byte[] input, int kind, CompressionType codec) {
    byte[] body = Arrays.copyOfRange(input, 1 + HEADER_BYTES, input.length);
    byte[] packed = kind == PACKED_FIRST ? CraftedBatches.packed(codec, body) : body;
    var batch = ByteBuffer.allocate(HEADER_BYTES + packed.length).put(input, 1, HEADER_BYTES);
    if (kind == PACKED_FIRST) {
      batch.putShort(DefaultRecordBatch.CRC_OFFSET + Integer.BYTES, codec.id);
    }
    return batch.put(packed).flip().putLong(0, 0);
  }

  private static final class Node {
    final StoreRig rig = new StoreRig(1);
    final KeyedLog keyed = KeyedLog.create(rig, 1);
    final BatchValidator validator = new BatchValidator(rig.loop, Runnable::run, Runnable::run);

    /** The loop and the workers agree, though only the loop reads direct memory. */
    RecordScan.Result check(ByteBuffer batch) {
      ByteBuffer direct = ByteBuffer.allocateDirect(batch.limit()).put(batch.duplicate()).flip();
      RecordScan.Result onLoop = validator.scanNow(direct, RecordBatches.view(direct));
      RecordScan.Result result = RecordScan.of(batch);
      if (onLoop instanceof RecordScan.Unsound) {
        assertThat(result).isInstanceOf(RecordScan.Unsound.class);
      } else if (onLoop != null) {
        assertThat(result).isEqualTo(onLoop);
      }
      return result;
    }

    void followAccepted(ByteBuffer sent, RecordScan.Sound sound, @Nullable CompressionType codec) {
      List<Message> all = byKafka(sent);
      ByteBuffer batch =
          codec == null
              ? sent
              : Recompression.of(sent, new RecordRules.Codec(codec, 1), 1 << 20).batch();
      if (TopicSettings.DEFAULT
              .recordRules()
              .admit(RecordBatches.view(batch), sound, false, () -> Long.MAX_VALUE / 2)
          != null) {
        return;
      }
      keyed.save(batch);
      assertReadersFind(all);

      compactAndRestart();
      assertReadersFind(all.stream().filter(message -> !isReplaced(message, all)).toList());
    }

    void followRefused(ByteBuffer batch) {
      keyed.save(batch);
      compactAndRestart();
      ByteBuffer stored = firstStored();
      search(stored, 0);
      try {
        page(stored, 0, Long.MIN_VALUE);
      } catch (Problem unreadable) {
        assertThat(new String(unreadable.json(), UTF_8)).contains("unreadable-batch");
      }
    }

    private void compactAndRestart() {
      keyed.compact(eager(FOR_EVER));
      rig.runMillis(2_000);
      rig.cutPowerAndStart();
      rig.owned(keyed.log()).commit(keyed.log().lastIndex());
    }

    private void assertReadersFind(List<Message> messages) {
      ByteBuffer stored = firstStored();
      assertThat(byKafka(stored)).isEqualTo(messages);
      assertThat(page(stored, 0, Long.MIN_VALUE)).isEqualTo(messages);
      Message last = messages.getLast();
      assertThat(page(stored, last.offset(), Long.MIN_VALUE)).containsExactly(last);

      long timeMillis = last.timeMillis();
      if (timeMillis >= 0) {
        Message first =
            messages.stream().filter(m -> m.timeMillis() >= timeMillis).findFirst().get();
        ByteBuffer found = batchIn(rig.await(done -> keyed.log().findByTime(timeMillis, 0, done)));
        assertThat(((RecordScan.Sound) search(found, timeMillis)).foundIndex())
            .isEqualTo(first.offset());
        assertThat(page(found, 0, timeMillis)).startsWith(first);
      }
    }

    private ByteBuffer firstStored() {
      return batchIn(rig.await(done -> keyed.log().readFromOffset(0, 1, Priority.URGENT, done)));
    }

    private RecordScan.Result search(ByteBuffer batch, long timeMillis) {
      var results = new ArrayList<RecordScan.Result>();
      validator.searchLater(batch, new RecordScan.Sought(timeMillis, 0), results::add);
      return results.getFirst();
    }
  }

  private static boolean isReplaced(Message message, List<Message> all) {
    return message.key() != null
        && all.stream()
            .anyMatch(m -> m.offset() > message.offset() && message.key().equals(m.key()));
  }

  private static ByteBuffer batchIn(Read read) {
    return RecordBatches.copy(Payload.batch(((Read.Entries) read).entries().getFirst().payload()));
  }

  private static List<Message> byKafka(ByteBuffer batch) {
    DefaultRecordBatch view = RecordBatches.view(batch);
    view.ensureValid();
    var messages = new ArrayList<Message>();
    for (Record record : view) {
      messages.add(new Message(record.offset(), record.timestamp(), record.key(), record.value()));
    }
    return messages;
  }

  private static List<Message> page(ByteBuffer batch, long offset, long notBeforeMillis) {
    var read = new ReadResult.Batches(List.of(batch), 0, 0);
    var page =
        MessagePage.of(
            read,
            new MessagePage.Wanted(
                Position.bare(offset),
                new MessagePage.Notices(null, false),
                notBeforeMillis,
                10_000,
                MessagePage.FULL_BYTES,
                false),
            2 << 20);
    var messages = new ArrayList<Message>();
    if (page.neededBytes() <= 2 << 20) {
      for (JsonNode json :
          new ReceivedResponse(200, "", page.text().toString(UTF_8)).json().get("messages")) {
        messages.add(
            new Message(
                json.get("offset").asLong(),
                json.get("timestamp").asLong(),
                bytesOf(json, "key"),
                bytesOf(json, "value")));
      }
    }
    return messages;
  }

  private static @Nullable ByteBuffer bytesOf(JsonNode message, String field) {
    if (message.has(field + "Base64")) {
      return ByteBuffer.wrap(Base64.getDecoder().decode(message.get(field + "Base64").asText()));
    }
    return message.hasNonNull(field) ? UTF_8.encode(message.get(field).asText()) : null;
  }

  @Override
  protected List<byte[]> seeds() {
    Codecs.load();
    var seeds = new ArrayList<byte[]>();
    for (CompressionType codec : CODECS) {
      seeds.add(seed(AS_IT_IS, codec, ordinary(codec)));
      seeds.add(seed(PACKED_FIRST, codec, ordinary(CompressionType.NONE)));
      seeds.add(seed(CONVERTED, CODECS[(codec.ordinal() + 1) % CODECS.length], ordinary(codec)));
    }
    var crafted = new ArrayList<>(CraftedBatches.withSeveralFrames());
    crafted.addAll(CraftedBatches.ofOtherClients());
    crafted.add(CraftedBatches.withPaddedWrongLength());
    crafted.forEach(batch -> seeds.add(seed(AS_IT_IS, CompressionType.NONE, batch)));
    return seeds;
  }

  /** Has keys that repeat, a record without a key, a tombstone, and times that fall. */
  private static ByteBuffer ordinary(CompressionType codec) {
    Header[] headers = {new RecordHeader("via", new byte[] {0}), new RecordHeader("", null)};
    SimpleRecord[] records =
        IntStream.range(0, 6)
            .mapToObj(
                i ->
                    new SimpleRecord(
                        1_000 + i % 4,
                        i == 1 ? null : ("parcel " + i % 3).getBytes(UTF_8),
                        i == 3 ? null : "left the depot ".repeat(i).getBytes(UTF_8),
                        Arrays.copyOf(headers, i % 3)))
            .toArray(SimpleRecord[]::new);
    return MemoryRecords.withRecords(Compression.of(codec).build(), records).buffer();
  }

  private static byte[] seed(int kind, CompressionType codec, ByteBuffer batch) {
    byte first = (byte) (kind * CODECS.length + codec.ordinal());
    return ByteBuffer.allocate(1 + batch.remaining()).put(first).put(batch.duplicate()).array();
  }
}
