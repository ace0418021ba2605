package dev.keelson.kafka.network;

import java.util.Collection;
import java.util.function.Supplier;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Tells a client which APIs and versions it may use. */
final class ApiVersionsApi implements Api<ApiVersionsRequestData> {
  private final Supplier<Collection<Signature<?>>> served;

  ApiVersionsApi(Supplier<Collection<Signature<?>>> served) {
    this.served = served;
  }

  @Override
  public Signature<ApiVersionsRequestData> signature() {
    return new Signature<>(ApiKeys.API_VERSIONS, 0, 4, ApiVersionsRequestData::new);
  }

  @Override
  public void handle(Call call, ApiVersionsRequestData request) {
    call.client().introduce(request.clientSoftwareName());
    var response = new ApiVersionsResponseData();
    served.get().forEach(api -> response.apiKeys().add(advertise(api)));
    call.reply(response);
  }

  /**
   * Answers a version that is newer than any we know in version 0, which every client can read
   * (KIP-511).
   */
  void refuseVersion(Call call) {
    var response = new ApiVersionsResponseData().setErrorCode(Errors.UNSUPPORTED_VERSION.code());
    response.apiKeys().add(advertise(signature()));
    call.reply(response, (short) 0);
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
