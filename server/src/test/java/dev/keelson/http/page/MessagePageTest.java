package dev.keelson.http.page;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.network.Problem;
import dev.keelson.partition.ReadResult;
import dev.keelson.record.CraftedBatches;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What Kafka's clients stored, as an HTTP client gets it. */
class MessagePageTest {
  @ParameterizedTest
  @EnumSource
  void aPageCanBeginInTheMiddleOfABatchOfAnyCodec(CompressionType codec) {
    ByteBuffer batch = batch(codec, text("a"), text("b"), text("c"));

    assertThat(json(page(batch, 11)).values()).containsExactly("b", "c");
  }

  @ParameterizedTest
  @EnumSource
  void aPagePassesOverTheOffsetsThatCompactionHasRemoved(CompressionType codec) {
    var builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(256), Compression.of(codec).build(), TimestampType.CREATE_TIME, 10);
    builder.appendWithOffset(11, text("a"));
    builder.appendWithOffset(14, text("b"));
    builder.overrideLastOffset(19);
    ByteBuffer batch = builder.build().buffer();

    assertThat(json(page(batch, 3)).values()).containsExactly("a", "b");
    assertThat(json(page(batch, 12)).text("/messages/0/offset")).isEqualTo("14");
    assertThat(json(page(batch, 15)).values()).isEmpty();
    assertThat(page(batch, 15).nextOffset()).isEqualTo(20);
  }

  @Test
  void aStoredBatchOfAnyNumberOfFramesIsServed() {
    assertThat(json(page(CraftedBatches.afterEmptyGzipMembers(50_000), 0)).values())
        .containsExactly("a", "b");
    assertThat(CraftedBatches.withSeveralFrames())
        .allSatisfy(batch -> assertThat(json(page(batch, 0)).values()).containsExactly("a", "b"));
  }

  @Test
  void aMalformedStoredBatchIsNamed() {
    assertThatThrownBy(() -> page(CraftedBatches.withPaddedWrongLength(), 0))
        .isInstanceOfSatisfying(
            Problem.class,
            problem -> assertThat(new String(problem.json(), UTF_8)).contains("\"next\":2"));
  }

  @Test
  void aHeaderNameOfControlCharactersDoesNotGrowSixfold() {
    Header[] headers = {new RecordHeader("\0".repeat(3 << 20), null)};
    ByteBuffer batch = batch(CompressionType.ZSTD, new SimpleRecord(0, null, new byte[0], headers));

    MessagePage page = page(batch, 10);

    assertThat(page.heldBytes()).isLessThan(5 << 20);
    assertThat(json(page).text("/messages/0/headers/0/nameBase64")).isEqualTo("A".repeat(4 << 20));
  }

  @Test
  void anyBytesSurvive() {
    Header[] headers = {new RecordHeader("via", new byte[] {0})};
    var binary = new SimpleRecord(7, "k".getBytes(UTF_8), new byte[] {-1, -2}, headers);
    var tombstone = new SimpleRecord(8, null, (byte[]) null);
    ByteBuffer batch = batch(CompressionType.NONE, binary, tombstone, text("\"é\"\n🚚"));

    ReceivedResponse page = json(page(batch, 10));

    assertThat(page.json().at("/messages/0"))
        .hasToString(
            "{\"offset\":10,\"timestamp\":7,\"key\":\"k\",\"valueBase64\":\"//4=\","
                + "\"headers\":[{\"name\":\"via\",\"valueBase64\":\"AA==\"}]}");
    assertThat(page.json().at("/messages/1/value").isNull()).isTrue();
    assertThat(page.text("/messages/2/value")).isEqualTo("\"é\"\n🚚");
  }

  @Test
  void aSmallBatchThatUnpacksToMuchIsServedAPageAtATime() {
    var many = Collections.nCopies(400, text("x".repeat(100_000))).toArray(SimpleRecord[]::new);
    ByteBuffer batch = batch(CompressionType.ZSTD, many);

    assertThat(batch.remaining()).isLessThan(10_000);
    assertThat(page(batch, 300).nextOffset()).isEqualTo(311);
  }

  @Test
  void aMessageThatWouldFillTheHeapEndsThePageAndThenIsNamed() {
    var headers = Collections.nCopies(20_000, new RecordHeader("", null)).toArray(Header[]::new);
    var crowded = new SimpleRecord(0, null, new byte[0], headers);
    var huge = new SimpleRecord(new byte[9 << 20]);

    for (SimpleRecord monster : new SimpleRecord[] {crowded, huge}) {
      ByteBuffer batch = batch(CompressionType.ZSTD, text("a"), monster);
      assertThat(json(page(batch, 10)).values()).containsExactly("a");
      assertThatThrownBy(() -> page(batch, 11))
          .isInstanceOfSatisfying(
              Problem.class,
              problem -> assertThat(new String(problem.json(), UTF_8)).contains("\"next\":12"));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aPageStaysWithinItsRoomAndSaysHowMuchItNeeds(CompressionType codec) {
    String large = "\"".repeat(3 << 20);
    ByteBuffer batch = batch(codec, text("a"), text(large));

    MessagePage cramped = page(batch, 10, 1000);
    assertThat(cramped.heldBytes()).isLessThanOrEqualTo(1000);

    MessagePage roomy = page(batch, 10, cramped.neededBytes());
    assertThat(roomy.neededBytes()).isLessThanOrEqualTo(cramped.neededBytes());
    assertThat(json(roomy).values()).containsExactly("a", large);
  }

  private static MessagePage page(ByteBuffer batch, long fromOffset) {
    return page(batch, fromOffset, 64 << 20);
  }

  private static MessagePage page(ByteBuffer batch, long fromOffset, long roomBytes) {
    var copy = new ReadResult.Batches(List.of(batch), 0, 0);
    return MessagePage.of(
        copy,
        new MessagePage.Wanted(
            Position.bare(fromOffset),
            new MessagePage.Notices(null, false),
            Long.MIN_VALUE,
            10_000,
            MessagePage.FULL_BYTES,
            false),
        roomBytes);
  }

  @ParameterizedTest
  @ValueSource(ints = {0x00, 0x1f, 0x80, 0xa0, 0xff})
  void oneByteThatIsNoTextMakesAValueBase64WhereverItLies(int odd) {
    for (int at = 0; at < 20; at++) {
      byte[] value = " ~".repeat(10).getBytes(UTF_8);
      value[at] = (byte) odd;

      assertThat(json(page(batch(CompressionType.NONE, new SimpleRecord(0, value)), 10)).body())
          .contains("valueBase64");
    }
  }

  private static SimpleRecord text(String value) {
    return new SimpleRecord(0, value.getBytes(UTF_8));
  }

  private static ByteBuffer batch(CompressionType codec, SimpleRecord... records) {
    return MemoryRecords.withRecords(10L, Compression.of(codec).build(), records).buffer();
  }

  private static ReceivedResponse json(MessagePage page) {
    return new ReceivedResponse(200, "", page.text().toString(UTF_8));
  }
}
