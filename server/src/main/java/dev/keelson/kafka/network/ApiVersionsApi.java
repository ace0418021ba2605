package dev.keelson.kafka.network;

import dev.keelson.kafka.dialect.Quirk;
import java.util.Collection;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Tells a client which APIs and versions it may use. */
public final class ApiVersionsApi implements Api<ApiVersionsRequestData> {
  private final Supplier<Collection<Signature<?>>> served;
  private Consumer<ApiVersionsResponseData> featureDescriber = _ -> {};

  private final BiPredicate<String, Integer> isThisNode;
  private final BooleanSupplier hasTurn;

  /**
   * @param isThisNode is given the IDs of the cluster and the node that a client meant to reach
   * @param hasTurn whether this node is the one that sends clients back to their seeds now, of
   *     those that must not hear it from two
   */
  public ApiVersionsApi(
      Supplier<Collection<Signature<?>>> served,
      BiPredicate<String, Integer> isThisNode,
      BooleanSupplier hasTurn) {
    this.served = served;
    this.isThisNode = isThisNode;
    this.hasTurn = hasTurn;
  }

  public void describeFeaturesWith(Consumer<ApiVersionsResponseData> describer) {
    featureDescriber = describer;
  }

  @Override
  public Signature<ApiVersionsRequestData> signature() {
    return new Signature<>(ApiKeys.API_VERSIONS, 0, 5, ApiVersionsRequestData::new);
  }

  @Override
  public void handle(Call call, ApiVersionsRequestData request) {
    call.client()
        .introduce(
            call.version(),
            request.clientSoftwareName(),
            request.clientSoftwareVersion(),
            call.loop().nanos());
    var response = new ApiVersionsResponseData();
    String clusterId = request.clusterId();
    if ((clusterId == null) != (request.nodeId() == -1)) {
      response.setErrorCode(Errors.INVALID_REQUEST.code());
    } else if (clusterId != null && !isThisNode.test(clusterId, request.nodeId())) {
      // The client's metadata is so old that the address now belongs to another node (KIP-1242).
      if (call.client().has(Quirk.FAILS_AT_REBOOTSTRAP) && !hasTurn.getAsBoolean()) {
        call.disconnect("the client meant to reach another node or cluster");
        return;
      }
      response.setErrorCode(Errors.REBOOTSTRAP_REQUIRED.code());
    } else {
      served.get().forEach(api -> response.apiKeys().add(advertise(api)));
      featureDescriber.accept(response);
    }
    call.reply(response);
  }

  /**
   * Answers a version that is newer than any we know in version 0, which every client can read
   * (KIP-511).
   */
  @Override
  public boolean refuseVersion(Call call) {
    var response = new ApiVersionsResponseData().setErrorCode(Errors.UNSUPPORTED_VERSION.code());
    response.apiKeys().add(advertise(signature()));
    call.reply(response, (short) 0);
    return true;
  }

  private static ApiVersion advertise(Signature<?> api) {
    // librdkafka before 2.11.1 compresses only if Produce 0 is on offer, though it never sends it.
    int oldest = api.key() == ApiKeys.PRODUCE ? 0 : api.oldestVersion();
    return new ApiVersion()
        .setApiKey(api.key().id)
        .setMinVersion((short) oldest)
        .setMaxVersion((short) api.newestVersion());
  }
}
