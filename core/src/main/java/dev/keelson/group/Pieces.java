package dev.keelson.group;

import dev.keelson.group.state.GroupRecordKey;
import dev.keelson.loop.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.jspecify.annotations.Nullable;

/**
 * Takes a request for many offsets or groups to its coordinator in pieces, each after the previous
 * one's answer, and joins the answers. So no cycle of a shard is long, and other groups' requests
 * go in between.
 */
final class Pieces {
  /** The offsets, or the groups, in one piece: about a millisecond of the coordinator's work. */
  static final int ITEMS = 2048;

  private static final int MAX_WAITING = 1000;

  /** Sends one piece. See {@link Envelope#after}. */
  interface Sender {
    void send(ApiMessage piece, @Nullable GroupRecordKey after, GroupReply<ApiMessage> reply);
  }

  private final Loop loop;

  /**
   * The long answers that are to be gathered. Only the first is under way, because a short request
   * can ask for one, and nothing else would bound the memory that they take together.
   */
  private final Queue<Runnable> gatherings = new ArrayDeque<>();

  Pieces(Loop loop) {
    this.loop = loop;
  }

  /** How much a coordinator answers, given an {@link Envelope#after}. */
  static int itemsAfter(@Nullable GroupRecordKey after) {
    return after == null ? Integer.MAX_VALUE : ITEMS;
  }

  /** Whether a later request could overtake a part of this one. */
  static boolean areNeededFor(OffsetCommitRequestData commit) {
    return count(commit.topics(), OffsetCommitRequestTopic::partitions) > ITEMS;
  }

  void send(ApiMessage request, Sender sender, GroupReply<ApiMessage> reply) {
    switch (request) {
      case OffsetCommitRequestData commit when areNeededFor(commit) ->
          commitNext(split(commit), new OffsetCommitResponseData(), sender, reply);
      case OffsetFetchRequestData fetch when fetch.topics() == null ->
          readAll(fetch, new OffsetFetchResponseData(), sender, reply);
      case ListGroupsRequestData list -> readAll(list, new ListGroupsResponseData(), sender, reply);
      case OffsetFetchRequestData fetch
          when fetch.topics() != null
              && count(fetch.topics(), OffsetFetchRequestTopic::partitionIndexes) > ITEMS ->
          inTurn(
              reply, done -> fetchNext(split(fetch), new OffsetFetchResponseData(), sender, done));
      default -> sender.send(request, null, reply);
    }
  }

  /** Once a piece is refused, so are those behind it. The answer says which offsets are saved. */
  private static void commitNext(
      Queue<OffsetCommitRequestData> pieces,
      OffsetCommitResponseData whole,
      Sender sender,
      GroupReply<ApiMessage> reply) {
    if (pieces.isEmpty()) {
      reply.answer(whole);
      return;
    }
    Consumer<ApiMessage> answered =
        part -> {
          pieces.remove();
          join(whole, part);
          commitNext(pieces, whole, sender, reply);
        };
    Consumer<Errors> refused =
        error -> {
          if (whole.topics().isEmpty()) {
            reply.refuse(error);
          } else {
            pieces.forEach(rest -> join(whole, OffsetCommitRequest.getErrorResponse(rest, error)));
            reply.answer(whole);
          }
        };
    sender.send(pieces.element(), null, GroupReply.of(answered, refused));
  }

  private static void fetchNext(
      Queue<OffsetFetchRequestData> pieces,
      ApiMessage whole,
      Sender sender,
      GroupReply<ApiMessage> reply) {
    if (pieces.isEmpty()) {
      reply.answer(whole);
      return;
    }
    Consumer<ApiMessage> answered =
        part -> {
          join(whole, part);
          fetchNext(pieces, whole, sender, reply);
        };
    sender.send(pieces.remove(), null, GroupReply.of(answered, reply::refuse));
  }

  /** Most answers are one piece. A longer one begins again in its turn. */
  private void readAll(
      ApiMessage request, ApiMessage whole, Sender sender, GroupReply<ApiMessage> reply) {
    GroupRecordKey start = GroupRecordKey.beforeOffsets("");
    Consumer<ApiMessage> answered =
        part -> {
          if (resumption(part) == null) {
            reply.answer(part);
          } else {
            inTurn(reply, done -> readAfter(start, request, whole, sender, done));
          }
        };
    sender.send(request, start, GroupReply.of(answered, reply::refuse));
  }

  private static void readAfter(
      @Nullable GroupRecordKey after,
      ApiMessage request,
      ApiMessage whole,
      Sender sender,
      GroupReply<ApiMessage> reply) {
    if (after == null) {
      reply.answer(whole);
      return;
    }
    Consumer<ApiMessage> answered =
        part -> {
          GroupRecordKey reached = resumption(part);
          join(whole, part);
          readAfter(reached, request, whole, sender, reply);
        };
    sender.send(request, after, GroupReply.of(answered, reply::refuse));
  }

  /** Null unless the piece is full, and so may not be the last. */
  private static @Nullable GroupRecordKey resumption(ApiMessage part) {
    if (part instanceof ListGroupsResponseData list && list.groups().size() == ITEMS) {
      return GroupRecordKey.beforeOffsets(list.groups().getLast().groupId());
    } else if (part instanceof OffsetFetchResponseData fetched
        && count(fetched.topics(), OffsetFetchResponseTopic::partitions) == ITEMS) {
      var topic = fetched.topics().getLast();
      return GroupRecordKey.offset("", topic.name(), topic.partitions().getLast().partitionIndex());
    }
    return null;
  }

  private void inTurn(GroupReply<ApiMessage> reply, Consumer<GroupReply<ApiMessage>> gather) {
    if (gatherings.size() >= MAX_WAITING) {
      reply.refuse(Errors.COORDINATOR_LOAD_IN_PROGRESS);
      return;
    }
    Consumer<ApiMessage> answered = _ -> endTurn();
    Consumer<Errors> refused = _ -> endTurn();
    gatherings.add(
        () ->
            gather.accept(
                GroupReply.of(answered.andThen(reply::answer), refused.andThen(reply::refuse))));
    if (gatherings.size() == 1) {
      gatherings.element().run();
    }
  }

  private void endTurn() {
    loop.schedule(
        0,
        () -> {
          gatherings.remove();
          if (!gatherings.isEmpty()) {
            gatherings.element().run();
          }
        });
  }

  private static Queue<OffsetCommitRequestData> split(OffsetCommitRequestData commit) {
    return split(
        commit.topics(),
        OffsetCommitRequestTopic::partitions,
        (topic, some) ->
            new OffsetCommitRequestTopic()
                .setName(topic.name())
                .setTopicId(topic.topicId())
                .setPartitions(some),
        topics ->
            new OffsetCommitRequestData()
                .setGroupId(commit.groupId())
                .setGenerationIdOrMemberEpoch(commit.generationIdOrMemberEpoch())
                .setMemberId(commit.memberId())
                .setGroupInstanceId(commit.groupInstanceId())
                .setRetentionTimeMs(commit.retentionTimeMs())
                .setTopics(topics));
  }

  /** Drops repeats, by which a request could ask for an answer of any size. */
  private static Queue<OffsetFetchRequestData> split(OffsetFetchRequestData fetch) {
    Map<String, IntStream.Builder> asked = new LinkedHashMap<>();
    for (var topic : fetch.topics()) {
      topic
          .partitionIndexes()
          .forEach(asked.computeIfAbsent(topic.name(), _ -> IntStream.builder())::add);
    }
    return split(
        asked.entrySet(),
        topic -> topic.getValue().build().boxed().sorted().distinct().toList(),
        (topic, some) ->
            new OffsetFetchRequestTopic().setName(topic.getKey()).setPartitionIndexes(some),
        topics ->
            new OffsetFetchRequestData()
                .setGroupId(fetch.groupId())
                .setRequireStable(fetch.requireStable())
                .setTopics(topics));
  }

  private static <T, P, U, R> Queue<R> split(
      Collection<T> topics,
      Function<T, List<P>> partitionsOf,
      BiFunction<T, List<P>, U> partOfTopic,
      Function<List<U>, R> request) {
    Queue<R> pieces = new ArrayDeque<>();
    List<U> piece = new ArrayList<>();
    int room = 0;
    for (T topic : topics) {
      List<P> all = partitionsOf.apply(topic);
      for (int from = 0; from < all.size(); ) {
        if (room == 0) {
          room = ITEMS;
          piece = new ArrayList<>();
          pieces.add(request.apply(piece));
        }
        int taken = Math.min(room, all.size() - from);
        piece.add(partOfTopic.apply(topic, all.subList(from, from + taken)));
        from += taken;
        room -= taken;
      }
    }
    return pieces;
  }

  private static void join(ApiMessage whole, ApiMessage part) {
    switch (part) {
      case OffsetCommitResponseData some ->
          join(
              ((OffsetCommitResponseData) whole).topics(),
              some.topics(),
              OffsetCommitResponseTopic::name,
              OffsetCommitResponseTopic::partitions);
      case OffsetFetchResponseData some ->
          join(
              ((OffsetFetchResponseData) whole).topics(),
              some.topics(),
              OffsetFetchResponseTopic::name,
              OffsetFetchResponseTopic::partitions);
      default ->
          ((ListGroupsResponseData) whole)
              .groups()
              .addAll(((ListGroupsResponseData) part).groups());
    }
  }

  /** A topic that was cut in two is made one again. */
  private static <T, P> void join(
      List<T> whole, List<T> part, Function<T, String> nameOf, Function<T, List<P>> partitionsOf) {
    for (T topic : part) {
      if (!whole.isEmpty() && nameOf.apply(whole.getLast()).equals(nameOf.apply(topic))) {
        partitionsOf.apply(whole.getLast()).addAll(partitionsOf.apply(topic));
      } else {
        whole.add(topic);
      }
    }
  }

  private static <T> int count(List<T> topics, Function<T, List<?>> partitionsOf) {
    int count = 0;
    for (T topic : topics) {
      count += partitionsOf.apply(topic).size();
    }
    return count;
  }
}
