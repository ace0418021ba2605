package dev.keelson.kafka.replicas;

import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.Countdown;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.loop.Loop;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.PartitionReader;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.ReadResult;
import dev.keelson.record.RecordBatches;
import java.nio.ByteBuffer;
import java.security.Signature;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeProducersResponseData.PartitionResponse;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.message.DescribeProducersResponseData.TopicResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Lists a partition's latest idempotent producers. A partition remembers only a hash of each
 * producer's ID, so what is shown comes from the header of the producer's last batch.
 */
public final class DescribeProducersApi implements Api<DescribeProducersRequestData> {
  private static final int MAX_PRODUCERS_PER_PARTITION = 1_000;
  private static final int BYTES_PER_PRODUCER = 128;

  private final Loop loop;
  private final Routing routing;

  /** Each may have to read a batch from the disk, so they take turns, one read at a time. */
  private final Queue<Description> waiting = new ArrayDeque<>();

  public DescribeProducersApi(Loop loop, Routing routing) {
    this.loop = loop;
    this.routing = routing;
  }

  @Override
  public Signature<DescribeProducersRequestData> signature() {
    return new Signature<>(ApiKeys.DESCRIBE_PRODUCERS, 0, 0, DescribeProducersRequestData::new);
  }

  @Override
  public void handle(Call call, DescribeProducersRequestData request) {
    call.holdLaterRequests();
    var description = new Description(call);
    var confirmations = new Countdown(() -> enqueue(description));
    for (var topic : request.topics()) {
      var answers = new TopicResponse().setName(topic.name());
      description.response.topics().add(answers);
      for (int index : new LinkedHashSet<>(topic.partitionIndexes())) {
        if (!call.reserve(BYTES_PER_PRODUCER)) {
          call.disconnect("there was no room for a large answer");
          return;
        }
        var answer = new PartitionResponse().setPartitionIndex(index);
        answers.partitions().add(answer);
        confirmations.begin();
        routing.confirmLeader(
            call,
            new Routing.Question(AclOperation.READ, topic.name(), index, -1),
            leadership -> {
              description.partitions.add(new Asked(leadership, answer));
              confirmations.end();
            },
            error -> {
              answer.setErrorCode(error.code());
              confirmations.end();
            });
      }
    }
    confirmations.seal();
  }

  private void enqueue(Description description) {
    waiting.add(description);
    if (waiting.size() == 1) {
      takeTurn();
    }
  }

  private void takeTurn() {
    Description description = waiting.element();
    description.step(
        () ->
            loop.schedule(
                0,
                () -> {
                  waiting.remove();
                  if (!description.call.isAnswered()) {
                    waiting.add(description);
                  }
                  if (!waiting.isEmpty()) {
                    takeTurn();
                  }
                }));
  }

  private record Asked(LeaderHandle leadership, PartitionResponse answer) {}

  /** One request. */
  private static final class Description {
    final Call call;
    final DescribeProducersResponseData response = new DescribeProducersResponseData();
    final Queue<Asked> partitions = new ArrayDeque<>();

    private @Nullable Asked current;
    private final Map<Long, Long> openSinceByProducer = new HashMap<>();
    private Iterator<Long> offsets = Collections.emptyIterator();

    Description(Call call) {
      this.call = call;
    }

    /** Reads some batches, or begins the next partition, or answers. */
    void step(Runnable done) {
      Asked partition = current;
      if (call.isAbandoned()) {
        call.finishSilently();
      } else if (partition != null && offsets.hasNext()) {
        readOn(partition, done);
        return;
      } else if (partitions.isEmpty()) {
        call.reply(response);
      } else {
        begin(partitions.remove(), done);
        return;
      }
      done.run();
    }

    /** Goes through the batches that are in memory, up to and including one that is not. */
    private void readOn(Asked partition, Runnable done) {
      LeaderHandle leadership = partition.leadership();
      while (offsets.hasNext()) {
        long offset = offsets.next();
        PartitionReader.BatchSink sink =
            (memory, position, length) ->
                add(partition.answer(), offset, memory.slice(position, length));
        if (offset >= leadership.startOffset()
            && leadership.reader().readRecent(offset, 0, Isolation.STORED, sink) == offset) {
          leadership
              .reader()
              .read(
                  offset,
                  0,
                  result -> {
                    note(partition.answer(), offset, result);
                    done.run();
                  });
          return;
        }
      }
      done.run();
    }

    private void begin(Asked partition, Runnable done) {
      current = partition;
      LeaderHandle leadership = partition.leadership();
      if (leadership.isOver()) {
        partition.answer().setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
        done.run();
        return;
      }
      openSinceByProducer.clear();
      leadership.openTransactions(
          open ->
              open.forEach(
                  each ->
                      openSinceByProducer.putIfAbsent(
                          each.transaction().producerId(), each.firstOffset())));
      leadership.lastOffsetsOfProducers(
          MAX_PRODUCERS_PER_PARTITION,
          all -> {
            take(partition, all);
            done.run();
          });
    }

    private void take(Asked partition, List<Long> all) {
      if (call.reserve((long) BYTES_PER_PRODUCER * all.size())) {
        offsets = all.iterator();
      } else {
        partition
            .answer()
            .setErrorCode(Errors.POLICY_VIOLATION.code())
            .setErrorMessage(
                "The node has no memory for so long an answer. Ask about fewer partitions.");
      }
    }

    private void note(PartitionResponse answer, long offset, ReadResult result) {
      if (result instanceof ReadResult.Unavailable) {
        answer.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
        offsets = Collections.emptyIterator();
      } else if (result instanceof ReadResult.Batches read && !read.batches().isEmpty()) {
        add(answer, offset, read.batches().getFirst());
      }
    }

    /** If the producer's batch has been compacted away, this is a later one, and is left out. */
    private void add(PartitionResponse answer, long offset, ByteBuffer bytes) {
      DefaultRecordBatch batch = RecordBatches.view(bytes);
      if (batch.baseOffset() == offset) {
        answer
            .activeProducers()
            .add(
                new ProducerState()
                    .setProducerId(batch.producerId())
                    .setProducerEpoch(batch.producerEpoch())
                    .setLastSequence(batch.lastSequence())
                    .setLastTimestamp(batch.maxTimestamp())
                    .setCurrentTxnStartOffset(
                        openSinceByProducer.getOrDefault(batch.producerId(), -1L))
                    .setCoordinatorEpoch(-1));
      }
    }
  }
}
