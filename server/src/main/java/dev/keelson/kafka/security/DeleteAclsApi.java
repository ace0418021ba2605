package dev.keelson.kafka.security;

import dev.keelson.cluster.Cluster;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.security.Accounts;
import dev.keelson.security.StoredAccounts;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AccessControlEntryFilter;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData.DeleteAclsFilter;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.message.DeleteAclsResponseData.DeleteAclsFilterResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.DeleteAclsResponse;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Deletes the access rules that match some filters. */
record DeleteAclsApi(Cluster cluster, Accounts accounts) implements Api<DeleteAclsRequestData> {
  @Override
  public Signature<DeleteAclsRequestData> signature() {
    return new Signature<>(ApiKeys.DELETE_ACLS, 1, 3, DeleteAclsRequestData::new);
  }

  @Override
  public void handle(Call call, DeleteAclsRequestData request) {
    boolean allowed = call.may(AclOperation.ALTER, ResourceType.CLUSTER, Resource.CLUSTER_NAME);
    var response = new DeleteAclsResponseData();
    var commands = new AccountCommands(cluster, call);
    for (DeleteAclsFilter filter : request.filters()) {
      var result = new DeleteAclsFilterResult();
      response.filterResults().add(result);
      if (!allowed) {
        result.setErrorCode(Errors.CLUSTER_AUTHORIZATION_FAILED.code());
        continue;
      }
      for (AclBinding rule : accounts.rules(parse(filter))) {
        var match = DeleteAclsResponse.matchingAcl(rule, ApiError.NONE);
        result.matchingAcls().add(match);
        commands.add(
            StoredAccounts.delete(rule),
            error -> match.setErrorCode(error.error().code()).setErrorMessage(error.message()));
      }
      // The rule may be on its way to the controller, from a client that has given it up.
      AclBinding absent = result.matchingAcls().isEmpty() ? onlyRuleOf(parse(filter)) : null;
      if (absent != null) {
        commands.add(
            StoredAccounts.delete(absent),
            () -> result.matchingAcls().add(DeleteAclsResponse.matchingAcl(absent, ApiError.NONE)),
            error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
      }
      // Also with no match, which is what a request that is repeated finds.
      commands.confirmRevocation(
          error -> {
            if (result.errorCode() == Errors.NONE.code()
                && result.matchingAcls().stream()
                    .allMatch(match -> match.errorCode() == Errors.NONE.code())) {
              result.setErrorCode(error.error().code()).setErrorMessage(error.message());
            }
          });
    }
    call.holdLaterRequests();
    commands.run(() -> call.reply(response));
  }

  /** Null unless exactly one rule that can be kept would match. */
  private static @Nullable AclBinding onlyRuleOf(AclBindingFilter filter) {
    if (!filter.matchesAtMostOne() || !filter.patternFilter().patternType().isSpecific()) {
      return null;
    }
    ResourcePatternFilter pattern = filter.patternFilter();
    AccessControlEntryFilter entry = filter.entryFilter();
    var rule =
        new AclBinding(
            new ResourcePattern(pattern.resourceType(), pattern.name(), pattern.patternType()),
            new AccessControlEntry(
                entry.principal(), entry.host(), entry.operation(), entry.permissionType()));
    return StoredAccounts.fault(rule) == null ? rule : null;
  }

  private static AclBindingFilter parse(DeleteAclsFilter filter) {
    return new AclBindingFilter(
        new ResourcePatternFilter(
            ResourceType.fromCode(filter.resourceTypeFilter()),
            filter.resourceNameFilter(),
            PatternType.fromCode(filter.patternTypeFilter())),
        new AccessControlEntryFilter(
            filter.principalFilter(),
            filter.hostFilter(),
            AclOperation.fromCode(filter.operation()),
            AclPermissionType.fromCode(filter.permissionType())));
  }
}
