package dev.keelson.kafka.security;

import dev.keelson.access.StoredAccounts;
import dev.keelson.cluster.Cluster;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreateAclsRequestData.AclCreation;
import org.apache.kafka.common.message.CreateAclsResponseData;
import org.apache.kafka.common.message.CreateAclsResponseData.AclCreationResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.CreateAclsRequest;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;

/** Adds access rules. */
record CreateAclsApi(Cluster cluster) implements Api<CreateAclsRequestData> {
  @Override
  public Signature<CreateAclsRequestData> signature() {
    return new Signature<>(ApiKeys.CREATE_ACLS, 1, 3, CreateAclsRequestData::new);
  }

  @Override
  public void handle(Call call, CreateAclsRequestData request) {
    boolean allowed = call.may(AclOperation.ALTER, ResourceType.CLUSTER, Resource.CLUSTER_NAME);
    var response = new CreateAclsResponseData();
    var commands = new AccountCommands(cluster, call);
    for (AclCreation creation : request.creations()) {
      var result = new AclCreationResult();
      response.results().add(result);
      Consumer<ApiError> refuse =
          error -> {
            if (result.errorCode() == Errors.NONE.code()) {
              result.setErrorCode(error.error().code()).setErrorMessage(error.message());
            }
          };
      if (allowed) {
        plan(creation, commands, refuse);
      } else {
        refuse.accept(new ApiError(Errors.CLUSTER_AUTHORIZATION_FAILED));
      }
    }
    call.holdLaterRequests();
    commands.run(() -> call.reply(response));
  }

  private static void plan(
      AclCreation creation, AccountCommands commands, Consumer<ApiError> refuse) {
    AclBinding rule;
    try {
      rule = CreateAclsRequest.aclBinding(creation);
    } catch (IllegalArgumentException onlyFitForAFilter) {
      refuse.accept(new ApiError(Errors.INVALID_REQUEST, onlyFitForAFilter.getMessage()));
      return;
    }
    String fault = StoredAccounts.fault(rule);
    if (fault == null) {
      commands.add(StoredAccounts.put(rule), refuse);
      if (rule.entry().permissionType() == AclPermissionType.DENY) {
        commands.confirmRevocation(refuse);
      } else {
        commands.confirmGrant(refuse);
      }
    } else {
      refuse.accept(new ApiError(Errors.INVALID_REQUEST, fault));
    }
  }
}
