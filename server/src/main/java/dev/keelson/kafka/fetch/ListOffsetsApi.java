package dev.keelson.kafka.fetch;

import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.Countdown;
import dev.keelson.kafka.routing.ForwardedReader;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.kafka.routing.TopicRefusals;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.PartitionReader;
import dev.keelson.partition.ReadResult;
import dev.keelson.record.BatchValidator;
import dev.keelson.record.RecordBatches;
import dev.keelson.record.RecordScan;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/**
 * Finds a partition's start, its end, its first message at or after a time, or its message with the
 * greatest timestamp.
 */
public final class ListOffsetsApi implements Api<ListOffsetsRequestData> {
  private static final int FIRST_VERSION_WITH_EPOCHS = 4;
  private static final int SCAN_BYTES = 256 << 10;

  /** A search by time holds a whole batch in memory, and may have to read the disk for it. */
  private static final int MAX_SEARCHES = 2;

  /** For how long, and how often, a forwarded search is tried again. */
  private static final long PATIENCE_NANOS = Nanos.seconds(10);

  private static final long BEFORE_RETRY_NANOS = Nanos.millis(50);

  /** The answer to these is that there is no such offset. */
  private static final Set<Long> ABOUT_TIERED_STORAGE =
      Set.of(
          ListOffsetsRequest.LATEST_TIERED_TIMESTAMP,
          ListOffsetsRequest.EARLIEST_PENDING_UPLOAD_TIMESTAMP);

  private final Loop loop;
  private final Routing routing;
  private final BatchValidator validator;
  private final Queue<Listing> waitingToSearch = new ArrayDeque<>();
  private int searching;

  public ListOffsetsApi(Loop loop, Routing routing, BatchValidator validator) {
    this.loop = loop;
    this.routing = routing;
    this.validator = validator;
  }

  @Override
  public Signature<ListOffsetsRequestData> signature() {
    return new Signature<>(ApiKeys.LIST_OFFSETS, 1, 11, ListOffsetsRequestData::new);
  }

  @Override
  public void handle(Call call, ListOffsetsRequestData request) {
    call.holdLaterRequests();
    new Listing(call, request.isolationLevel() == IsolationLevel.READ_COMMITTED.id())
        .start(request);
  }

  private void startSearches() {
    while (searching < MAX_SEARCHES && !waitingToSearch.isEmpty()) {
      searching++;
      waitingToSearch.remove().searchOnce();
    }
  }

  /**
   * A look for the first message at or after a time. {@code greatest} is set if it is one of
   * several. Unless {@code scanFrom} is -1, it reads the log from there, and asks no index.
   */
  private record Search(
      PartitionReader reader,
      long timeMillis,
      ListOffsetsPartitionResponse answer,
      @Nullable GreatestTimeSearch greatest,
      long scanFrom) {
    boolean scansForGreatest() {
      return greatest != null && scanFrom >= 0;
    }
  }

  /** One request. Its searches by time take turns with those of other requests. */
  private final class Listing {
    private final Call call;
    private final boolean readsCommitted;
    private final ListOffsetsResponseData response = new ListOffsetsResponseData();
    private final Countdown confirmations = new Countdown(this::proceed);
    private final Deque<Search> searches = new ArrayDeque<>();
    private final long patientUntilNanos = loop.nanos() + PATIENCE_NANOS;

    Listing(Call call, boolean readsCommitted) {
      this.readsCommitted = readsCommitted;
      this.call = call;
    }

    void start(ListOffsetsRequestData request) {
      Map<String, Set<Integer>> seenByTopic = new HashMap<>();
      for (var topic : request.topics()) {
        var answers = new ListOffsetsTopicResponse().setName(topic.name());
        response.topics().add(answers);
        Set<Integer> seen = seenByTopic.computeIfAbsent(topic.name(), _ -> new HashSet<>());
        for (ListOffsetsPartition asked : topic.partitions()) {
          var answer = new ListOffsetsPartitionResponse().setPartitionIndex(asked.partitionIndex());
          answers.partitions().add(answer);
          if (seen.add(asked.partitionIndex())) {
            list(topic.name(), asked, answer);
          } else {
            answer.setErrorCode(TopicRefusals.NAMED_TWICE.code());
          }
        }
      }
      confirmations.seal();
    }

    private void list(
        String topic, ListOffsetsPartition asked, ListOffsetsPartitionResponse answer) {
      confirmations.begin();
      routing.confirmReader(
          call,
          new Routing.Question(
              AclOperation.DESCRIBE, topic, asked.partitionIndex(), asked.currentLeaderEpoch()),
          reader -> {
            long time = asked.timestamp();
            if (time == ListOffsetsRequest.EARLIEST_TIMESTAMP
                || time == ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP) {
              found(answer, earliestOffsetOf(reader), reader.epoch());
            } else if (readsCommitted && !reader.isStableOffsetKnown()) {
              answer.setErrorCode(Errors.LEADER_NOT_AVAILABLE.code());
            } else if (time == ListOffsetsRequest.LATEST_TIMESTAMP) {
              found(
                  answer,
                  readsCommitted ? reader.stableOffset() : reader.endOffset(),
                  reader.epoch());
            } else if (time == ListOffsetsRequest.MAX_TIMESTAMP) {
              searches.add(new Search(reader, 0, answer, new GreatestTimeSearch(), -1));
            } else if (time >= 0) {
              searches.add(new Search(reader, time, answer, null, -1));
            } else if (!ABOUT_TIERED_STORAGE.contains(time)) {
              answer.setErrorCode(Errors.UNSUPPORTED_VERSION.code());
            }
            confirmations.end();
          },
          error -> {
            answer.setErrorCode(error.code());
            confirmations.end();
          });
    }

    /** A trim can end within a jump, where Kafka Streams would be out of range. */
    private static long earliestOffsetOf(PartitionReader reader) {
      long start = reader.startOffset();
      return reader.isInJump(start)
          ? Math.min(reader.history().afterJumps(start), reader.endOffset())
          : start;
    }

    private void proceed() {
      if (searches.isEmpty()) {
        call.reply(response);
      } else if (call.isAbandoned()) {
        call.finishSilently();
      } else {
        waitingToSearch.add(this);
      }
      startSearches();
    }

    void searchOnce() {
      if (call.isAbandoned()) {
        loop.atCycleEnd(this::endSearch);
        return;
      }
      Search search = searches.remove();
      PartitionReader reader = search.reader();
      GreatestTimeSearch greatest = search.greatest();
      if (search.scanFrom() >= 0) {
        reader.read(
            Math.max(search.scanFrom(), reader.startOffset()),
            SCAN_BYTES,
            result -> scan(search, result));
        return;
      } else if (greatest == null || greatest.hasBegun()) {
        reader.findByTime(search.timeMillis(), result -> examine(search, result));
        return;
      }
      reader.read(
          Math.max(reader.startOffset(), reader.endOffset() - 1),
          0,
          last -> {
            long guessMillis =
                last instanceof ReadResult.Batches read && !read.batches().isEmpty()
                    ? RecordBatches.view(read.batches().getFirst()).maxTimestamp()
                    : 0;
            searchAgain(search, greatest.begin(guessMillis), -1);
            loop.atCycleEnd(this::endSearch);
          });
    }

    private void searchAgain(Search search, long timeMillis, long scanFrom) {
      searches.addFirst(
          new Search(search.reader(), timeMillis, search.answer(), search.greatest(), scanFrom));
    }

    /** Goes on with a search for the greatest timestamp. {@code foundMillis} is -1 for a miss. */
    private void narrow(Search search, long foundMillis) {
      GreatestTimeSearch greatest = search.greatest();
      if (greatest != null && search.scanFrom() < 0) {
        greatest
            .next(search.timeMillis(), foundMillis)
            .ifPresent(time -> searchAgain(search, time, -1));
      }
    }

    private void endSearch() {
      searching--;
      proceed();
    }

    private boolean mayShow(Search search, ByteBuffer batch) {
      return !readsCommitted || RecordBatches.offsetAfter(batch) <= search.reader().stableOffset();
    }

    private void examine(Search search, ReadResult result) {
      if (result instanceof ReadResult.Unavailable
          && search.reader() instanceof ForwardedReader
          && loop.nanos() < patientUntilNanos) {
        // The leader may only be busy. The turn goes to others meanwhile.
        searches.addFirst(search);
        searching--;
        loop.schedule(BEFORE_RETRY_NANOS, this::proceed);
        loop.atCycleEnd(ListOffsetsApi.this::startSearches);
        return;
      } else if (!(result instanceof ReadResult.Batches read)) {
        search.answer().setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
      } else if (!read.batches().isEmpty() && mayShow(search, read.batches().getFirst())) {
        findRecord(search, RecordBatches.copy(read.batches().getFirst()), read.startOffset());
        return;
      } else {
        narrow(search, -1);
      }
      loop.atCycleEnd(this::endSearch);
    }

    private void findRecord(Search search, ByteBuffer bytes, long startOffset) {
      DefaultRecordBatch batch = RecordBatches.view(bytes);
      // A marker has the time of its decision, and so hides the later messages from the index.
      if (batch.isControlBatch()) {
        passOver(search, batch);
        return;
      }
      boolean isWhole = isWhole(batch, startOffset);
      long timeMillis =
          search.scansForGreatest() && isWhole ? batch.maxTimestamp() : search.timeMillis();
      var sought = new RecordScan.Sought(timeMillis, startOffset - batch.baseOffset());
      validator.searchLater(
          bytes,
          sought,
          result -> {
            if (!(result instanceof RecordScan.Sound sound)) {
              search.answer().setErrorCode(Errors.KAFKA_STORAGE_ERROR.code());
            } else if (sound.foundIndex() >= 0) {
              search.answer().setTimestamp(sound.foundTimeMillis());
              found(
                  search.answer(),
                  batch.baseOffset() + sound.foundIndex(),
                  batch.partitionLeaderEpoch());
              if (search.scansForGreatest() && sound.foundTimeMillis() < Long.MAX_VALUE) {
                readOn(
                    search,
                    sound.foundTimeMillis() + 1,
                    isWhole ? batch.nextOffset() : batch.baseOffset());
                return;
              }
              narrow(search, sound.foundTimeMillis());
            } else {
              // The batch is empty or its matches are deleted, so the next that matches is wanted.
              passOver(search, batch);
              return;
            }
            endSearch();
          });
    }

    /** Only then is the greatest time in its header sure to be a message's. */
    private static boolean isWhole(DefaultRecordBatch batch, long startOffset) {
      return batch.baseOffset() >= startOffset
          && batch.countOrNull() == batch.nextOffset() - batch.baseOffset();
    }

    /** The greatest timestamp is then found by one scan, and not by one for each probe. */
    private void passOver(Search search, DefaultRecordBatch batch) {
      if (search.greatest() != null && search.scanFrom() < 0) {
        readOn(search, 0, 0);
      } else {
        readOn(search, search.timeMillis(), batch.nextOffset());
      }
    }

    /** Each part of a scan waits for a turn of its own. */
    private void readOn(Search search, long timeMillis, long offset) {
      searchAgain(search, timeMillis, offset);
      loop.schedule(0, this::endSearch);
    }

    private void scan(Search search, ReadResult result) {
      if (!(result instanceof ReadResult.Batches read)
          || read.batches().isEmpty()
          || !mayShow(search, read.batches().getFirst())) {
        examine(search, result);
        return;
      }
      ByteBuffer best = null;
      for (ByteBuffer batch : read.batches()) {
        DefaultRecordBatch header = RecordBatches.view(batch);
        boolean isBetter =
            best == null
                ? header.maxTimestamp() >= search.timeMillis()
                : search.scansForGreatest()
                    && header.maxTimestamp() > RecordBatches.view(best).maxTimestamp();
        if (isBetter
            && !header.isControlBatch()
            && header.countOrNull() > 0
            && mayShow(search, batch)) {
          if (best != null && !isWhole(header, read.startOffset())) {
            break;
          }
          best = batch;
        }
      }
      if (best == null) {
        readOn(search, search.timeMillis(), RecordBatches.offsetAfter(read.batches().getLast()));
      } else {
        findRecord(search, RecordBatches.copy(best), read.startOffset());
      }
    }

    private void found(ListOffsetsPartitionResponse answer, long offset, int epoch) {
      answer.setOffset(offset);
      if (call.version() >= FIRST_VERSION_WITH_EPOCHS) {
        answer.setLeaderEpoch(epoch);
      }
    }
  }
}
