package dev.keelson.door;

import static java.util.Objects.requireNonNull;

import dev.keelson.access.Rights;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.loop.PerLoop;
import dev.keelson.partition.BatchSender;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.state.Unstamped;
import dev.keelson.record.BatchValidator;
import dev.keelson.record.Recompression;
import dev.keelson.record.RecordBatches;
import dev.keelson.record.RecordRules;
import dev.keelson.record.RecordScan;
import dev.keelson.record.Refusal;
import dev.keelson.record.SenderRules;
import dev.keelson.record.SequenceQuestion;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * One batch of a {@link Publication}: its checks, and its outcome. It ends with one call of {@link
 * #onOutcome} or {@link #onRefusal}, neither of which may throw.
 */
public abstract class OfferedBatch implements Consumer<Outcome> {
  /** In place of a partition's number, leaves the choice to a {@link MessagePublication}. */
  public static final long ANY_PARTITION = Long.MIN_VALUE;

  public static final Refusal INTERNAL_TOPIC =
      new Refusal(Errors.INVALID_TOPIC_EXCEPTION, "Keelson keeps this topic for its own use.");

  private static final Refusal READ_ONLY =
      new Refusal(
          Errors.INVALID_TOPIC_EXCEPTION,
          "This stream holds returned messages, and takes no others.");
  private static final Refusal FORBIDDEN = SenderRules.FORBIDDEN;
  private static final Refusal MAY_EXIST =
      new Refusal(
          Errors.NOT_LEADER_OR_FOLLOWER,
          "This node cannot reach the controller, and may have missed a change. Try another.");
  private static final Refusal NO_LEADER =
      new Refusal(
          Errors.NOT_LEADER_OR_FOLLOWER,
          "Not stored: this node can reach no leader for the partition.");
  private static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0);

  /** A loop stamps a batch within these limits itself, in some tens of microseconds. */
  private static final int MAX_BYTES_STAMPED_HERE = 32 << 10;

  private static final int MAX_RECORDS_STAMPED_HERE = 128;

  /** More than any codec adds to the longest batch that does not compress. */
  private static final int MAX_CODEC_OVERHEAD_BYTES = 16 << 10;

  private final Publication publication;
  private final String topicName;
  private final @Nullable UUID topicId;
  private final long partition;
  private @Nullable Topic topic;
  private long partitionId = -1;

  /** The topic's settings are no older than this version of the metadata. */
  private long lookedUpAt;

  private ByteBuffer bytes = NO_BYTES;

  private @Nullable DefaultRecordBatch view;

  /** Whether this node made the batch, so that its framing, header and records are sound. */
  private boolean isBuiltHere;

  private RecordScan.@Nullable Result scan;
  private @Nullable Refusal foreseen;
  private int sizeBytes;
  private int messages;
  private int expectedSequence = -1;

  /** A refusal that rests on the metadata, while it waits for {@link Confirmations}. */
  private @Nullable Refusal inDoubt;

  /** The keys that the batch was found to have, if its client may not use every key. */
  private @Nullable Set<String> keys;

  /** Whether its keys were left unread, since its client had the whole stream. */
  private boolean needsAllKeys;

  /** The stream is the one with {@code topicId}, or if that is null, with {@code topicName}. */
  protected OfferedBatch(
      Publication publication, String topicName, @Nullable UUID topicId, long partition) {
    this.publication = publication;
    this.topicName = topicName;
    this.topicId = topicId;
    this.partition = partition;
  }

  /** Whose sequence numbers the batch carries: see {@link Partitions#publish}. */
  protected abstract long producerKey();

  /**
   * Whether its records are copies of those that another cluster has taken. Their sender can
   * neither change nor skip one, and stops for good at a refusal.
   */
  protected boolean isMirrored() {
    return false;
  }

  /** The protocol's own reason, if it has one, to turn away a batch that has passed every check. */
  protected @Nullable Refusal objection() {
    return null;
  }

  /**
   * The batch is going to its partition. This follows {@link #producerKey}, and names its sender.
   */
  protected abstract BatchSender onSend();

  /** The sender of a question about the batch. */
  BatchSender asker() {
    return BatchSender.ASKER;
  }

  /**
   * The batch is not going to its partition. This comes in the batch's turn, whereas its answer may
   * come after those of later batches. {@code header} is null if the bytes are not one batch.
   */
  protected void onTurnedAway(@Nullable DefaultRecordBatch header, boolean mayComeBack) {}

  /** The partition has answered. */
  protected abstract void onOutcome(Outcome outcome);

  /** This attempt stored nothing. The error says whether to try again. */
  protected abstract void onRefusal(Refusal refusal);

  /** Sets the bytes to those that a client sent, which may be anything. */
  protected final void setSent(ByteBuffer sent) {
    bytes = sent;
    sizeBytes = bytes.remaining();
  }

  /** They are valid until the batch is sent or refused. */
  protected final ByteBuffer bytes() {
    return bytes;
  }

  /**
   * Sets the bytes to a batch that the listener has built, once the stream is known. It is scanned
   * and converted in this call, so for a long one or a stream with a codec, call it off the loop.
   */
  protected final void setBuilt(ByteBuffer built) {
    isBuiltHere = true;
    setBytes(built);
    SenderRules sender = senderRules();
    if (sender != null || !settings().recordRules().equals(TopicSettings.DEFAULT.recordRules())) {
      setScanned(Recompression.of(built, conversion(), sender, settings().maxMessageBytes()));
    }
    sizeBytes = bytes.remaining();
  }

  /** As {@link #setBuilt}, if the batch follows its {@link #senderRules} and needs no scan. */
  final void setStamped(ByteBuffer built) {
    isBuiltHere = true;
    setBytes(built);
    sizeBytes = built.remaining();
  }

  private void setBytes(ByteBuffer replacement) {
    bytes = replacement;

    view = null;
  }

  /** For {@link #objection}, {@link #producerKey} and {@link #onSend}. It is made on first use. */
  protected final DefaultRecordBatch header() {
    if (view == null) {
      view = RecordBatches.view(bytes);
    }
    return view;
  }

  /** Of the records and their timestamps, and so the same under any producer's numbers. */
  protected final int checksumOfRecords() {
    var checksum = new CRC32C();
    checksum.update(
        bytes.duplicate().position(bytes.position() + DefaultRecordBatch.RECORD_BATCH_OVERHEAD));
    return (int) checksum.getValue() ^ Long.hashCode(header().baseTimestamp());
  }

  /** Null if there is no such stream. */
  public final @Nullable Topic topic() {
    return topic;
  }

  /** -1 if there is no such partition. */
  public final long partitionId() {
    return partitionId;
  }

  public final int sizeBytes() {
    return sizeBytes;
  }

  /**
   * After a refusal by the stream's settings, the number before which all the producer's messages
   * are saved. Otherwise -1.
   */
  final int expectedSequence() {
    return expectedSequence;
  }

  final boolean lookUp() {
    lookedUpAt = door().cluster.metadata().version();
    return bindTo(currentTopic());
  }

  /** Takes the stream as another batch has found it. */
  final void bindLike(OfferedBatch found) {
    lookedUpAt = found.lookedUpAt;
    bindTo(found.topic);
  }

  private boolean bindTo(@Nullable Topic stream) {
    topic = stream;
    partitionId =
        topic == null ? -1 : topic.partitionId(partition == ANY_PARTITION ? 0 : (int) partition);
    return partitionId >= 0;
  }

  /** Whether a batch that was built here would be refused for its length. Any thread may ask. */
  final boolean isTooLong() {
    return sizeBytes > settings().maxMessageBytes()
        || (scan instanceof RecordScan.Unsound(Refusal refusal)
            && refusal.error() == Errors.MESSAGE_TOO_LARGE);
  }

  /** Whether its sender may publish to the stream at all. */
  final boolean isOpenToSender() {
    return isAllowed() && !settings().isReadOnly();
  }

  /** Why a batch that was built here will be turned away. The clock cannot change that later. */
  final @Nullable Refusal foreseenRefusal() {
    foreseen = checkRequest();
    if (foreseen == null && scan != null) {
      foreseen =
          switch (scan) {
            case RecordScan.Unsound unsound -> unsound.refusal();
            case RecordScan.Sound records -> admit(records);
          };
    }
    return foreseen;
  }

  private @Nullable Refusal admit(RecordScan.Sound records) {
    return settings().recordRules().admit(header(), records, isMirrored(), door().wallMillis);
  }

  final void copyBytes() {
    setBytes(RecordBatches.copy(bytes));
  }

  /** Sends the batch or turns it away. False if it must first be scanned off the loop. */
  final boolean tryHandOver() {
    expectedSequence = -1;
    Refusal refusal = checkRequest();
    if (refusal == null) {

      if (scan == null && !isBuiltHere && (scan = scanNow(header())) == null) {
        return false;
      }
      refusal = sendIfAdmitted();
    }
    if (refusal != null) {
      turnAway(refusal);
    }
    setBytes(NO_BYTES);
    scan = null;
    return true;
  }

  /** Returns a task that abandons the scan. */
  final Runnable scanLater(Runnable then) {
    RecordRules.Codec codec = conversion();
    SenderRules sender = senderRules();
    BatchValidator validator =
        (codec == null && sender == null ? door().scanners : door().converters).get();
    return validator.scanLater(
        bytes,
        codec,
        sender,
        settings().maxMessageBytes(),
        result -> {
          setScanned(result);
          then.run();
        });
  }

  private void setScanned(Recompression result) {
    setBytes(result.batch());
    scan = result.scan();
  }

  private @Nullable Refusal checkRequest() {
    if (!isAllowed()) {
      return FORBIDDEN;
    } else if (partitionId < 0) {
      boolean isIdUnknown = topic == null && topicId != null;
      return publication.isLookupFinal
          ? Refusal.of(isIdUnknown ? Errors.UNKNOWN_TOPIC_ID : Errors.UNKNOWN_TOPIC_OR_PARTITION)
          : MAY_EXIST;
    }
    if (settings().isReadOnly()) {
      return settings().internal() ? INTERNAL_TOPIC : READ_ONLY;
    }
    int spareBytes = scan == null && mayFitUncompressed() ? MAX_CODEC_OVERHEAD_BYTES : 0;
    return RecordBatches.checkFraming(bytes, settings().maxMessageBytes() + spareBytes);
  }

  /** A mirror compresses every batch, which can take one that does not compress over the limit. */
  private boolean mayFitUncompressed() {
    return isMirrored() && bytes.remaining() > settings().maxMessageBytes();
  }

  private boolean isAllowed() {
    String name = topic == null ? topicName : topic.name();
    Rights rights = publication.rights;
    if (needsAllKeys) {
      return rights.allow(AclOperation.WRITE, ResourceType.TOPIC, name);
    }
    return keys == null
        ? name.isEmpty() || rights.allowSomeKey(AclOperation.WRITE, name)
        : mayUseAll(keys);
  }

  private boolean mayUseAll(Set<String> used) {
    for (String key : used) {
      if (!mayUseKey(key)) {
        return false;
      }
    }
    return true;
  }

  /** Null for a user who may write to the whole stream, whose batches are stored as they come. */
  final @Nullable SenderRules senderRules() {
    Rights rights = publication.rights;
    needsAllKeys =
        rights.allow(AclOperation.WRITE, ResourceType.TOPIC, requireNonNull(topic).name());
    if (!needsAllKeys) {
      return rulesThatNoteKeys();
    }
    return rights.stamp() == null ? null : new SenderRules(rights.stamp(), null);
  }

  private SenderRules rulesThatNoteKeys() {
    var seen = new HashSet<String>(2);
    keys = seen;
    return new SenderRules(publication.rights.stamp(), key -> !seen.add(key) || mayUseKey(key));
  }

  private boolean mayUseKey(String key) {
    return publication.rights.allowKey(AclOperation.WRITE, requireNonNull(topic).name(), key);
  }

  private RecordScan.@Nullable Result scanNow(DefaultRecordBatch header) {
    Refusal refusal = RecordBatches.checkHeader(header);
    if (refusal != null) {
      return new RecordScan.Unsound(refusal);
    }
    SenderRules sender = senderRules();
    if (conversion() != null) {
      return null;
    } else if (sender == null) {
      return door().scanners.get().scanNow(bytes, header);
    } else if (!header.isCompressed()
        && sizeBytes <= MAX_BYTES_STAMPED_HERE
        && header.countOrNull() <= MAX_RECORDS_STAMPED_HERE) {
      setScanned(Recompression.of(bytes, null, sender, settings().maxMessageBytes()));
    }
    return scan;
  }

  /** Returns the reason if the batch is neither sent nor put to its leader as a question. */
  private @Nullable Refusal sendIfAdmitted() {
    Refusal refusal = scan instanceof RecordScan.Unsound unsound ? unsound.refusal() : objection();
    if (refusal != null) {
      return refusal;
    }
    if (foreseen != null) {
      refusal = foreseen;
    } else if (scan instanceof RecordScan.Sound records) {
      refusal = admit(records);
    }
    if (refusal != null) {
      refuseUnlessSaved(refusal);
    } else {
      messages = bytes.getInt(bytes.position() + DefaultRecordBatch.RECORDS_COUNT_OFFSET);
      long key = producerKey();
      publication.countUp();
      BatchSender sender = onSend();
      if (sender.onlyAsks()) {
        Unstamped.setJudgedLongBefore(bytes, lookedUpAt);
      } else {
        Unstamped.setJudgedAt(bytes, lookedUpAt);
      }
      door().partitions.publish(partitionId, key, sender, bytes, this);
    }
    return null;
  }

  /** The partition's answer to the batch. */
  @Override
  public final void accept(Outcome outcome) {
    onOutcome(outcome);
    long tookNanos = door().control.nanos() - publication.startNanos;
    publication.session.pacer().onAnswered(tookNanos);
    if (outcome instanceof Outcome.Saved) {
      publication.session.client().published(messages, sizeBytes);
    }
    PerLoop<PublishReports> reports = door().reports;
    if (reports != null) {
      reports.get().add(outcome, messages, sizeBytes, tookNanos);
    }
    publication.countDown();
  }

  private void turnAway(Refusal refusal) {
    if (refusal.error() == Errors.MESSAGE_TOO_LARGE) {
      refuseUnlessSaved(refusal);
    } else if (refusal.equals(FORBIDDEN)) {
      onTurnedAway(headerIfFramed(), true);
      refuseOnceConfirmed(refusal);
    } else {
      onTurnedAway(headerIfFramed(), refusal.error() == Errors.NOT_LEADER_OR_FOLLOWER);
      onRefusal(refusal);
    }
  }

  /** The stream's settings refuse the batch, but may have admitted an earlier attempt. */
  private void refuseUnlessSaved(Refusal refusal) {
    DefaultRecordBatch header = headerIfFramed();
    onTurnedAway(header, true);
    if (!publication.wantsAnswers
        || header == null
        || !header.hasProducerId()
        || header.isTransactional() // Its producer must abort, which undoes an earlier attempt too.
        || (!isBuiltHere
            && (sizeBytes > Partitions.MAX_BATCH_BYTES
                || RecordBatches.checkHeader(header) != null))) {
      refuseOnceConfirmed(refusal);
      return;
    }
    publication.countUp();
    Unstamped.setJudgedAt(bytes, door().cluster.metadata().settingsVersion());
    SequenceQuestion.ask(
        door().partitions,
        partitionId,
        producerKey(),
        asker(),
        bytes,
        answer -> judge(answer, refusal));
  }

  private void judge(Outcome answer, Refusal refusal) {
    switch (answer) {
      case Outcome.Duplicate(long offset, _) -> onOutcome(new Outcome.Duplicate(offset));
      case Outcome.Reused _, Outcome.Used _ -> onOutcome(answer);
      case Outcome.OutOfSequence(int expected) -> {
        expectedSequence = expected;
        refuseOnceConfirmed(refusal);
      }
      // Its client has raised the epoch, and so has given the batch up or renumbered it.
      case Outcome.Refused(Outcome.Reason reason)
          when reason == Outcome.Reason.FENCED && asker().spread() == 0 ->
          refuseOnceConfirmed(refusal);
      case Outcome.Refused(Outcome.Reason reason) when reason == Outcome.Reason.NO_LEADER ->
          onRefusal(NO_LEADER);
      case Outcome.Refused _, Outcome.Saved _, Outcome.Unknown _ ->
          onRefusal(tryAgain("No leader could say whether an earlier attempt was saved."));
    }
    publication.countDown();
  }

  private void refuseOnceConfirmed(Refusal refusal) {
    if (publication.wantsAnswers) {
      inDoubt = refusal;
      publication.noteDoubt();
    } else {
      onRefusal(refusal);
    }
  }

  final void settleDoubt(boolean isConfirmed) {
    Refusal refusal = inDoubt;
    inDoubt = null;
    if (FORBIDDEN.equals(refusal)) {
      needsAllKeys = false; // If the right has only narrowed, a retry will have its keys read.

      boolean stands = isConfirmed && !isAllowed() && !publication.rights.hasLapsed();
      onRefusal(stands ? FORBIDDEN : tryAgain("Not stored: this node may have missed a grant."));
    } else if (refusal != null) {
      Topic now = currentTopic();
      boolean stands = isConfirmed && now != null && now.settings().equals(settings());
      onRefusal(stands ? refusal : tryAgain("Not stored: the stream's settings may have changed."));
    }
  }

  /**
   * Every Kafka client takes this error to mean "not stored", and sends the batch again as it is.
   */
  static Refusal tryAgain(String reason) {
    return new Refusal(Errors.NOT_ENOUGH_REPLICAS, reason + " Try again.");
  }

  protected final @Nullable DefaultRecordBatch headerIfFramed() {
    return RecordBatches.checkFraming(bytes, Integer.MAX_VALUE) == null ? header() : null;
  }

  private RecordRules.@Nullable Codec conversion() {
    RecordRules.Codec codec = settings().recordRules().conversionOf(header());
    return codec == null && mayFitUncompressed() ? RecordRules.Codec.NONE : codec;
  }

  private @Nullable Topic currentTopic() {
    Metadata metadata = door().cluster.metadata();
    return topicId == null ? metadata.topic(topicName) : metadata.topic(topicId);
  }

  private TopicSettings settings() {
    return requireNonNull(topic).settings();
  }

  private FrontDoor door() {
    return publication.session.door();
  }
}
