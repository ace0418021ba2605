package dev.keelson.kafka.security;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Quota;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.quota.Quotas;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterClientQuotasRequestData.EntityData;
import org.apache.kafka.common.message.AlterClientQuotasRequestData.EntryData;
import org.apache.kafka.common.message.AlterClientQuotasRequestData.OpData;
import org.apache.kafka.common.message.AlterClientQuotasResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.requests.ApiError;
import org.jspecify.annotations.Nullable;

/** Sets and removes users' quotas. All the changes to one user are made together, or none. */
public record AlterClientQuotasApi(Cluster cluster) implements Api<AlterClientQuotasRequestData> {
  @Override
  public Signature<AlterClientQuotasRequestData> signature() {
    return new Signature<>(ApiKeys.ALTER_CLIENT_QUOTAS, 0, 1, AlterClientQuotasRequestData::new);
  }

  @Override
  public void handle(Call call, AlterClientQuotasRequestData request) {
    var response = new AlterClientQuotasResponseData();
    var commands = new AccountCommands(cluster, call);
    boolean allowed = call.mayOnCluster(AclOperation.ALTER_CONFIGS);
    for (EntryData entry : request.entries()) {
      var result = new AlterClientQuotasResponseData.EntryData().setErrorMessage(null);
      for (EntityData part : entry.entity()) {
        var echo = new AlterClientQuotasResponseData.EntityData().setEntityType(part.entityType());
        result.entity().add(echo.setEntityName(part.entityName()));
      }
      response.entries().add(result);
      try {
        if (!allowed) {
          throw Errors.CLUSTER_AUTHORIZATION_FAILED.exception();
        }
        Command command = commandFor(userOf(entry.entity()), entry.ops());
        if (!request.validateOnly()) {
          commands.add(command, error -> refuse(result, error));
        }
      } catch (ApiException refusal) {
        refuse(result, ApiError.fromThrowable(refusal));
      }
    }
    call.holdLaterRequests();
    commands.run(() -> call.reply(response));
  }

  private static String userOf(List<EntityData> entity) {
    if (entity.size() != 1 || !entity.getFirst().entityType().equals(ClientQuotaEntity.USER)) {
      throw new InvalidRequestException(
          "Keelson has quotas for users only, and not for client ids or addresses.");
    }
    String user = Objects.requireNonNullElse(entity.getFirst().entityName(), Quota.DEFAULT_USER);
    refuseIf(Quotas.objectionToUser(user));
    return user;
  }

  private static Command commandFor(String user, List<OpData> operations) {
    var limits = new EnumMap<Quota, Double>(Quota.class);
    var removed = new ArrayList<Quota>();
    var named = EnumSet.noneOf(Quota.class);
    for (OpData operation : operations) {
      Quota quota = Quota.named(operation.key());
      if (quota == null) {
        throw new InvalidRequestException("The quotas are " + List.of(Quota.values()) + ".");
      } else if (!named.add(quota)) {
        throw new InvalidRequestException(quota + " is given more than once.");
      } else if (operation.remove()) {
        removed.add(quota);
      } else {
        refuseIf(Quotas.objectionToLimit(quota, operation.value()));
        limits.put(quota, operation.value());
      }
    }
    return new Command.AlterQuotas(user, limits, removed);
  }

  private static void refuseIf(@Nullable String objection) {
    if (objection != null) {
      throw new InvalidRequestException(objection);
    }
  }

  private static void refuse(AlterClientQuotasResponseData.EntryData result, ApiError error) {
    result.setErrorCode(error.error().code()).setErrorMessage(error.message());
  }
}
