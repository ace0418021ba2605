package dev.keelson.http.queues;

import dev.keelson.group.GroupReply;
import dev.keelson.group.Groups;
import dev.keelson.group.state.GroupRecord.GroupType;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Request;
import dev.keelson.http.network.Response;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Answers with one page of the list of queues. It asks one thing at a time. */
final class QueuePager {
  private final QueueReader reader;
  private final Groups groups;
  private final Exchange exchange;
  private final String prefix;
  private final int limit;
  private final NavigableSet<String> names = new TreeSet<>();
  private final List<QueueView.Entry> entries = new ArrayList<>();
  private String last;
  private boolean complete = true;

  QueuePager(QueueReader reader, Groups groups) {
    this.reader = reader;
    this.groups = groups;
    exchange = reader.exchange();
    Request request = exchange.request();
    prefix = Objects.requireNonNullElse(request.parameter("prefix"), "");
    last = Objects.requireNonNullElse(request.parameter("after"), "");
    limit = (int) request.parameter("limit", 1, 500, 100);
  }

  void start() {
    Runnable list = () -> listNext(groups.partitionIds().iterator());
    if (groups.partitionIds().isEmpty()) {
      exchange.awaitConfirmation(list, () -> goOn(false, list));
    } else {
      list.run();
    }
  }

  private void goOn(boolean isAnswered, Runnable step) {
    complete &= isAnswered;
    exchange.loop().schedule(0, () -> exchange.attempt(step));
  }

  private void listNext(Iterator<Long> partitionIds) {
    if (!partitionIds.hasNext()) {
      readNext();
      return;
    }
    Runnable next = () -> listNext(partitionIds);
    groups.list(
        partitionIds.next(),
        (short) 5,
        GroupReply.of(
            (ListGroupsResponseData some) -> {
              some.groups().stream()
                  .filter(group -> group.groupType().equals(GroupType.SHARE.kafkaName))
                  .map(group -> group.groupId())
                  .filter(name -> name.startsWith(prefix))
                  .forEach(names::add);
              goOn(true, next);
            },
            _ -> goOn(false, next)));
  }

  private void readNext() {
    String name = names.higher(last);
    if (name == null || entries.size() == limit || exchange.isAbandoned()) {
      var page = new QueueView.Page(entries, names.size(), name == null ? null : last, complete);
      exchange.replyFromWorker(() -> Response.json(page));
      return;
    }
    last = name;
    reader.read(
        name,
        read -> {
          entries.add(read.view().asEntry());
          goOn(true, this::readNext);
        },
        error -> goOn(error == Errors.GROUP_ID_NOT_FOUND, this::readNext));
  }
}
