package dev.keelson.kafka.routing;

import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import java.util.EnumSet;
import java.util.Set;
import org.apache.kafka.common.protocol.ApiKeys;

/** An API that lists a part of the metadata, and so starts only once that has been confirmed. */
public record ListingApi<R>(Api<R> api, MetadataWaiters waiters) implements Api<R> {
  private static final Set<ApiKeys> LISTING =
      EnumSet.of(
          // These two look up what is to be revoked.
          ApiKeys.ALTER_USER_SCRAM_CREDENTIALS,
          ApiKeys.DELETE_ACLS,
          ApiKeys.DESCRIBE_ACLS,
          ApiKeys.DESCRIBE_CLIENT_QUOTAS,
          ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS,
          ApiKeys.LIST_CONFIG_RESOURCES,
          ApiKeys.LIST_GROUPS,
          ApiKeys.LIST_PARTITION_REASSIGNMENTS);

  /** {@code api} itself, if it lists nothing. */
  public static <R> Api<R> of(Api<R> api, MetadataWaiters waiters) {
    return LISTING.contains(api.signature().key()) ? new ListingApi<>(api, waiters) : api;
  }

  @Override
  public Signature<R> signature() {
    return api.signature();
  }

  @Override
  public long extraWeightBytes(R request) {
    return api.extraWeightBytes(request);
  }

  @Override
  public void handle(Call call, R request) {
    waiters.requireConfirmation(call, () -> call.attempt(() -> api.handle(call, request)));
  }
}
