package dev.keelson.http.queues;

import dev.keelson.cluster.metadata.Hash;
import dev.keelson.cluster.metadata.QueueSetting;
import dev.keelson.cluster.metadata.QueueSettings;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Permission;
import dev.keelson.queue.QueueCounts;
import dev.keelson.queue.directory.QueueDirectory;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.Errors;

/** Gathers what one request may see of a share group, from its coordinator and its partitions. */
record QueueReader(QueueDirectory directory, Exchange exchange) {
  static final Permission MONITORING = new Permission.OnCluster(AclOperation.DESCRIBE);

  /** {@code jobsHash} changes whenever a start moves, or a job is finished. */
  record Read(QueueView view, long jobsHash) {}

  void read(String group, Consumer<Read> done, Consumer<Errors> refused) {
    var ask = new QueueDirectory.Ask(group, QueueProblems.callerOf(exchange));
    Consumer<Errors> failed = error -> exchange.attempt(() -> refused.accept(error));
    directory.describe(
        ask,
        described ->
            directory.streamsOf(
                ask, streams -> count(group, described.members().size(), streams, done), failed),
        failed);
  }

  private void count(String group, int members, List<Topic> all, Consumer<Read> done) {
    List<Topic> streams = all.stream().filter(this::isVisible).toList();
    directory.count(
        group,
        streams.stream().flatMap(stream -> stream.partitionIds().stream()).toList(),
        found ->
            exchange.resume(() -> done.accept(view(group, members, streams, found.iterator()))));
  }

  private boolean isVisible(Topic stream) {
    return exchange.may(MONITORING)
        || exchange.may(new Permission.OnStream(AclOperation.DESCRIBE, stream.name()));
  }

  private Read view(
      String group, int members, List<Topic> streams, Iterator<QueueDirectory.Found> found) {
    long nowMillis = exchange.loop().wallMillis();
    List<QueueView.Partition> partitions = new ArrayList<>();
    QueueView.Jobs total = QueueView.Jobs.NONE;
    boolean isWhole = true;
    long hash = 0;
    for (Topic stream : streams) {
      for (int number = 0; number < stream.partitions(); number++) {
        QueueDirectory.Found one = found.next();
        QueueCounts counts = one.counts();
        hash = Hash.of(hash, one.partitionId());
        if (counts != null) {
          hash =
              Hash.of(
                  Hash.of(Hash.of(hash, counts.startOffset()), counts.dead()), counts.progress());
          var jobs = QueueView.Jobs.of(counts, nowMillis);
          total = total.plus(jobs);
          String obstacle = counts.obstacle().isEmpty() ? null : counts.obstacle();
          partitions.add(
              new QueueView.Partition(stream.name(), number, counts.startOffset(), jobs, obstacle));
        } else if (!one.isAnswered()) {
          isWhole = false;
          partitions.add(new QueueView.Partition(stream.name(), number, null, null, null));
        }
      }
    }
    var view =
        new QueueView(
            group,
            members,
            streams.stream().map(Topic::name).toList(),
            isWhole ? total : null,
            settingsOf(group),
            partitions);
    return new Read(view, hash);
  }

  Map<String, String> settingsOf(String group) {
    Map<String, String> given = QueueSettings.givenFor(directory.cluster().metadata(), group);
    Map<String, String> all = new LinkedHashMap<>();
    for (QueueSetting setting : QueueSetting.values()) {
      // This one's default depends on the protocol of the group's first worker.
      if (setting != QueueSetting.SHARE_AUTO_OFFSET_RESET || given.containsKey(setting.key())) {
        all.put(setting.key(), given.getOrDefault(setting.key(), setting.defaultText()));
      }
    }
    return all;
  }
}
