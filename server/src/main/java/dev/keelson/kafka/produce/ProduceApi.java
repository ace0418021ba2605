package dev.keelson.kafka.produce;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.routing.MetadataWaiters;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.kafka.routing.TopicRefusals;
import dev.keelson.loop.Loop;
import dev.keelson.loop.PerLoop;
import dev.keelson.metrics.PublishListener;
import dev.keelson.metrics.PublishReports;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ProducerLimits;
import dev.keelson.record.BatchValidator;
import dev.keelson.record.RecordBatches;
import dev.keelson.record.RecordRules;
import dev.keelson.record.RecordScan;
import dev.keelson.record.Refusal;
import dev.keelson.record.SequenceQuestion;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.Signature;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.NodeEndpoint;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * Checks batches and publishes them, on whichever node they arrive: {@link Partitions} forwards. An
 * acknowledgment always means saved, so {@code acks} decides only whether there is an answer.
 */
public final class ProduceApi implements Api<ProduceRequestData> {
  private static final int FIRST_VERSION_WITH_HINTS = 10;
  private static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0);

  /**
   * For a duplicate whose offset is forgotten. The Java client looks for -1, but librdkafka would
   * count up from that, and give the batch's other messages the offsets 0, 1 and so on.
   */
  private static final long FAR_BELOW_ZERO = Integer.MIN_VALUE;

  private final Loop loop;
  private final LongSupplier wallMillis;
  private final Partitions partitions;
  private final Routing routing;
  private final MetadataWaiters metadataWaiters;
  private final PerLoop<BatchValidator> validator;
  private final Recompressor recompressor;
  private final ProducerMover mover;
  private final Supplier<MessageDigest> sha256;
  private PerLoop<PublishReports> reports;
  private volatile boolean redirecting;
  private volatile boolean refusing;

  public ProduceApi(
      Loop loop,
      Partitions partitions,
      Routing routing,
      MetadataWaiters metadataWaiters,
      PerLoop<BatchValidator> validator,
      Recompressor recompressor) {
    this.loop = loop;
    this.wallMillis = loop::wallMillis;
    this.partitions = partitions;
    this.routing = routing;
    this.metadataWaiters = metadataWaiters;
    this.validator = validator;
    this.recompressor = recompressor;
    this.mover = new ProducerMover(loop);
    this.sha256 = loop.loops().each(_ -> newSha256())::get;
    this.reports = loop.loops().each(each -> new PublishReports(each, (_, _, _, _) -> {}));
  }

  private static MessageDigest newSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java runtime has SHA-256", e);
    }
  }

  public void redirect() {
    redirecting = true;
  }

  public void refuseAll() {
    refusing = true;
  }

  public void onPublish(PublishListener listener) {
    reports = loop.loops().each(each -> new PublishReports(each, listener));
  }

  @Override
  public Signature<ProduceRequestData> signature() {
    return new Signature<>(ApiKeys.PRODUCE, 3, 13, ProduceRequestData::new);
  }

  @Override
  public void handle(Call call, ProduceRequestData request) {
    new Publication(call, request).start(request);
  }

  /** One request. Its parts are published in order, and all before any of the next request. */
  private final class Publication implements Runnable {
    private final Call call;
    private final short acks;
    private final boolean transactional;
    private final ProducerSession producer;
    private final long startNanos = loop.nanos();
    private ProduceResponseData response = new ProduceResponseData();
    private List<Part> parts = new ArrayList<>(1);

    /**
     * The outcomes that are awaited, and one more until every part has been published or refused.
     */
    private int open = 1;

    private int nextPart;
    private boolean ownsBatches;
    private boolean failed;

    /** Whether a topic's settings have refused a part, which is final only if they are current. */
    private boolean meetsSettings;

    private Runnable abandonScan = () -> {};

    Publication(Call call, ProduceRequestData request) {
      this.call = call;
      this.acks = request.acks();
      this.transactional = request.transactionalId() != null;
      this.producer = ProducerSession.of(call.client());
    }

    void start(ProduceRequestData request) {
      for (TopicProduceData topic : request.topicData()) {
        var answers = new TopicProduceResponse().setName(topic.name()).setTopicId(topic.topicId());
        response.responses().add(answers);
        for (PartitionProduceData partition : topic.partitionData()) {
          var part = new Part(topic, partition);
          answers.partitionResponses().add(part.answer);
          parts.add(part);
        }
      }
      if (acks == 0) {
        call.expectHangUp();
      }
      call.onInterrupt(this);
      // Nothing else would keep such a batch from being stored behind its own retry, and later
      // ones.
      if (acks != 0 && call.mayBeLate() && parts.stream().anyMatch(Part::isUnnumbered)) {
        keepRest();
        call.ifStillAwaited(this::publishOnceKnown);
      } else {
        publishOnceKnown();
      }
    }

    private void publishOnceKnown() {
      if (findPartitions()) {
        publishRest();
      } else {
        awaitTopics();
      }
    }

    private void awaitTopics() {
      keepRest();
      metadataWaiters.awaitTopics(
          call,
          this::findPartitions,
          () -> {
            findPartitions(); // Only a look after the controller's word shows what does not exist.
            publishRest();
          });
    }

    private boolean findPartitions() {
      boolean all = true;
      for (Part part : parts) {
        all &= part.findPartition();
      }
      return all;
    }

    /**
     * Copies the batches that are not yet published, since the request's buffer is valid only until
     * {@link #handle} returns, and holds up later requests to keep their order.
     */
    private void keepRest() {
      call.holdLaterRequests();
      if (!ownsBatches) {
        ownsBatches = true;
        parts.subList(nextPart, parts.size()).forEach(Part::keepBatch);
      }
    }

    private void publishRest() {
      for (; nextPart < parts.size() && !call.isAnswered(); nextPart++) {
        Part part = parts.get(nextPart);
        if (!part.tryToPublish()) {
          awaitScan(part);
          return;
        }
      }
      call.releaseLaterRequests();
      if (acks == 0) {
        call.finishSilently();
        forgetParts();
      }
      countDown();
    }

    private void awaitScan(Part part) {
      keepRest();
      abandonScan = part.scanLater(this::scanned);
    }

    private void scanned(RecordScan.Result result) {
      if (nextPart < parts.size()) {
        Part part = parts.get(nextPart++);
        if (part.isAllowed()) {
          part.publish(RecordBatches.view(part.bytes), result);
        } else {
          part.refuse(denial());
        }
      }
      publishRest();
    }

    /** A closed connection would have the client send the request's other batches again. */
    private Refusal denial() {
      return call.isRefusalInDoubt()
          ? new Refusal(
              Errors.NOT_ENOUGH_REPLICAS,
              "Not stored: this node may have missed a grant. Try again.")
          : Refusal.of(Errors.TOPIC_AUTHORIZATION_FAILED);
    }

    private void countDown() {
      if (--open != 0) {
        return;
      }
      if (acks != 0 && meetsSettings && !call.isAnswered()) {
        metadataWaiters.awaitConfirmation(call, this::reply);
      } else {
        reply();
      }
    }

    /** The connection is ending: see {@link Call#onInterrupt}. */
    @Override
    public void run() {
      abandonScan.run();
      reply();
      forgetParts();
    }

    /**
     * Lets go of the parts. A part that still awaits its outcome refers to this object, and would
     * otherwise keep all the others in memory when they are no longer charged for.
     */
    private void forgetParts() {
      parts = List.of();
      nextPart = 0;
      abandonScan = () -> {};
      response = new ProduceResponseData();
    }

    private void reply() {
      if (acks != 0) {
        if (meetsSettings) {
          parts.forEach(Part::reconsider);
        }
        call.reply(response);
      } else if (failed || !parts.isEmpty()) {
        // The only way to tell a client that reads no answers.
        call.disconnect();
      }
    }

    private void addLeaderHint(long partitionId, PartitionProduceResponse answer) {
      LeaderAndEpoch leader = routing.otherLeaderOf(partitionId);
      Node node = leader == null ? null : routing.node(leader.node());
      if (leader == null || node == null || call.version() < FIRST_VERSION_WITH_HINTS) {
        return;
      }
      answer.currentLeader().setLeaderId(leader.node()).setLeaderEpoch(leader.epoch());
      if (response.nodeEndpoints().find(node.id()) == null) {
        response
            .nodeEndpoints()
            .add(
                new NodeEndpoint()
                    .setNodeId(node.id())
                    .setHost(node.kafka().bareHost())
                    .setPort(node.kafka().port())
                    .setRack(Routing.rackOf(node)));
      }
    }

    /** One partition's batch. */
    private final class Part implements Consumer<Outcome> {
      private final String topicName;
      private final Uuid topicId;
      private final PartitionProduceResponse answer;
      private final int sizeBytes;
      private ByteBuffer bytes;

      /** The same bytes, for as long as they lie in the request. */
      private @Nullable MemoryRecords records;

      private @Nullable Topic topic;
      private long partitionId = -1;
      private int messages;
      private long position;
      private int resends;
      private boolean mayStart;
      private boolean isRefusedBySettings;

      Part(TopicProduceData named, PartitionProduceData partition) {
        this.topicName = named.name();
        this.topicId = named.topicId();
        this.records =
            partition.records() instanceof MemoryRecords sent ? sent : MemoryRecords.EMPTY;
        this.bytes = records.buffer();
        this.sizeBytes = bytes.remaining();
        // This error stands if the connection is dismissed before the outcome is known.
        this.answer =
            new PartitionProduceResponse()
                .setIndex(partition.index())
                .setBaseOffset(-1)
                .setErrorCode(producer.maybeSaved().code());
        partition.setRecords(null);
      }

      boolean isUnnumbered() {
        return RecordBatches.checkFraming(bytes, Partitions.MAX_BATCH_BYTES) == null
            && !RecordBatches.view(bytes).hasProducerId();
      }

      boolean findPartition() {
        topic = routing.topic(topicName, topicId);
        partitionId = topic == null ? -1 : topic.partitionId(answer.index());
        return partitionId >= 0;
      }

      void keepBatch() {
        bytes = RecordBatches.copy(bytes);
        records = null;
      }

      /** False if the records must first be scanned off the loop. */
      boolean tryToPublish() {
        MemoryRecords sent = records;
        records = null;
        Refusal refusal = checkRequest();
        if (refusal != null) {
          refuse(refusal);
          return true;
        }
        DefaultRecordBatch batch =
            sent == null ? RecordBatches.view(bytes) : RecordBatches.view(sent);
        refusal = RecordBatches.checkHeader(batch);
        if (refusal == null && settings().recordRules().conversionOf(batch) != null) {
          return false;
        }
        RecordScan.Result scan =
            refusal == null
                ? validator.get().scanNow(bytes, batch)
                : new RecordScan.Unsound(refusal);
        if (scan != null) {
          publish(batch, scan);
        }
        return scan != null;
      }

      /** Returns a task that abandons the scan. */
      Runnable scanLater(Consumer<RecordScan.Result> done) {
        RecordRules.Codec codec = settings().recordRules().conversionOf(RecordBatches.view(bytes));
        if (codec == null) {
          return validator.get().scanLater(bytes, done);
        }
        return recompressor.start(
            call,
            bytes,
            codec,
            settings().maxMessageBytes(),
            converted -> {
              bytes = converted.batch();
              done.accept(converted.scan());
            });
      }

      private TopicSettings settings() {
        return requireNonNull(topic).settings();
      }

      boolean isAllowed() {
        String name = topic == null ? topicName : topic.name();
        return name.isEmpty() || call.may(AclOperation.WRITE, ResourceType.TOPIC, name);
      }

      private @Nullable Refusal checkRequest() {
        if (acks < -1 || acks > 1) {
          return Refusal.of(Errors.INVALID_REQUIRED_ACKS);
        }
        if (transactional) {
          return RecordBatches.NO_TRANSACTIONS;
        }
        if (!isAllowed()) {
          return denial();
        }
        if (topic == null) {
          return Refusal.of(Routing.unknownTopic(call.isMetadataConfirmed(), topicId));
        }
        if (partitionId < 0) {
          return Refusal.of(Routing.unknownPartition(call.isMetadataConfirmed()));
        }
        if (topic.settings().internal()) {
          return TopicRefusals.INTERNAL_TOPIC;
        }
        return RecordBatches.checkFraming(bytes, topic.settings().maxMessageBytes());
      }

      void publish(DefaultRecordBatch batch, RecordScan.Result scan) {
        switch (scan) {
          case RecordScan.Unsound(Refusal refusal) -> refuse(refusal);
          case RecordScan.Sound _ when refusing || shouldGoElsewhere(batch) -> {
            expectRetry();
            refuse(Refusal.of(Errors.NOT_LEADER_OR_FOLLOWER));
            addLeaderHint(partitionId, answer);
          }
          case RecordScan.Sound sound -> {
            Refusal refusal = settings().recordRules().admit(batch, sound, wallMillis);
            if (refusal != null) {
              refuseUnlessSaved(refusal);
              return;
            }
            messages = batch.countOrNull();
            position = RetryDetector.position(batch.producerEpoch(), batch.baseSequence());
            resends = producer.arrived(partitionId, position);
            open++;
            call.publishedTo(partitionId);
            mayStart = producer.mayStartAnywhere();
            boolean isOld =
                mayStart
                    && sound.maxTimeMillis()
                        <= wallMillis.getAsLong() - ProducerLimits.KEPT_MILLIS / 2;
            long key = producer.keyOf(batch.producerId(), sha256);
            boolean starts = mayStart && producer.hasGoneBack(resends);
            boolean isNameUnused =
                starts && !routing.metadata().mayHaveUsed(requireNonNull(topic).name());
            partitions.publish(
                partitionId, key, producer.sender(starts, isOld, isNameUnused), bytes, this);
            bytes = NO_BYTES;
          }
        }
      }

      /**
       * Whether to send the producer to the leader rather than forward the batch, because this node
       * is sick, is stopping, was to be relieved of the partition or has forwarded for long enough.
       * Only an idempotent producer is sure to retry, and in order. With a leader hint it retries
       * at once, whereas a closed connection would make it back off. A sick node cannot serve
       * anyone well, so it sends on every producer that reads its answers.
       */
      private boolean shouldGoElsewhere(DefaultRecordBatch batch) {
        return (batch.hasProducerId() || (partitions.isSick() && acks != 0))
            && partitions.leadership(partitionId) == null
            && routing.otherLeaderOf(partitionId) != null
            && (redirecting
                || partitions.isSick()
                || (call.version() >= FIRST_VERSION_WITH_HINTS
                    && (routing.hasMovedForTraffic(partitionId) || mover.tryMove(call.client()))));
      }

      void reconsider() {
        Topic now = routing.topic(topicName, topicId);
        boolean isCurrent = call.isMetadataConfirmed() || !routing.isOutOfTouch();
        if (isRefusedBySettings
            && !(isCurrent && now != null && now.settings().equals(settings()))) {
          answer
              .setErrorCode(Errors.NOT_ENOUGH_REPLICAS.code())
              .setErrorMessage("Not stored: the topic's settings may have changed. Try again.");
        }
      }

      /** Later batches may meet the gap before it is known whether this refusal is final. */
      private void expectRetry() {
        if (partitionId >= 0 && RecordBatches.checkFraming(bytes, Integer.MAX_VALUE) == null) {
          DefaultRecordBatch batch = RecordBatches.view(bytes);
          producer.turnedAway(
              partitionId, RetryDetector.position(batch.producerEpoch(), batch.baseSequence()));
        }
      }

      private void refuse(Refusal refusal) {
        if (refusal.error() == Errors.MESSAGE_TOO_LARGE) {
          refuseUnlessSaved(refusal);
          return;
        }
        if (refusal.error() == Errors.NOT_ENOUGH_REPLICAS) {
          expectRetry();
        }
        fail(refusal);
      }

      /** The topic's settings refuse the batch, but may have admitted an earlier attempt. */
      private void refuseUnlessSaved(Refusal refusal) {
        expectRetry();
        DefaultRecordBatch batch =
            RecordBatches.checkFraming(bytes, Partitions.MAX_BATCH_BYTES) == null
                ? RecordBatches.view(bytes)
                : null;
        if (acks == 0
            || batch == null
            || !batch.hasProducerId()
            || RecordBatches.checkHeader(batch) != null) {
          failBySettings(refusal);
          return;
        }
        long key = producer.keyOf(batch.producerId(), sha256);
        var question = SequenceQuestion.about(partitionId, key, batch);
        bytes = NO_BYTES;
        open++;
        question.ask(
            partitions,
            outcome -> {
              judge(outcome, refusal);
              countDown();
            });
      }

      private void judge(Outcome outcome, Refusal refusal) {
        switch (outcome) {
          case Outcome.Duplicate(long offset, _) -> {
            Errors error = producer.errorFor(outcome, partitionId, 0, 0, false, loop.nanos());
            call.published(false);
            answer.setErrorCode(error.code()).setBaseOffset(ofDuplicate(offset));
          }
          case Outcome.OutOfSequence _ -> failBySettings(refusal);
          // Its client has raised the epoch, and so has given the batch up or renumbered it.
          case Outcome.Refused(Outcome.Reason reason) when reason == Outcome.Reason.FENCED ->
              failBySettings(refusal);
          case Outcome.Refused(Outcome.Reason reason) when reason == Outcome.Reason.NO_LEADER -> {
            fail(Refusal.of(Errors.NOT_LEADER_OR_FOLLOWER));
            addLeaderHint(partitionId, answer);
          }
          case Outcome.Refused _, Outcome.Saved _, Outcome.Unknown _ ->
              fail(
                  new Refusal(
                      Errors.NOT_ENOUGH_REPLICAS,
                      "No leader could say whether an earlier attempt was saved. Try again."));
        }
      }

      private long ofDuplicate(long offset) {
        return offset >= 0 || call.client().isJava() ? offset : FAR_BELOW_ZERO;
      }

      private void failBySettings(Refusal refusal) {
        isRefusedBySettings = true;
        meetsSettings = true;
        fail(refusal);
      }

      private void fail(Refusal refusal) {
        failed = true;
        call.published(true);
        answer.setErrorCode(refusal.code()).setErrorMessage(refusal.message());
        bytes = NO_BYTES;
      }

      @Override
      public void accept(Outcome outcome) {
        Errors error =
            producer.errorFor(outcome, partitionId, position, resends, mayStart, loop.nanos());
        failed |= error != Errors.NONE;
        call.published(outcome instanceof Outcome.Refused);
        answer.setErrorCode(error.code());
        if (outcome instanceof Outcome.Saved(long offset, long appendMillis)) {
          answer.setBaseOffset(offset).setLogAppendTimeMs(appendMillis);
        } else if (outcome instanceof Outcome.Duplicate(long offset, _)) {
          answer.setBaseOffset(ofDuplicate(offset));
        } else if (error == Errors.NOT_LEADER_OR_FOLLOWER) {
          addLeaderHint(partitionId, answer);
        } else if (error == Errors.KAFKA_STORAGE_ERROR) {
          answer.setErrorMessage(
              "The partition's disks are full. Shorten retention, or add a node.");
        } else if (outcome instanceof Outcome.Refused(Outcome.Reason reason)
            && reason == Outcome.Reason.TOO_MANY_PRODUCERS) {
          answer.setErrorMessage("Not stored: " + ProducerLimits.NO_ROOM);
        }
        long tookNanos = loop.nanos() - startNanos;
        call.publishTook(tookNanos);
        reports.get().add(outcome, messages, sizeBytes, tookNanos);
        countDown();
      }
    }
  }
}
