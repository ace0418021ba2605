package dev.keelson.door;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.partition.BatchSender;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.state.SpreadNumbers;
import dev.keelson.record.Home;
import dev.keelson.record.RecordBatches;
import dev.keelson.record.Refusal;
import dev.keelson.record.SenderRules;
import dev.keelson.record.decode.RecordReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/** Some of a {@link MessagePublication}'s messages, all of one home, as one record batch. */
final class Piece extends OfferedBatch {
  /** What a piece is sent for, and when. */
  enum Role {
    /** Its numbers are used, so it is only compared. */
    QUESTION,
    /** It may be stored before pieces with lower numbers in other partitions. */
    SIDE_BY_SIDE,
    /** It has no numbers, or all lower ones are in its own partition. */
    IN_TURN,
    /** It has the highest number, and waits until all others are saved. */
    LAST
  }

  private static final int[] NO_MESSAGES = {};

  private final Home home;
  private final Role role;
  private final Numbering numbering;

  /** The messages' places in the request, in order. */
  private final int[] indexes;

  private final long producerKey;
  private final long fence;
  private BatchSender sender = BatchSender.NOBODY;
  private @Nullable Outcome outcome;
  private @Nullable Refusal refusal;

  /** An empty piece, with which the stream is looked up. It is sent only to be refused. */
  Piece(MessagePublication publication, long partition) {
    this(publication, new Home(0, (int) Math.max(0, partition)), Role.IN_TURN, NO_MESSAGES);
  }

  Piece(MessagePublication publication, Home home, Role role, int[] indexes) {
    super(publication, publication.stream, null, home.partition());
    this.home = home;
    this.role = role;
    this.indexes = indexes;
    numbering = publication.numbering;
    fence = publication.fence;
    producerKey =
        home.producerKey(
            numbering.key(),
            home.spread() > 1 && requireNonNull(publication.topic()).linksProducerKeys());
  }

  /** Makes the batch that Kafka's producer would. {@code all} are the request's messages. */
  void build(List<SimpleRecord> all, int spread) {
    int last = indexes[indexes.length - 1];
    int skipped = numbering.isNone() ? 0 : last - indexes[0] + 1 - indexes.length;
    var records = new SimpleRecord[indexes.length];
    for (int i = 0; i < records.length; i++) {
      SimpleRecord message = all.get(indexes[i]);
      records[i] = skipped == 0 ? message : withNumber(message, numberOf(i));
    }
    if (!numbering.isNone() || spread > 0) {
      sender = new BatchSender(numbering.user(), isQuestion(), spread, skipped);
    }
    sender = sender.under(fence);
    ByteBuffer stamped = records.length == 1 ? stampedBatchOf(records[0]) : null;
    if (stamped == null) {
      setBuilt(batchOf(skipped, records));
    } else {
      setStamped(stamped);
    }
  }

  /** Spares a device's usual message a scan and a second copy. Null if it may be refused. */
  private @Nullable ByteBuffer stampedBatchOf(SimpleRecord message) {
    TopicSettings settings = requireNonNull(topic()).settings();
    SenderRules rules =
        settings.recordRules().equals(TopicSettings.DEFAULT.recordRules()) ? senderRules() : null;
    SimpleRecord stamped = rules == null ? null : rules.stamped(message);
    ByteBuffer batch = stamped == null ? null : batchOf(0, stamped);
    return (batch == null || batch.remaining() > settings.maxMessageBytes()) ? null : batch;
  }

  private ByteBuffer batchOf(int skipped, SimpleRecord... records) {
    if (numbering.isNone()) {
      return RecordBatches.build(records);
    }
    short epoch = role == Role.SIDE_BY_SIDE ? SpreadNumbers.SIDE_BY_SIDE : 0;
    return MemoryRecords.withIdempotentRecords(
            Compression.NONE, producerKey & Long.MAX_VALUE, epoch, numberOf(0) + skipped, records)
        .buffer();
  }

  private static SimpleRecord withNumber(SimpleRecord message, int number) {
    Header[] headers =
        Arrays.copyOf(message.headers(), message.headers().length + 1, Header[].class);
    headers[headers.length - 1] =
        new RecordHeader(RecordReader.SEQUENCE_HEADER, Integer.toString(number).getBytes(US_ASCII));
    return new SimpleRecord(message.timestamp(), message.key(), message.value(), headers);
  }

  private int numberOf(int record) {
    return numbering.sequence() + indexes[record];
  }

  /**
   * Marks the messages that the piece's answer shows to be saved, and returns how many they are.
   */
  int markSaved(BitSet saved) {
    long savedBelow =
        switch (outcome) {
          case null -> expectedSequence();
          case Outcome.Saved _, Outcome.Duplicate _ -> Long.MAX_VALUE;
          case Outcome.OutOfSequence(int expected) -> expected;
          case Outcome.Reused _, Outcome.Used _, Outcome.Refused _, Outcome.Unknown _ -> -1;
        };
    int count = 0;
    for (; count < indexes.length && numberOf(count) < savedBelow; count++) {
      saved.set(indexes[count]);
    }
    return count;
  }

  IntStream numbers() {
    return IntStream.range(0, indexes.length).map(this::numberOf);
  }

  /** The numbers that the piece's home says it has passed, and has no message for. */
  IntStream absentNumbers() {
    return outcome instanceof Outcome.Reused reused
        ? numbers().filter(number -> number >= reused.sequence()).limit(reused.missingInARow())
        : IntStream.empty();
  }

  Home home() {
    return home;
  }

  boolean isQuestion() {
    return role == Role.QUESTION;
  }

  boolean goesLast() {
    return role == Role.LAST;
  }

  int count() {
    return indexes.length;
  }

  int firstIndex() {
    return indexes[0];
  }

  /** Null if it was turned away. */
  @Nullable Outcome outcome() {
    return outcome;
  }

  @Nullable Refusal refusal() {
    return refusal;
  }

  @Override
  protected long producerKey() {
    return producerKey;
  }

  @Override
  protected BatchSender onSend() {
    return sender;
  }

  @Override
  BatchSender asker() {
    return sender;
  }

  /**
   * A client is told whether its request stored the batch. If that is not known, nor is the
   * outcome.
   */
  @Override
  protected void onOutcome(Outcome answer) {
    boolean isInDoubt =
        answer instanceof Outcome.Duplicate duplicate && duplicate.perhapsOfItself();
    outcome = isInDoubt ? new Outcome.Unknown() : answer;
  }

  @Override
  protected void onRefusal(Refusal reason) {
    refusal = reason;
  }
}
