package dev.keelson.kafka.produce;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.door.OfferedBatch;
import dev.keelson.door.Publication;
import dev.keelson.kafka.dialect.Dialect;
import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.kafka.routing.ForwardedPartitions;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.BatchSender;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ProducerLimits;
import dev.keelson.partition.Transaction;
import dev.keelson.record.RecordBatches;
import dev.keelson.record.Refusal;
import dev.keelson.schema.Digests;
import dev.keelson.transaction.Admission;
import dev.keelson.transaction.Participants;
import dev.keelson.transaction.ProducerConnection.Challenge;
import dev.keelson.transaction.TransactionReply;
import dev.keelson.transaction.TransactionRequest;
import dev.keelson.transaction.Transactions;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.Signature;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.BatchIndexAndErrorMessage;
import org.apache.kafka.common.message.ProduceResponseData.NodeEndpoint;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * Takes a Produce request's batches through the front door, and words their answers. An
 * acknowledgment always means saved, so {@code acks} decides only whether there is an answer.
 */
public final class ProduceApi implements Api<ProduceRequest> {
  private static final int FIRST_VERSION_WITH_HINTS = 10;

  /** From this version on, a batch adds its partition to its transaction (KIP-890). */
  private static final int FIRST_VERSION_THAT_JOINS = 12;

  /** Neither kafkajs nor librdkafka 1.x sends this version. */
  private static final int FIRST_VERSION_THAT_REPEATS_SAFELY = 8;

  private static final String MAY_BE_SAVED =
      "These messages may be a retry of saved ones, so they were not stored again. If they are new, send them again, or with a new producer.";

  private static final Refusal NOT_OF_TRANSACTION =
      new Refusal(
          Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED,
          "A request that names a transactional ID has only transactional batches of one producer, and no other request has any.");

  /**
   * For a duplicate whose offset is forgotten. A client that counted up from -1 would give the
   * batch's other messages the offsets 0, 1 and so on.
   */
  private static final long FAR_BELOW_ZERO = Integer.MIN_VALUE;

  private static final long LOOK_FOR_PEERS_NANOS = Nanos.millis(20);

  private final Loop loop;
  private final Partitions partitions;
  private final Routing routing;
  private final ProducerMover mover;
  private final SplitSends splitSends;
  private final Supplier<MessageDigest> sha256;
  private final LongAdder sessionBytes = new LongAdder();
  private final Function<ClientContext, ProducerSession> newSession;
  private @Nullable Transactions transactions;
  private volatile boolean redirecting;
  private volatile boolean refusing;

  public ProduceApi(Loop loop, Partitions partitions, Routing routing, SplitSends splitSends) {
    this.splitSends = splitSends;
    this.newSession = client -> new ProducerSession(client, sessionBytes);
    this.loop = loop;
    this.partitions = partitions;
    this.routing = routing;
    this.mover = new ProducerMover(loop);
    this.sha256 = loop.loops().each(_ -> Digests.sha256())::get;
  }

  /** Call this before the loops start. */
  public void serve(Transactions coordinators) {
    transactions = coordinators;
  }

  public void redirect() {
    redirecting = true;
  }

  public void refuseAll() {
    refusing = true;
  }

  @Override
  public Signature<ProduceRequest> signature() {
    return new Signature<>(ApiKeys.PRODUCE, 3, 13, ProduceRequest::decode);
  }

  @Override
  public void handle(Call call, ProduceRequest request) {
    if (request.batches().isEmpty()
        && request.acks() != 0
        && call.shows(Quirk.SENDS_NOTHING_BY_MISTAKE)) {
      call.reply(refusalOfNothing());
    } else {
      new Produce(call, request.acks()).begin(request);
    }
  }

  /** Only a partition can have an error, so one is made up. */
  private static ProduceResponseData refusalOfNothing() {
    var partition = new PartitionProduceResponse().setErrorCode(Errors.INVALID_REQUEST.code());
    var response = new ProduceResponseData();
    response.responses().add(new TopicProduceResponse().setPartitionResponses(List.of(partition)));
    return response;
  }

  /** The heap for what connections remember of producers with many partitions. Any loop may ask. */
  public long sessionBytes() {
    return sessionBytes.sum();
  }

  /** One request. Its parts are published in order, and all before any of the next request. */
  private final class Produce extends Publication implements Runnable {
    private final Call call;
    private final short acks;
    private final ProducerSession producer;
    private final boolean isOfMirrorMaker;
    private List<Part> parts = new ArrayList<>(1);
    private boolean failed;
    private boolean isLikelyPart;
    private @Nullable Boolean goesElsewhere;
    private @Nullable InTransaction within;

    Produce(Call call, short acks) {
      super(call.session(), call.rights(), acks != 0);
      this.call = call;
      this.acks = acks;
      this.isOfMirrorMaker = Dialect.isOfMirrorMaker(call.clientId());
      this.producer = call.client().producerState(ProducerSession.class, newSession);
    }

    void begin(ProduceRequest request) {
      Refusal ofAll =
          acks < -1 || acks > 1
              ? Refusal.of(Errors.INVALID_REQUIRED_ACKS)
              : request.transactionalId() != null
                  ? refusalOfTransaction(request.transactionalId())
                  : null;
      boolean mayBeGivenUp = false;
      for (int i = 0; i < request.batches().size(); i++) {
        ProduceRequest.Batch batch = request.batches().get(i);
        var part = new Part(batch);
        parts.add(part);
        if (ofAll == null) {
          add(part);
          mayBeGivenUp |= acks != 0 && call.mayBeLate() && isUnnumbered(batch.bytes());
        } else {
          part.onTurnedAway(null, false);
          part.onRefusal(ofAll);
        }
      }
      if (acks == 0) {
        call.expectHangUp();
      }
      call.onInterrupt(this);
      if (ofAll == null && request.transactionalId() != null) {
        within = new InTransaction(request.transactionalId());
      }
      proceed(mayBeGivenUp);
    }

    private void proceed(boolean mayBeGivenUp) {
      if (partitions.isCutOff() && mayWaitAsPart()) {
        awaitPeers();
      } else if (within != null) {
        within.begin();
      } else if (mayBeGivenUp) {
        startIfStillAwaited();
      } else {
        start();
      }
    }

    private boolean mayWaitAsPart() {
      isLikelyPart = isLikelyPart();
      return isLikelyPart && splitSends.mayWait(call.client());
    }

    /** Asked again at the answer, since the node may only then know that it has stood still. */
    private boolean isLikelyPart() {
      return isLikelyPart
          || (call.shows(Quirk.NEEDS_ONE_LEADER) && splitSends.isLikely(call.client()));
    }

    private void awaitPeers() {
      beginWait();
      call.loop()
          .schedule(
              LOOK_FOR_PEERS_NANOS,
              () -> {
                if (!failed) {
                  call.attempt(() -> proceed(acks != 0));
                }
              });
    }

    private @Nullable Refusal refusalOfTransaction(String id) {
      if (transactions == null) {
        return RecordBatches.NO_TRANSACTIONS;
      } else if (!transactions.areOn()) {
        return Refusal.of(
            Errors.NOT_ENOUGH_REPLICAS); // This node has yet to hear of the feature level.
      } else if (!call.may(AclOperation.WRITE, ResourceType.TRANSACTIONAL_ID, id)) {
        return Refusal.of(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
      } else if (acks == 0) {
        return Refusal.of(Errors.INVALID_REQUIRED_ACKS);
      }
      return Transactions.isValidId(id) ? null : Refusal.of(Errors.INVALID_REQUEST);
    }

    /** Stores the request's batches only once their transaction's coordinator has admitted them. */
    private final class InTransaction {
      private final String id;
      private final Set<Long> partitionIds = new TreeSet<>();
      private final List<Long> writes = new ArrayList<>(1);
      private @Nullable Transaction transaction;
      private @Nullable Admission admission;

      InTransaction(String id) {
        this.id = id;
      }

      /** Only a partition that the client may write to joins, since it will get a marker. */
      void begin() {
        DefaultRecordBatch first = null;
        for (Part part : parts) {
          Topic topic = routing.topic(part.name, part.id);
          DefaultRecordBatch header = part.sentHeader();
          if (header != null
              && topic != null
              && topic.partitionId(part.index) >= 0
              && !topic.settings().isReadOnly()
              && call.rights().allowSomeKey(AclOperation.WRITE, topic.name())) {
            partitionIds.add(topic.partitionId(part.index));
            writes.add((topic.partitionId(part.index) << 32) + header.baseSequence());
            part.joinedPartitionId = topic.partitionId(part.index);
            first = first == null ? header : first;
          }
        }
        if (first == null) {
          start();
        } else {
          var holder = new TransactionRequest.Holder(id, first.producerId(), first.producerEpoch());
          Participants participants = Participants.ofPartitions(List.copyOf(partitionIds));
          beginWait();
          call.client()
              .asProducer(call.loop())
              .admitBatch(holder, participants, joins(), challenge(), this::ask, this::onVerdict);
        }
      }

      /** kafkajs can drop a refused batch. librdkafka 1.x hangs if it aborts at that moment. */
      private Challenge challenge() {
        return call.version() < FIRST_VERSION_THAT_REPEATS_SAFELY
            ? Challenge.NONE
            : new Challenge(
                Errors.CONCURRENT_TRANSACTIONS, writes, call.shows(Quirk.CLOSES_AT_TIMEOUT));
      }

      private void ask(TransactionRequest request, Consumer<TransactionReply> done) {
        requireNonNull(transactions).ask(request, reply -> call.attempt(() -> done.accept(reply)));
      }

      private boolean joins() {
        return call.version() >= FIRST_VERSION_THAT_JOINS;
      }

      private void onVerdict(Admission given) {
        TransactionReply verdict = given.verdict();
        if (call.isAnswered()) {
          return;
        } else if (verdict.error() == Errors.PRODUCER_FENCED) {
          refuseUnlessStored();
          return;
        } else if (verdict.error() != Errors.NONE) {
          refuse(verdict.error());
          return;
        }
        transaction = verdict.current();
        admission = given;
        if (joins()) {
          start();
        } else {
          startIfStillAwaited(); // A batch that was given up would join the next transaction.
        }
      }

      void refuse(Errors verdict) {
        parts.stream()
            .filter(part -> part.error == null)
            .forEach(part -> part.onRefusal(Refusal.of(ProducerSession.errorFor(verdict))));
        reply();
      }

      private void refuseUnlessStored() {
        List<FencedRetries.Sought> sought =
            parts.stream()
                .filter(part -> part.joinedPartitionId >= 0)
                .map(
                    part ->
                        new FencedRetries.Sought(
                            part.joinedPartitionId, part.sentBytes(), part::onOriginal))
                .toList();
        new FencedRetries(
                call.loop(),
                partitions,
                sought.iterator(),
                this::ifAwaited,
                () -> refuse(Errors.PRODUCER_FENCED))
            .searchNext();
      }

      private void ifAwaited(Runnable step) {
        if (!call.isAnswered()) {
          call.attempt(step);
        }
      }

      @Nullable Refusal objectionTo(DefaultRecordBatch batch, long partitionId) {
        if (!partitionIds.contains(partitionId)) {
          return Refusal.of(
              Errors.NOT_ENOUGH_REPLICAS); // The partition or the right is newer than the request.
        }
        return batch.isTransactional()
                && requireNonNull(transaction).isOf(batch.producerId(), batch.producerEpoch())
            ? null
            : NOT_OF_TRANSACTION;
      }
    }

    /**
     * Nothing else would keep such a batch from being stored behind its own retry, and later ones.
     */
    private void startIfStillAwaited() {
      beginWait();
      call.ifStillAwaited(this::start);
    }

    private static boolean isUnnumbered(ByteBuffer batch) {
      return RecordBatches.checkFraming(batch, Partitions.MAX_BATCH_BYTES) == null
          && !RecordBatches.view(batch).hasProducerId();
    }

    @Override
    protected void attempt(Runnable step) {
      call.attempt(step);
    }

    @Override
    protected void onWait() {
      call.holdLaterRequests();
    }

    @Override
    protected void onHandedOver() {
      call.releaseLaterRequests();
      if (acks == 0) {
        call.finishSilently();
        abandon();
        parts = List.of();
      }
    }

    @Override
    protected void onAnswered() {
      if (within != null && within.admission != null) {
        within.admission.whenSettled(this::replyOnceJoined);
      } else if (acks != 0) {
        reply();
      } else if (failed) {
        call.disconnect(
            "a publish with acks=0 was not stored"); // The only way to tell a client that reads no
        // answers.
      }
    }

    private void replyOnceJoined(boolean mayAcknowledge) {
      if (!mayAcknowledge) {
        parts.forEach(Part::withdrawSuccess);
      }
      reply();
    }

    /** The connection is ending: see {@link Call#onInterrupt}. */
    @Override
    public void run() {
      failed = true;
      abandon();
      if (within == null) {
        onAnswered();
      } else if (within.admission != null) {
        onAnswered();
        within.admission.giveUp();
      } else {
        within.refuse(Errors.NOT_COORDINATOR);
      }
      parts = List.of();
    }

    private void reply() {
      if (!failed && !call.isThrottled() && !call.isAnswered()) {
        call.reply(ProduceResponseFrames.encode(call.correlationId(), call.version(), parts));
      } else {
        call.reply(response());
      }
    }

    private ProduceResponseData response() {
      var response = new ProduceResponseData();
      List<PartitionProduceResponse> ofTopic = List.of();
      for (Part part : parts) {
        if (part.beginsTopic) {
          var topic = new TopicProduceResponse().setName(part.name).setTopicId(part.id);
          response.responses().add(topic);
          ofTopic = topic.partitionResponses();
        }
        Errors error = part.error == null ? producer.maybeSaved() : part.error;
        if (error.exception() instanceof RetriableException && !refusing && isLikelyPart()) {
          error = Errors.UNKNOWN_SERVER_ERROR; // A retry could leave this part out, and succeed.
        }
        var answer =
            new PartitionProduceResponse()
                .setIndex(part.index)
                .setErrorCode(error.code())
                .setBaseOffset(part.offset)
                .setLogAppendTimeMs(part.appendMillis);
        if (part.refusal != null) {
          explain(part.refusal, answer);
        }
        if (error == Errors.NOT_LEADER_OR_FOLLOWER && part.partitionId() >= 0) {
          addLeaderHint(part.partitionId(), answer, response);
        }
        ofTopic.add(answer);
      }
      return response;
    }

    private static void explain(Refusal refusal, PartitionProduceResponse answer) {
      answer.setErrorMessage(refusal.message());
      if (refusal.recordIndex() >= 0) {
        answer
            .recordErrors()
            .add(
                new BatchIndexAndErrorMessage()
                    .setBatchIndex(refusal.recordIndex())
                    .setBatchIndexErrorMessage(refusal.message()));
      }
    }

    private void addLeaderHint(
        long partitionId, PartitionProduceResponse answer, ProduceResponseData response) {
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
    private final class Part extends OfferedBatch implements ProduceResponseFrames.Saved {
      private final String name;
      private final Uuid id;
      private final boolean beginsTopic;
      private final int index;
      private long position;
      private int resends;

      /** The partition about which a transaction's coordinator was asked, or -1. */
      private long joinedPartitionId = -1;

      // These are kept after the batch's bytes have been let go.
      private long producerId;
      private int nextSequence;
      private int checksum;
      private boolean mayBeRenumbered;

      /** Still null if the connection is dismissed before the outcome is known. */
      private @Nullable Errors error;

      private @Nullable Refusal refusal;
      private long offset = -1;
      private long appendMillis = -1;

      Part(ProduceRequest.Batch batch) {
        super(Produce.this, batch.topicName(), Routing.idIn(batch.topicId()), batch.index());
        setSent(batch.bytes());
        name = batch.topicName();
        id = batch.topicId();
        beginsTopic = batch.beginsTopic();
        index = batch.index();
      }

      @Override
      public boolean beginsTopic() {
        return beginsTopic;
      }

      @Override
      public String topicName() {
        return name;
      }

      @Override
      public Uuid topicId() {
        return id;
      }

      @Override
      public int index() {
        return index;
      }

      @Override
      public long offset() {
        return offset;
      }

      @Override
      public long appendMillis() {
        return appendMillis;
      }

      @Override
      protected long producerKey() {
        long key = producer.keyOf(header().producerId(), sha256);
        return within == null || within.transaction == null ? key : within.transaction.serial();
      }

      @Override
      protected boolean isMirrored() {
        return isOfMirrorMaker;
      }

      ByteBuffer sentBytes() {
        return bytes();
      }

      @Nullable DefaultRecordBatch sentHeader() {
        return headerIfFramed();
      }

      @Override
      protected @Nullable Refusal objection() {
        Refusal stray =
            within != null
                ? within.objectionTo(header(), partitionId())
                : header().isTransactional() ? NOT_OF_TRANSACTION : null;
        if (stray != null) {
          return stray;
        }
        if (!call.shows(Quirk.NEEDS_ONE_LEADER)) {
          goesElsewhere = refusing || shouldGoElsewhere(header());
        } else if (goesElsewhere == null) {
          // kafkajs retries its whole request, so a part that was stored would be stored again.
          goesElsewhere =
              refusing || (shouldGoElsewhere(header()) && splitSends.tryToSendAway(call.client()));
        }
        return goesElsewhere ? Refusal.of(Errors.NOT_LEADER_OR_FOLLOWER) : null;
      }

      /**
       * Whether to send the producer to the leader rather than forward the batch, because this node
       * is sick, is stopping, was to be relieved of the partition or has forwarded for long enough.
       * Only an idempotent producer is sure to retry, and in order. With a leader hint it retries
       * at once, whereas a closed connection would make it back off. A sick node cannot serve
       * anyone well, so it sends on every producer that reads its answers and retries in full.
       */
      private boolean shouldGoElsewhere(DefaultRecordBatch batch) {
        return (batch.hasProducerId() || (partitions.isSick() && acks != 0))
            && partitions.leadership(partitionId()) == null
            && routing.otherLeaderOf(partitionId()) != null
            && (redirecting
                || partitions.isSick()
                || (call.version() >= FIRST_VERSION_WITH_HINTS
                    && !call.client().has(Quirk.MAY_HAVE_GATEWAY)
                    && (routing.hasMovedForTraffic(partitionId()) || mover.tryMove(call.client()))
                    && !routing.standsInForLeader(partitionId())));
      }

      @Override
      protected BatchSender onSend() {
        position = RetryDetector.position(header().producerEpoch(), header().baseSequence());
        if (header().hasProducerId()) {
          call.client().noteUse(ClientContext.Use.NUMBERED_PUBLISHES);
        } else if (!routing.leads(partitionId())) {
          ForwardedPartitions.of(call).add(partitionId(), loop.nanos());
        }
        resends = producer.arrived(partitionId(), position);
        call.publishedTo(partitionId());
        producerId = header().producerId();
        nextSequence = header().lastSequence() + 1;
        mayBeRenumbered = header().hasProducerId() && within == null;
        if (mayBeRenumbered && ProducerSession.beginsRaisedEpoch(header())) {
          checksum = checksumOfRecords();
        }
        BatchSender sender = producer.senderOf(partitionId(), header(), checksum);
        return call.shows(Quirk.REUSES_NUMBERS) && header().hasProducerId()
            ? sender.reusingNumbers()
            : sender;
      }

      /** Later batches may meet the gap before it is known whether this refusal is final. */
      @Override
      protected void onTurnedAway(@Nullable DefaultRecordBatch header, boolean mayComeBack) {
        call.published(true);
        if (mayComeBack && header != null && partitionId() >= 0) {
          producer.turnedAway(
              partitionId(), RetryDetector.position(header.producerEpoch(), header.baseSequence()));
        }
      }

      @Override
      protected void onRefusal(Refusal refusal) {
        setError(refusal.error());
        this.refusal = refusal;
      }

      @Override
      protected void onOutcome(Outcome given) {
        Outcome outcome =
            mayBeRenumbered
                ? producer.review(
                    given, partitionId(), producerId, position, nextSequence, checksum)
                : given;
        // That error makes a client abort its transaction, and number from 0 in a new epoch.
        Errors error =
            within != null && (outcome instanceof Outcome.Used || outcome instanceof Outcome.Reused)
                ? Errors.UNKNOWN_PRODUCER_ID
                : producer.errorFor(outcome, partitionId(), position, resends, loop.nanos());
        setError(error);
        call.published(outcome instanceof Outcome.Refused);
        if (outcome instanceof Outcome.Saved saved) {
          offset = saved.offset();
          appendMillis = saved.appendMillis();
        } else if (outcome instanceof Outcome.Duplicate(long original, _)) {
          boolean isUnderstood = original >= 0 || call.client().has(Quirk.KNOWS_UNKNOWN_OFFSET);
          offset = isUnderstood ? original : FAR_BELOW_ZERO;
        } else if (error == Errors.INVALID_RECORD) {
          refusal =
              new Refusal(error, "Not stored: the producer's batch before this one is missing.");
        } else if (error == Errors.UNKNOWN_SERVER_ERROR) {
          refusal = new Refusal(error, MAY_BE_SAVED);
        } else if (error == Errors.KAFKA_STORAGE_ERROR) {
          refusal =
              new Refusal(
                  error, "The partition's disks are full. Shorten retention, or add a node.");
        } else if (outcome instanceof Outcome.Refused(Outcome.Reason reason)
            && reason == Outcome.Reason.TOO_MANY_PRODUCERS) {
          refusal = new Refusal(error, "Not stored: " + ProducerLimits.NO_ROOM);
        }
      }

      /** See {@link FencedRetries.Sought}. */
      void onOriginal(Outcome outcome) {
        if (outcome instanceof Outcome.Duplicate(long original, _)) {
          offset = original;
          setError(Errors.NONE);
        } else {
          setError(producer.maybeSaved());
        }
      }

      void withdrawSuccess() {
        if (error == Errors.NONE) {
          setError(producer.maybeSaved());
          offset = -1;
        }
      }

      private void setError(Errors value) {
        failed |= value != Errors.NONE;
        error = value;
      }
    }
  }
}
