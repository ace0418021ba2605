package dev.keelson.group.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.group.state.GroupRecord.Kind;
import dev.keelson.group.state.GroupRecord.Offset;
import dev.keelson.group.state.GroupRecord.Summary;
import dev.keelson.partition.Transaction;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PackedOffsetsTest {
  private static final long WEEK = GroupLimits.OFFSET_RETENTION_MILLIS;

  private final SplittableRandom random = new SplittableRandom(1);
  private final GroupRecordTable table = new GroupRecordTable(8 << 20);
  private final TreeMap<GroupRecordKey, GroupRecord> model = new TreeMap<>();

  @ParameterizedTest
  @CsvSource({"1, 3000", "40, 40", "2000, 1"})
  void tableAgreesWithASortedMapAndGivesAllItsRoomBack(int topics, int partitions) {
    for (int step = 0; step < 200_000; step++) {
      var key = anyKey("g" + random.nextInt(3), topics, partitions);
      boolean isShrinking = step / 25_000 % 2 == 1;
      assertThat(table.offset(key)).isEqualTo(model.get(key));
      assertThat(table.after(key)).isEqualTo(model.higherEntry(key));
      if (random.nextInt(20_000) == 0) {
        table.removeOffsets(key.group());
        model.keySet().removeIf(k -> k.group().equals(key.group()) && k.kind() == key.kind());
        apply(GroupRecordKey.summary(key.group()), Summary.ofNewGroup(0));
      } else {
        apply(key, random.nextInt(100) < (isShrinking ? 99 : 10) ? null : anyOffset());
      }
    }
    assertThat(contentOf(table)).isEqualTo(model);

    List.copyOf(model.keySet()).forEach(key -> apply(key, null));
    assertThat(table.weightBytes()).isZero();
  }

  @Test
  void runIsReadAsItWasWritten() {
    table.apply(anyKey("g", 1, 1), anyOffset());
    var run = new OffsetRun("g", Kind.OFFSET, true);
    for (int i = 0; i < 1000; i++) {
      var key = anyKey("g", 3, 100_000);
      Offset offset = anyOffset();
      run.add(key, offset);
      model.put(key, offset);
    }

    GroupRecordFormat.decode(ByteBuffer.wrap(run.finish()), table);

    assertThat(contentOf(table)).isEqualTo(model);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pendingOffsetsAreLoadedInEitherFormWalkedInOrderAndGiveAllTheirRoomBack(boolean asRun) {
    var run = new OffsetRun("g", Kind.PENDING, false);
    table.resize(GroupRoom.basic(64 << 20));
    for (int i = 0; i < 20_000; i++) {
      apply(anyKey("g", 5, 200), anyOffset());
      var key =
          anyKey("g", 5, 200)
              .pendingIn(
                  Transaction.firstOf(Long.MAX_VALUE / random.nextInt(1, 4), random.nextInt(2)));
      Offset offset = random.nextBoolean() ? null : anyOffset();
      model.compute(key, (_, _) -> offset);
      if (asRun) {
        run.add(key, offset);
      } else {
        GroupRecordFormat.decode(ByteBuffer.wrap(GroupRecordFormat.encode(key, offset, "")), table);
      }
    }
    GroupRecordFormat.decode(ByteBuffer.wrap(run.finish()), table);
    table.resize(GroupRoom.of(8 << 20));

    model.keySet().forEach(key -> assertThat(table.after(key)).isEqualTo(model.higherEntry(key)));
    assertThat(contentOf(table)).isEqualTo(model);
    List.copyOf(model.keySet()).forEach(key -> apply(key, null));
    assertThat(table.weightBytes()).isZero();
    assertThat(table.hasPending()).isFalse();
  }

  @Test
  void aSinglePendingOffsetIsStoredAsLevelFiveHasIt() {
    var transaction = new Transaction(0xAB, 2);
    var out = new Encoder().number(2).text("g").number(3);
    out.text("t/7/00000000000000ab0000000000000002").number(7).flag(true);
    transaction.write(out).number(9).number(5).number(1).text("m").number(4).number(6).end();

    var key = GroupRecordKey.offset("g", "t", 7).pendingIn(transaction);

    assertThat(GroupRecordFormat.encode(key, new Offset(9, 5, 1, "m", 4, 6, WEEK), ""))
        .isEqualTo(out.toArray());
  }

  @Test
  void offsetsOfManyMembersTakeUnder20BytesEach() {
    for (int i = 0; i < 100_000; i++) {
      table.apply(
          GroupRecordKey.offset("dispatch", "scans-" + i / 50, i % 50),
          new Offset(
              i,
              random.nextLong(1L << 30),
              random.nextInt(50),
              "",
              random.nextLong(5000),
              random.nextInt(),
              WEEK));
    }

    assertThat(table.weightBytes()).isLessThan(20 * 100_000);
  }

  @Test
  void fullGroupMovesItsOffsetsButNotToNumbersThatWidenItsPages() {
    assertThat(fill()).isGreaterThan(500_000);
    var key = GroupRecordKey.offset("g", "t", 7);

    assertThat(fits(key, new Offset(7, 1L << 40, 900, "", 1L << 30, 2, WEEK))).isTrue();
    assertThat(fits(key, new Offset(7, Long.MAX_VALUE, 1, "", 0, 1, WEEK))).isFalse();
  }

  private int fill() {
    for (int count = 0; ; count++) {
      var key = GroupRecordKey.offset("g", "t", count);
      var offset = new Offset(count, 5, 1, "", 0, 1, WEEK);
      if (!fits(key, offset)) {
        return count;
      }
      table.apply(key, offset);
    }
  }

  private boolean fits(GroupRecordKey key, Offset offset) {
    return table.hasRoom(key.group(), table.growthBytes(key, offset));
  }

  private void apply(GroupRecordKey key, @Nullable GroupRecord record) {
    table.apply(key, record);
    model.compute(key, (_, _) -> record);
  }

  private GroupRecordKey anyKey(String group, int topics, int partitions) {
    return GroupRecordKey.offset(group, "t" + random.nextInt(topics), random.nextInt(partitions));
  }

  private Offset anyOffset() {
    String metadata = random.nextInt(500) == 0 ? "é" + random.nextInt() : "";
    return new Offset(any(), any(), (int) any(), metadata, any(), (int) any(), any());
  }

  /** Mostly small, so that columns of every width arise. */
  private long any() {
    return random.nextInt(200) == 0 ? random.nextLong() >> random.nextInt(64) : random.nextInt(3);
  }

  private static Map<GroupRecordKey, GroupRecord> contentOf(GroupRecordTable table) {
    var content = new TreeMap<GroupRecordKey, GroupRecord>();
    for (var next = table.after(null); next != null; next = table.after(next.getKey())) {
      content.put(next.getKey(), next.getValue());
    }
    return content;
  }
}
