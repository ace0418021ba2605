package dev.keelson.queue.directory;

import static java.util.stream.Collectors.toMap;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Requester;
import dev.keelson.cluster.metadata.QueueSetting;
import dev.keelson.cluster.metadata.QueueSettings;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.door.FrontDoor;
import dev.keelson.group.GroupReply;
import dev.keelson.group.Groups;
import dev.keelson.group.state.Caller;
import dev.keelson.group.state.TopicIds;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.window.Holder;
import dev.keelson.queue.QueueCounts;
import dev.keelson.queue.QueueOutcome;
import dev.keelson.queue.Queues;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData.AlterShareGroupOffsetsRequestTopic;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsRequestData.DeleteShareGroupOffsetsRequestTopic;
import org.apache.kafka.common.message.DeleteShareGroupStateRequestData;
import org.apache.kafka.common.message.DeleteShareGroupStateRequestData.DeleteStateData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData.DescribeShareGroupOffsetsRequestGroup;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData.DescribeShareGroupOffsetsRequestTopic;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.InitializeShareGroupStateRequestData;
import org.apache.kafka.common.message.InitializeShareGroupStateRequestData.InitializeStateData;
import org.apache.kafka.common.message.InitializeShareGroupStateResponseData;
import org.apache.kafka.common.message.ShareGroupDescribeRequestData;
import org.apache.kafka.common.message.ShareGroupDescribeResponseData;
import org.apache.kafka.common.message.ShareGroupDescribeResponseData.DescribedGroup;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a group's queues findable. Its coordinator notes a stream before any queue is opened there,
 * and forgets the stream only after those have been deleted.
 */
public final class QueueDirectory {
  /** A request about one group, and its client. */
  public record Ask(String group, Caller caller, Requester requester) {
    public Ask(String group, Caller caller) {
      this(group, caller, Requester.NONE);
    }
  }

  /** One partition's queue. {@code counts} is null if there is none, or no leader has answered. */
  public record Found(long partitionId, boolean isAnswered, @Nullable QueueCounts counts) {}

  private static final int MAX_LISTED = 4_096;

  /**
   * The calls that all openings may have under way. An opening goes on when its workers have gone,
   * so that impatient ones get a queue too.
   */
  private static final int MAX_CALLS_OF_OPENINGS = 2_048;

  private static final long NOTE_RETRY_NANOS = Nanos.seconds(10);

  private final Loop loop;
  private final Cluster cluster;
  private final FrontDoor door;
  private final Groups groups;
  private final Queues queues;

  /** Who awaits each opening, by the stream's ID and the group's name. */
  private final Map<String, Set<Consumer<Errors>>> openings = new HashMap<>();

  private int callsOfOpenings;

  private record Listed(long sinceVersion, String group, UUID stream) {}

  private final Set<Listed> listed = ConcurrentHashMap.newKeySet();

  public QueueDirectory(Loop loop, Cluster cluster, FrontDoor door, Groups groups, Queues queues) {
    this.loop = loop;
    this.cluster = cluster;
    this.door = door;
    this.groups = groups;
    this.queues = queues;
    groups.removeQueuesWith(
        (group, caller, requester, done) -> {
          var ask = new Ask(group, caller, requester);
          streamsOf(ask, streams -> delete(ask, streams, done), done);
        });
    new MissingQueues(loop, cluster, queues, this::openMissing).start();
  }

  /** Any loop may call. */
  public Queues queues() {
    return queues;
  }

  /** Any loop may call. */
  public Cluster cluster() {
    return cluster;
  }

  /**
   * Gives the group a start in each of the stream's partitions that lacks one. A partition that was
   * added after the group began starts at its first message. Any loop may call.
   *
   * @param startIfUnset see {@link QueueSettings#startMillis}
   * @return a task that stops waiting for the outcome
   */
  Runnable open(Ask ask, Topic stream, long startIfUnset, Consumer<Errors> done) {
    Consumer<Errors> back = loop.loops().replyHere(done);
    String key = stream.id() + ask.group;
    loop.execute(
        () -> {
          Set<Consumer<Errors>> waiting = openings.get(key);
          if (waiting != null) {
            waiting.add(back);
          } else if (callsOfOpenings >= MAX_CALLS_OF_OPENINGS) {
            back.accept(QueueErrors.TOO_MANY_TAKES);
          } else {
            openings.put(key, new LinkedHashSet<>(List.of(back)));
            int calls = Math.min(stream.partitions(), Fanout.AT_ONCE);
            callsOfOpenings += calls;
            Consumer<Errors> tellAll =
                error -> {
                  callsOfOpenings -= calls;
                  Objects.requireNonNull(openings.remove(key)).forEach(each -> each.accept(error));
                };
            // A stale setting could make the queue skip jobs.
            ifConfirmed(() -> noteAndOpen(ask, stream, startIfUnset, tellAll), tellAll);
          }
        });
    return () ->
        loop.execute(
            () -> {
              Set<Consumer<Errors>> waiting = openings.get(key);
              if (waiting != null) {
                waiting.remove(back);
              }
            });
  }

  /**
   * A restored stream may have a queue that its group no longer lists, since nothing can delete it
   * while the stream is hidden. So a node notes each stream from which it hands out jobs, once, and
   * again when one may have been restored. No take waits for that. Any loop may call.
   */
  void keepListed(Ask ask, long partitionId) {
    Topic stream = cluster.metadata().topicOf(partitionId);
    if (stream == null) {
      return;
    } else if (listed.size() > MAX_LISTED) {
      listed.clear();
    }
    var key = new Listed(cluster.metadata().deletionsVersion(), ask.group, stream.id());
    if (!listed.contains(key) && listed.add(key)) {
      loop.execute(
          () ->
              note(
                  ask,
                  stream,
                  List.of(),
                  _ -> {},
                  _ -> loop.schedule(NOTE_RETRY_NANOS, () -> listed.remove(key))));
    }
  }

  /**
   * A partition may be opened long after its group began, as when it had no leader or no room. So
   * the coordinator has the starts of all partitions before any is opened.
   */
  private void noteAndOpen(Ask ask, Topic stream, long startIfUnset, Consumer<Errors> done) {
    Consumer<List<Long>> openAll =
        starts -> {
          if (starts.stream().anyMatch(start -> start < 0)) {
            done.accept(Errors.COORDINATOR_LOAD_IN_PROGRESS);
          } else {
            changeEach(
                stream.partitionIds(),
                (id, opened) ->
                    queues.open(
                        ask.group, ask.caller.user(), id, starts.get(stream.numberOf(id)), opened),
                done);
          }
        };
    note(
        ask,
        stream,
        List.of(),
        noted -> {
          if (noted.stream().allMatch(start -> start >= 0)) {
            openAll.accept(noted);
          } else {
            findStarts(
                stream,
                startOf(ask, startIfUnset),
                found -> note(ask, stream, found, openAll, done),
                done);
          }
        },
        done);
  }

  /**
   * Opens the queues that a group lacks in a stream, where its coordinator has their starts. It
   * decides no start, and begins no group. A deletion forgets the starts before it deletes a queue,
   * so they are asked for only after the queues have been looked for.
   */
  void openMissing(String group, Topic stream, Consumer<Boolean> isComplete) {
    count(
        group,
        stream.partitionIds(),
        found -> {
          boolean areAllAnswered = found.stream().allMatch(Found::isAnswered);
          List<Long> missing =
              found.stream()
                  .filter(each -> each.isAnswered && each.counts == null)
                  .map(Found::partitionId)
                  .toList();
          if (missing.isEmpty()) {
            isComplete.accept(areAllAnswered);
            return;
          }
          Consumer<Errors> done =
              error -> isComplete.accept(areAllAnswered && error == Errors.NONE);
          var ask = new Ask(group, new Caller("", "", ""));
          startsOf(ask, stream, starts -> openAt(ask, stream, missing, starts, done), done);
        });
  }

  /**
   * A whole deletion can pass while an opening is on its way, so the starts are asked for again.
   * The group can be made again while the undoing is on its way. So that spares a queue in use, and
   * is followed by another look.
   */
  private void openAt(
      Ask ask, Topic stream, List<Long> missing, Map<Long, Long> starts, Consumer<Errors> done) {
    if (starts.isEmpty()) {
      done.accept(Errors.COORDINATOR_LOAD_IN_PROGRESS);
      return;
    }
    List<Long> ids = missing.stream().filter(starts::containsKey).toList();
    Runnable undo =
        () ->
            changeEach(
                ids,
                (id, deleted) -> queues.deleteIfUnused(ask.group, id, deleted),
                _ -> done.accept(Errors.COORDINATOR_LOAD_IN_PROGRESS));
    changeEach(
        ids,
        (id, opened) -> queues.open(ask.group, id, Objects.requireNonNull(starts.get(id)), opened),
        outcome ->
            startsOf(
                ask,
                stream,
                now -> {
                  if (now.isEmpty()) {
                    undo.run();
                  } else {
                    done.accept(outcome);
                  }
                },
                error -> {
                  if (error == Errors.GROUP_ID_NOT_FOUND) {
                    undo.run();
                  } else {
                    done.accept(error);
                  }
                }));
  }

  /** The starts that are decided, by partition ID. None if the group does not list the stream. */
  private void startsOf(
      Ask ask, Topic stream, Consumer<Map<Long, Long>> done, Consumer<Errors> refused) {
    var asked =
        new DescribeShareGroupOffsetsRequestGroup()
            .setGroupId(ask.group)
            .setTopics(
                List.of(new DescribeShareGroupOffsetsRequestTopic().setTopicName(stream.name())));
    Consumer<DescribeShareGroupOffsetsResponseData> listed =
        response -> {
          var starts =
              response.groups().getFirst().topics().stream()
                  .filter(each -> each.topicId().equals(TopicIds.idOf(stream)))
                  .flatMap(each -> each.partitions().stream())
                  .toList();
          if (!starts.isEmpty() && starts.size() != stream.partitions()) {
            refused.accept(Errors.COORDINATOR_LOAD_IN_PROGRESS);
          } else {
            done.accept(
                starts.stream()
                    .filter(each -> each.startOffset() >= 0)
                    .collect(
                        toMap(
                            each -> stream.partitionId(each.partitionIndex()),
                            each -> each.startOffset())));
          }
        };
    var request = new DescribeShareGroupOffsetsRequestData().setGroups(List.of(asked));
    ifAnyGroup(() -> call(ask, request, 0, listed, refused), refused);
  }

  /** See {@link Queues#findStart}. */
  private long startOf(Ask ask, long startIfUnset) {
    boolean isSet =
        QueueSettings.givenFor(cluster.metadata(), ask.group)
            .containsKey(QueueSetting.SHARE_AUTO_OFFSET_RESET.key());
    long start =
        isSet ? QueueSettings.of(cluster.metadata(), ask.group).startMillis() : startIfUnset;
    return start < 0 ? start : Math.max(0, loop.wallMillis() - start);
  }

  /**
   * Nobody can say later where a partition that does not answer has ended now. It begins at its
   * first message, since any other guess could skip a job.
   */
  private void findStarts(
      Topic stream, long fromMillis, Consumer<List<Long>> done, Consumer<Errors> refused) {
    Fanout.<Long, OptionalLong>each(
        stream.partitionIds(),
        (id, found) -> queues.findStart(id, fromMillis, found),
        all -> {
          if (all.stream().allMatch(OptionalLong::isEmpty)) {
            refused.accept(Errors.COORDINATOR_LOAD_IN_PROGRESS);
          } else {
            done.accept(all.stream().map(start -> start.orElse(0)).toList());
          }
        });
  }

  /**
   * Offers the coordinator these starts, by partition number. {@code done} gets those that hold.
   * One that is undecided is negative.
   */
  private void note(
      Ask ask,
      Topic stream,
      List<Long> starts,
      Consumer<List<Long>> done,
      Consumer<Errors> refused) {
    var noting = new InitializeStateData().setTopicId(TopicIds.idOf(stream));
    for (int number = 0; number < starts.size(); number++) {
      var start = new InitializeShareGroupStateRequestData.PartitionData().setPartition(number);
      noting.partitions().add(start.setStartOffset(starts.get(number)));
    }
    note(ask, stream, noting, done, refused);
  }

  private void note(
      Ask ask,
      Topic stream,
      InitializeStateData noting,
      Consumer<List<Long>> done,
      Consumer<Errors> refused) {
    var request =
        new InitializeShareGroupStateRequestData().setGroupId(ask.group).setTopics(List.of(noting));
    Consumer<InitializeShareGroupStateResponseData> noted =
        response -> {
          var all = response.results().getFirst().partitions();
          if (all.size() < stream.partitions()) {
            refused.accept(Errors.COORDINATOR_LOAD_IN_PROGRESS);
          } else {
            done.accept(all.stream().map(each -> Long.parseLong(each.errorMessage())).toList());
          }
        };
    groups.prepare(() -> call(ask, request, 0, noted, refused));
  }

  /** The group's state and members. */
  public void describe(Ask ask, Consumer<DescribedGroup> done, Consumer<Errors> refused) {
    var request = new ShareGroupDescribeRequestData().setGroupIds(List.of(ask.group));
    Consumer<ShareGroupDescribeResponseData> described =
        response -> done.accept(response.groups().getFirst());
    ifAnyGroup(() -> call(ask, request, 1, described, refused), refused);
  }

  /** The streams in which the group has queues. */
  public void streamsOf(Ask ask, Consumer<List<Topic>> done, Consumer<Errors> refused) {
    var request =
        new DescribeShareGroupOffsetsRequestData()
            .setGroups(List.of(new DescribeShareGroupOffsetsRequestGroup().setGroupId(ask.group)));
    Consumer<DescribeShareGroupOffsetsResponseData> listed =
        response -> {
          List<Topic> streams =
              response.groups().getFirst().topics().stream()
                  .map(each -> cluster.metadata().topic(TopicIds.inMetadata(each.topicId())))
                  .filter(Objects::nonNull)
                  .toList();
          if (streams.size() == response.groups().getFirst().topics().size()) {
            done.accept(streams);
          } else {
            refused.accept(Errors.COORDINATOR_LOAD_IN_PROGRESS);
          }
        };
    ifAnyGroup(() -> call(ask, request, 0, listed, refused), refused);
  }

  /** No share group exists before the groups' topic does. */
  private void ifAnyGroup(Runnable then, Consumer<Errors> refused) {
    if (!groups.partitionIds().isEmpty()) {
      then.run();
    } else {
      ifConfirmed(
          () -> {
            if (groups.partitionIds().isEmpty()) {
              refused.accept(Errors.GROUP_ID_NOT_FOUND);
            } else {
              then.run();
            }
          },
          refused);
    }
  }

  private void ifConfirmed(Runnable then, Consumer<Errors> refused) {
    door.confirmations()
        .await(
            isConfirmed -> {
              if (isConfirmed) {
                then.run();
              } else {
                refused.accept(Errors.COORDINATOR_LOAD_IN_PROGRESS);
              }
            });
  }

  /** Asks the partitions' leaders. The answers are in the same order. */
  public void count(String group, List<Long> partitionIds, Consumer<List<Found>> done) {
    Fanout.<Long, Found>each(
        partitionIds,
        (id, found) ->
            queues.describe(
                id,
                group,
                counts ->
                    found.accept(
                        new Found(
                            id,
                            counts != null,
                            counts == null || counts.isEmpty() ? null : counts.getFirst()))),
        done);
  }

  /** Moves the starts of a group that has no workers. {@code offsets} is by partition ID. */
  public void moveStarts(
      Ask ask, List<Topic> streams, Map<Long, Long> offsets, Consumer<Errors> done) {
    var request = new AlterShareGroupOffsetsRequestData().setGroupId(ask.group);
    streams.forEach(
        each ->
            request
                .topics()
                .add(new AlterShareGroupOffsetsRequestTopic().setTopicName(each.name())));
    List<Long> ids = List.copyOf(offsets.keySet());
    Runnable move =
        () ->
            changeEach(
                ids,
                (id, moved) ->
                    queues.moveStart(
                        ask.group,
                        ask.caller.user(),
                        id,
                        Objects.requireNonNull(offsets.get(id)),
                        moved),
                error -> {
                  if (error == Errors.NONE) {
                    count(ask.group, ids, found -> noteMoved(ask, streams, found, done));
                  } else {
                    done.accept(error);
                  }
                });
    Runnable note = () -> call(ask, request, 0, _ -> ifReady(ask, ids, move, done), done);
    groups.prepare(note);
  }

  /** A queue that a restore or a recovery loses is opened again where the coordinator says. */
  private void noteMoved(Ask ask, List<Topic> streams, List<Found> moved, Consumer<Errors> done) {
    Map<Long, Long> starts = new HashMap<>();
    for (Found each : moved) {
      if (each.counts == null) {
        done.accept(Errors.REQUEST_TIMED_OUT);
        return;
      }
      starts.put(each.partitionId, each.counts.startOffset());
    }
    Fanout.<Topic, Errors>each(
        streams,
        (stream, noted) -> {
          var noting = new InitializeStateData().setTopicId(TopicIds.idOf(stream));
          for (int number = 0; number < stream.partitions(); number++) {
            Long offset = starts.get(stream.partitionId(number));
            if (offset != null) {
              var start =
                  new InitializeShareGroupStateRequestData.PartitionData().setPartition(number);
              noting
                  .partitions()
                  .add(start.setStartOffset(offset).setStateEpoch(Groups.MOVED_START));
            }
          }
          note(ask, stream, noting, _ -> noted.accept(Errors.NONE), noted);
        },
        errors ->
            done.accept(
                errors.stream().allMatch(Errors.NONE::equals)
                    ? Errors.NONE
                    : Errors.REQUEST_TIMED_OUT));
  }

  /** Deletes the queues in these streams, of a group that has no workers. */
  public void delete(Ask ask, List<Topic> streams, Consumer<Errors> done) {
    var forget = new DeleteShareGroupOffsetsRequestData().setGroupId(ask.group);
    streams.forEach(
        each ->
            forget
                .topics()
                .add(new DeleteShareGroupOffsetsRequestTopic().setTopicName(each.name())));
    List<Long> ids = streams.stream().flatMap(each -> each.partitionIds().stream()).toList();
    BiConsumer<Long, Consumer<QueueOutcome>> deleteOne =
        (id, deleted) -> queues.delete(ask.group, id, deleted);
    // An HTTP worker is no member, and may have opened a queue again before the stream is
    // forgotten. Nothing could find that queue afterwards, so there is a second round.
    Consumer<Errors> thenForget =
        error -> {
          if (error == Errors.NONE) {
            call(ask, forget, 0, _ -> changeEach(ids, deleteOne, done), done);
          } else {
            done.accept(error);
          }
        };
    // If the deletion fails half way, a queue that it has deleted must not open at its old start.
    var ending = new DeleteShareGroupStateRequestData().setGroupId(ask.group);
    streams.forEach(
        each -> ending.topics().add(new DeleteStateData().setTopicId(TopicIds.idOf(each))));
    Runnable deleteAll =
        () -> call(ask, ending, 0, _ -> changeEach(ids, deleteOne, thenForget), done);
    // A request that names no stream only asks whether the coordinator would object.
    var trial = new DeleteShareGroupOffsetsRequestData().setGroupId(ask.group);
    ifAnyGroup(() -> call(ask, trial, 0, _ -> ifReady(ask, ids, deleteAll, done), done), done);
  }

  /**
   * As {@link #ifIdle}, once each partition has saved a change that does nothing. A leader can
   * answer though it commits nothing, and the real change would then reach only the others.
   */
  private void ifReady(Ask ask, List<Long> partitionIds, Runnable then, Consumer<Errors> refused) {
    var nobody = new Holder(loop.loops().current().random().nextLong(), Holder.ANY_NODE);
    Consumer<Errors> tried =
        error -> {
          if (error == Errors.NONE) {
            ifIdle(ask, partitionIds, then, refused);
          } else {
            refused.accept(
                error == Errors.REQUEST_TIMED_OUT ? Errors.COORDINATOR_LOAD_IN_PROGRESS : error);
          }
        };
    Runnable tryAll =
        () ->
            changeEach(
                partitionIds, (id, saved) -> queues.release(ask.group, id, nobody, saved), tried);
    ifIdle(ask, partitionIds, tryAll, refused);
  }

  /** Runs {@code then} if all the leaders say that no job is held, and the client still waits. */
  private void ifIdle(Ask ask, List<Long> partitionIds, Runnable then, Consumer<Errors> refused) {
    count(
        ask.group,
        partitionIds,
        found -> {
          if (found.stream().anyMatch(each -> each.counts != null && each.counts.held() > 0)) {
            refused.accept(Errors.NON_EMPTY_GROUP);
          } else if (found.stream()
                  .allMatch(each -> each.isAnswered && !mayHaveWorkedSince(ask, each))
              && ask.requester.isWaiting().getAsBoolean()
              && ask.requester.isAllowed().getAsBoolean()) {
            then.run();
          } else {
            refused.accept(Errors.COORDINATOR_LOAD_IN_PROGRESS);
          }
        });
  }

  /**
   * HTTP's workers are no members, so the coordinator cannot tell that a request is older than
   * their work.
   */
  private boolean mayHaveWorkedSince(Ask ask, Found queue) {
    return queue.counts != null
        && ask.requester.mayBeOld(loop.nanos())
        && queue.counts.idleNanos() <= ask.requester.ageNanos(loop.nanos());
  }

  /** {@code done} is told the first error. Other partitions may have changed all the same. */
  private static void changeEach(
      List<Long> partitionIds,
      BiConsumer<Long, Consumer<QueueOutcome>> change,
      Consumer<Errors> done) {
    Fanout.each(
        partitionIds,
        change,
        outcomes ->
            done.accept(
                outcomes.stream()
                    .map(QueueErrors::of)
                    .filter(error -> error != Errors.NONE)
                    .map(
                        error ->
                            error == Errors.NOT_LEADER_OR_FOLLOWER
                                ? Errors.REQUEST_TIMED_OUT
                                : error)
                    .findFirst()
                    .orElse(Errors.NONE)));
  }

  private <R extends ApiMessage> void call(
      Ask ask, ApiMessage request, int version, Consumer<R> done, Consumer<Errors> refused) {
    groups.call(
        ask.group,
        ask.caller,
        ask.requester,
        request,
        (short) version,
        GroupReply.of(done, refused));
  }
}
