package dev.keelson.kafka.admin;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Unheard;
import dev.keelson.cluster.metadata.PendingDeletions;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.routing.MetadataWaiters;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.kafka.routing.TopicRefusals;
import dev.keelson.record.Refusal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Deletes topics, by name or by ID. */
public final class DeleteTopicsApi implements Api<DeleteTopicsRequestData> {
  /** {@code name} is empty if the request gave only an ID that no topic has. */
  private record Deletion(String name, DeletableTopicResult answer) {}

  private final Cluster cluster;
  private final Routing routing;
  private final MetadataWaiters metadataWaiters;

  public DeleteTopicsApi(Cluster cluster, Routing routing, MetadataWaiters metadataWaiters) {
    this.cluster = cluster;
    this.routing = routing;
    this.metadataWaiters = metadataWaiters;
  }

  @Override
  public Signature<DeleteTopicsRequestData> signature() {
    return new Signature<>(ApiKeys.DELETE_TOPICS, 1, 6, DeleteTopicsRequestData::new);
  }

  @Override
  public void handle(Call call, DeleteTopicsRequestData request) {
    List<TopicKey> asked =
        Stream.concat(
                request.topics().stream().map(topic -> new TopicKey(topic.name(), topic.topicId())),
                request.topicNames().stream().map(name -> new TopicKey(name, Uuid.ZERO_UUID)))
            .distinct()
            .toList();
    call.holdLaterRequests();
    metadataWaiters.awaitTopics(
        call,
        () -> asked.stream().allMatch(topic -> find(topic) != null),
        () -> delete(call, asked));
  }

  private @Nullable Topic find(TopicKey asked) {
    return routing.topic(asked.name(), asked.id());
  }

  private void delete(Call call, List<TopicKey> asked) {
    var response = new DeleteTopicsResponseData();
    List<UUID> doomed = new ArrayList<>();
    List<DeletableTopicResult> answers = new ArrayList<>();
    List<Deletion> deletions = new ArrayList<>();
    for (TopicKey one : asked) {
      var answer = new DeletableTopicResult().setName(one.name()).setTopicId(one.id());
      response.responses().add(answer);
      Topic topic = find(one);
      String name = topic == null ? Objects.requireNonNullElse(one.name(), "") : topic.name();
      Refusal refusal =
          topic == null && !one.id().equals(Uuid.ZERO_UUID)
              ? TopicRefusals.onMissing(call, Errors.UNKNOWN_TOPIC_ID)
              : TopicRefusals.onChanging(call, AclOperation.DELETE, name, topic);
      fill(answer, refusal);
      if (refusal == null && topic != null) {
        doomed.add(topic.id());
        answers.add(answer);
      }
      // A request that is repeated finds no topic, and must not pass for a deletion that is done.
      if (refusal == null
          || (topic == null
              && (name.isEmpty() || call.may(AclOperation.DELETE, ResourceType.TOPIC, name)))) {
        deletions.add(new Deletion(name, answer));
      }
    }
    if (doomed.isEmpty()) {
      replyOnceHeard(call, response, deletions);
      return;
    }
    call.submitDeletion(
        cluster,
        new Command.DeleteTopics(doomed),
        result -> {
          for (int item = 0; item < answers.size(); item++) {
            fill(answers.get(item), TopicRefusals.onItem(result, item));
          }
          replyOnceHeard(call, response, deletions);
        });
  }

  private void replyOnceHeard(
      Call call, DeleteTopicsResponseData response, List<Deletion> deletions) {
    long version = cluster.metadata().version();
    List<Deletion> gone =
        deletions.stream().filter(each -> cluster.metadata().topic(each.name()) == null).toList();
    List<String> names = gone.stream().map(Deletion::name).distinct().toList();
    var unheard = new Unheard(call.loop(), cluster);
    unheard.await(
        _ -> {
          var nodes = new TreeSet<Integer>();
          names.forEach(name -> nodes.addAll(awaitedFor(name, version)));
          return nodes;
        },
        _ -> {
          var byName = new HashMap<String, SortedSet<Integer>>();
          for (Deletion each : gone) {
            var nodes = byName.computeIfAbsent(each.name(), name -> awaitedFor(name, version));
            if (!nodes.isEmpty()) {
              fill(each.answer(), new Refusal(Errors.REQUEST_TIMED_OUT, unheard.explain(nodes)));
            }
          }
          call.reply(response);
        });
  }

  /** Pending deletions keep no IDs, so an ID that is unknown may be that of any of them. */
  private SortedSet<Integer> awaitedFor(String name, long version) {
    PendingDeletions pending = cluster.metadata().pendingDeletions();
    return name.isEmpty()
        ? pending.awaitedForAllBut(cluster.metadata(), version)
        : pending.awaitedFor(name, version);
  }

  private static void fill(DeletableTopicResult answer, @Nullable Refusal refusal) {
    if (refusal != null) {
      answer.setErrorCode(refusal.code()).setErrorMessage(refusal.message());
    }
  }
}
