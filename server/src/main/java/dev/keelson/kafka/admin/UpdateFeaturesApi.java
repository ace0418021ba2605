package dev.keelson.kafka.admin;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.FeatureStatus;
import dev.keelson.cluster.metadata.Change.FeatureLevel;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.routing.TopicRefusals;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.record.Refusal;
import dev.keelson.schema.Feature;
import dev.keelson.schema.Range;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.FinalizedFeatureKey;
import org.apache.kafka.common.message.ApiVersionsResponseData.SupportedFeatureKey;
import org.apache.kafka.common.message.UpdateFeaturesRequestData;
import org.apache.kafka.common.message.UpdateFeaturesRequestData.FeatureUpdateKey;
import org.apache.kafka.common.message.UpdateFeaturesResponseData;
import org.apache.kafka.common.message.UpdateFeaturesResponseData.UpdatableFeatureResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Offers the cluster's feature level as Kafka's feature {@value #NAME} (KIP-584). */
public final class UpdateFeaturesApi implements Api<UpdateFeaturesRequestData> {
  private static final String NAME = "keelson.version";
  private static final long POLL_NANOS = Nanos.millis(100);
  private static final int MAX_WAIT_MILLIS = 60_000;

  private static final String TRANSACTION_VERSION = "transaction.version";
  private static final short KIP_890 = 2;

  private final Loop loop;
  private final Cluster cluster;
  private boolean announcesTransactions;

  public UpdateFeaturesApi(Loop loop, Cluster cluster) {
    this.loop = loop;
    this.cluster = cluster;
  }

  /** Clients learn the level from ApiVersions. */
  public void describe(ApiVersionsResponseData response) {
    Node self = cluster.metadata().node(cluster.self());
    Range supported = self == null ? Feature.LEVELS : self.release().featureLevels();
    FeatureLevel level = cluster.metadata().featureLevel();
    response
        .supportedFeatures()
        .add(
            new SupportedFeatureKey()
                .setName(NAME)
                .setMinVersion((short) supported.min())
                .setMaxVersion((short) supported.max()));
    response
        .setFinalizedFeaturesEpoch(level.version())
        .finalizedFeatures()
        .add(
            new FinalizedFeatureKey()
                .setName(NAME)
                .setMinVersionLevel((short) level.current())
                .setMaxVersionLevel((short) level.current()));
    if (announcesTransactions) {
      response
          .supportedFeatures()
          .add(
              new SupportedFeatureKey()
                  .setName(TRANSACTION_VERSION)
                  .setMinVersion(KIP_890)
                  .setMaxVersion(KIP_890));
      response
          .finalizedFeatures()
          .add(
              new FinalizedFeatureKey()
                  .setName(TRANSACTION_VERSION)
                  .setMinVersionLevel(KIP_890)
                  .setMaxVersionLevel(KIP_890));
    }
  }

  /** Tells the clients that know KIP-890's protocol to use it. */
  public void announceTransactions() {
    announcesTransactions = true;
  }

  @Override
  public Signature<UpdateFeaturesRequestData> signature() {
    return new Signature<>(ApiKeys.UPDATE_FEATURES, 0, 2, UpdateFeaturesRequestData::new);
  }

  @Override
  public void handle(Call call, UpdateFeaturesRequestData request) {
    Consumer<@Nullable Refusal> done = refusal -> call.reply(responseTo(request, refusal));
    FeatureUpdateKey update = request.featureUpdates().find(NAME);
    if (!call.may(AclOperation.ALTER, ResourceType.CLUSTER, Resource.CLUSTER_NAME)) {
      done.accept(Refusal.of(Errors.CLUSTER_AUTHORIZATION_FAILED));
    } else if (update == null || request.featureUpdates().size() > 1) {
      done.accept(new Refusal(Errors.INVALID_UPDATE_VERSION, "The only feature is " + NAME + "."));
    } else if (request.validateOnly()) {
      done.accept(TopicRefusals.of(foresee(update.maxVersionLevel())));
    } else {
      long waitNanos = Nanos.millis(Math.min(request.timeoutMs(), MAX_WAIT_MILLIS));
      set(call, update.maxVersionLevel(), loop.nanos() + waitNanos, done);
    }
  }

  private Verdict foresee(int wanted) {
    FeatureStatus status = FeatureStatus.of(cluster.metadata());
    if (wanted < status.level()) {
      return Verdict.LEVEL_CANNOT_FALL;
    }
    return wanted > status.availableLevel() ? Verdict.LEVEL_UNSUPPORTED : Verdict.DONE;
  }

  private void set(Call call, int wanted, long deadlineNanos, Consumer<@Nullable Refusal> done) {
    call.holdLaterRequests();
    cluster.submit(
        call.actor(),
        call.requester(),
        new Command.SetFeatureLevel(wanted),
        result -> {
          Refusal refusal = TopicRefusals.onItem(result, 0);
          if (refusal == null) {
            awaitLevel(wanted, deadlineNanos, done);
          } else {
            done.accept(refusal);
          }
        });
  }

  /** Kafka's answer means that the level has been reached, not just that a raise has begun. */
  private void awaitLevel(int wanted, long deadlineNanos, Consumer<@Nullable Refusal> done) {
    FeatureLevel level = cluster.metadata().featureLevel();
    if (level.current() >= wanted) {
      done.accept(null);
    } else if (level.target() < wanted) {
      done.accept(new Refusal(Errors.FEATURE_UPDATE_FAILED, "The raise was called off."));
    } else if (loop.nanos() >= deadlineNanos) {
      done.accept(
          new Refusal(
              Errors.REQUEST_TIMED_OUT,
              "The raise is still waiting for nodes "
                  + cluster.metadata().unpreparedNodes()
                  + "."));
    } else {
      loop.schedule(POLL_NANOS, () -> awaitLevel(wanted, deadlineNanos, done));
    }
  }

  /** Versions before 2 have a result for each feature too. */
  private static UpdateFeaturesResponseData responseTo(
      UpdateFeaturesRequestData request, @Nullable Refusal refusal) {
    var response = new UpdateFeaturesResponseData().setErrorMessage(null);
    if (refusal != null) {
      return response.setErrorCode(refusal.code()).setErrorMessage(refusal.message());
    }
    for (FeatureUpdateKey update : request.featureUpdates()) {
      response
          .results()
          .add(new UpdatableFeatureResult().setFeature(update.feature()).setErrorMessage(null));
    }
    return response;
  }
}
