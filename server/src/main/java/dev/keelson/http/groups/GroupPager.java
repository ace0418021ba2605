package dev.keelson.http.groups;

import dev.keelson.group.state.GroupRecord.GroupType;
import dev.keelson.http.groups.GroupReport.Answers;
import dev.keelson.http.network.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.jspecify.annotations.Nullable;

/** Gathers one page of the list of groups: all the names, and then the groups on the page. */
final class GroupPager {
  /** A page ends once its groups are this large, by {@link Answers#size}. */
  private static final int PAGE_SIZE = 5000;

  private static final int GROUPS_AT_ONCE = 4;

  record Page(List<Answers> groups, int total, @Nullable String next, boolean complete) {}

  private final GroupClient client;
  private final String prefix;
  private final String after;
  private final int limit;
  private final Consumer<Page> done;
  private final List<List<ListedGroup>> listed = new ArrayList<>();
  private final List<Answers> read = new ArrayList<>();
  private boolean complete;
  private int awaited;
  private int size;

  GroupPager(GroupClient client, Request request, Consumer<Page> done) {
    this.client = client;
    this.prefix = Objects.requireNonNullElse(request.parameter("prefix"), "");
    this.after = Objects.requireNonNullElse(request.parameter("after"), "");
    this.limit = (int) request.parameter("limit", 1, 500, 100);
    this.done = done;
  }

  void start() {
    if (client.groups().partitionIds().isEmpty()) {
      client.exchange().awaitConfirmation(() -> list(true), () -> list(false));
    } else {
      list(true);
    }
  }

  private void list(boolean knowsPartitions) {
    List<Long> partitionIds = client.groups().partitionIds();
    complete = knowsPartitions;
    Runnable select = () -> client.exchange().offLoop(this::matchingNames, this::readPage);
    awaited = partitionIds.size() + 1;
    for (long partitionId : partitionIds) {
      client.list(
          partitionId,
          some -> {
            listed.add(some.groups());
            arrived(select);
          },
          _ -> missed(select));
    }
    arrived(select);
  }

  private List<String> matchingNames() {
    return listed.stream()
        .flatMap(List::stream)
        .filter(group -> !group.groupType().equals(GroupType.SHARE.kafkaName))
        .map(ListedGroup::groupId)
        .filter(name -> name.startsWith(prefix))
        .sorted()
        .toList();
  }

  private void readPage(List<String> names) {
    listed.clear();
    int found = Collections.binarySearch(names, after);
    int first = found >= 0 ? found + 1 : -found - 1;
    readFrom(names, first, Math.min(names.size(), first + limit));
  }

  private void readFrom(List<String> names, int from, int end) {
    if (from == end || size >= PAGE_SIZE || client.exchange().isAbandoned()) {
      String next = from == names.size() || from == 0 ? null : names.get(from - 1);
      read.sort(Comparator.comparing(answers -> answers.group().groupId()));
      done.accept(new Page(read, names.size(), next, complete));
      return;
    }
    int to = Math.min(end, from + GROUPS_AT_ONCE);
    Runnable goOn = () -> readFrom(names, to, end);
    awaited = to - from;
    for (String name : names.subList(from, to)) {
      client.read(
          name,
          answers -> {
            if (answers.exists()) {
              read.add(answers);
              size += answers.size();
            }
            arrived(goOn);
          },
          _ -> missed(goOn));
    }
  }

  private void missed(Runnable whenAllAreIn) {
    complete = false;
    arrived(whenAllAreIn);
  }

  private void arrived(Runnable whenAllAreIn) {
    if (--awaited == 0) {
      whenAllAreIn.run();
    }
  }
}
