package dev.keelson.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.keelson.cluster.Command.NewTopic;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class UpdateTest {
  private static final Command CREATE =
      new Command.CreateTopics(List.of(new NewTopic("scans", 4, 3, TopicSettings.DEFAULT)));

  private final Desk desk = new Desk(5);

  @Test
  void aCopyIsBroughtUpByDeltasOrByASnapshotToTheSameState() {
    var byDeltas = new Desk(5).copy;
    desk.submit(CREATE);
    desk.submit(new Command.PutValue("user/ann", UTF_8.encode("secret"), false));
    var bySnapshot = new LocalCopy();

    desk.copy.updatesAfter(byDeltas.version()).forEach(b -> byDeltas.accept(Update.decode(b), b));
    bySnapshot.accept(Update.decode(desk.copy.snapshot()), desk.copy.snapshot());

    assertThat(byDeltas.snapshot()).isEqualTo(desk.copy.snapshot());
    assertThat(bySnapshot.snapshot()).isEqualTo(desk.copy.snapshot());
  }

  @Test
  void ofTwoDeltasThatFollowOneVersionOnlyTheFirstCounts() {
    long version = desk.copy.version();
    for (String key : List.of("first", "second")) {
      var put = new Change.ValuePut(key, ByteBuffer.allocate(0));
      var delta = new Update.Delta(desk.copy.version() + 1, version, List.of(put));
      desk.copy.accept(delta, delta.encode());
    }

    assertThat(desk.metadata().values("")).containsOnlyKeys("first");
  }

  @Test
  void anyFlippedBitInASnapshotIsFound() {
    desk.submit(CREATE);
    for (int at = 0; at < desk.copy.snapshot().remaining(); at++) {
      ByteBuffer damaged = copyOf(desk.copy.snapshot());
      damaged.put(at, (byte) (damaged.get(at) ^ 1 << at % 8));

      assertThatIllegalArgumentException().isThrownBy(() -> Update.decode(damaged));
    }
  }

  @Test
  void mangledBytesAreDecodedOrRefusedAndNothingElse() {
    desk.submit(CREATE);
    mangle(desk.firstSending(CREATE).encode(), Request::decode);
    mangle(new Request.Register(List.of(Fleet.node(1, "a"))).encode(), Request::decode);
    mangle(new Reply.Decided(1, List.of(Verdict.DONE)).encode(), Reply::decode);
    for (Change change : desk.metadata().asChanges()) {
      var out = new Encoder();
      ChangeFormat.write(out, change);
      mangle(out.written(), bytes -> ChangeFormat.readChange(new Decoder(bytes)));
    }
  }

  private static void mangle(ByteBuffer good, Consumer<ByteBuffer> decode) {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 1000; round++) {
      ByteBuffer bad = copyOf(good);
      for (int hits = random.nextInt(1, 4); hits > 0; hits--) {
        bad.put(random.nextInt(bad.limit()), (byte) random.nextInt());
      }
      bad.limit(random.nextBoolean() ? bad.limit() : random.nextInt(bad.limit()));

      Throwable thrown = catchThrowable(() -> decode.accept(bad));

      if (thrown != null) {
        assertThat(thrown).isInstanceOf(IllegalArgumentException.class);
      }
    }
  }

  private static ByteBuffer copyOf(ByteBuffer bytes) {
    return ByteBuffer.allocate(bytes.remaining()).put(bytes.duplicate()).flip();
  }
}
