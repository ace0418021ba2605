package dev.keelson.kafka.security;

import dev.keelson.access.Accounts;
import dev.keelson.access.Credential;
import dev.keelson.access.StoredAccounts;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialDeletion;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialUpsertion;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData.AlterUserScramCredentialsResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.jspecify.annotations.Nullable;

/**
 * Sets and deletes passwords. If one change to a user is invalid, none is made to that user. A
 * password that is replaced for one mechanism is deleted for the other, or it would go on working.
 */
record AlterUsersApi(Cluster cluster, Accounts accounts)
    implements Api<AlterUserScramCredentialsRequestData> {

  private static final int MAX_PLANS = 5;

  @Override
  public Signature<AlterUserScramCredentialsRequestData> signature() {
    return new Signature<>(
        ApiKeys.ALTER_USER_SCRAM_CREDENTIALS, 0, 0, AlterUserScramCredentialsRequestData::new);
  }

  @Override
  public void handle(Call call, AlterUserScramCredentialsRequestData request) {
    Stream<String> users =
        request.deletions().stream()
            .map(ScramCredentialDeletion::name)
            .filter(StoredAccounts::isUserName);
    AccountCommands.overtakeEarlier(
        cluster, call, users, failure -> alter(call, request, failure, MAX_PLANS));
  }

  private void alter(
      Call call, AlterUserScramCredentialsRequestData request, ApiError failure, int plansLeft) {
    var plans = new LinkedHashMap<String, Plan>();
    for (ScramCredentialDeletion deletion : request.deletions()) {
      plans.computeIfAbsent(deletion.name(), user -> plan(call, user, failure)).delete(deletion);
    }
    for (ScramCredentialUpsertion upsertion : request.upsertions()) {
      plans.computeIfAbsent(upsertion.name(), user -> plan(call, user, failure)).put(upsertion);
    }
    // Another request may be setting the other mechanism, and what it has set must stay.
    var deletions = new AccountCommands(cluster, call).onlyIfUnchanged();
    plans.values().stream()
        .filter(plan -> !plan.isRefused())
        .forEach(plan -> plan.outdated().forEach(command -> deletions.add(command, plan::refuse)));
    deletions.run(
        () ->
            call.attempt(
                () -> {
                  if (plansLeft > 1
                      && failure.isSuccess()
                      && plans.values().stream().anyMatch(Plan::isOvertaken)) {
                    alter(call, request, failure, plansLeft - 1);
                  } else {
                    carryOut(call, plans.values());
                  }
                }));
  }

  private void carryOut(Call call, Collection<Plan> plans) {
    var response = new AlterUserScramCredentialsResponseData();
    var commands = new AccountCommands(cluster, call);
    for (Plan plan : plans) {
      response.results().add(plan.result);
      if (!plan.isRefused()) {
        plan.commands.values().forEach(command -> commands.add(command, plan::refuse));
      }
      // A password that is not found may be one whose deletion is still pending.
      if (plan.isMissing() || (!plan.isRefused() && !accounts.credentials(plan.user).isEmpty())) {
        commands.confirmRevocation(plan::notConfirmed);
      } else if (!plan.isRefused()) {
        commands.confirmGrant(plan::refuse);
      }
    }
    commands.run(() -> call.reply(response));
  }

  private Plan plan(Call call, String user, ApiError failure) {
    var plan = new Plan(user);
    if (!call.may(AclOperation.ALTER, ResourceType.CLUSTER, Resource.CLUSTER_NAME)) {
      plan.refuse(new ApiError(Errors.CLUSTER_AUTHORIZATION_FAILED));
    } else if (!StoredAccounts.isUserName(user)) {
      plan.refuse(new ApiError(Errors.UNACCEPTABLE_CREDENTIAL, StoredAccounts.USER_NAME_RULE));
    } else if (failure.isFailure()) {
      plan.refuse(failure);
    }
    return plan;
  }

  private final class Plan {
    final String user;
    final AlterUserScramCredentialsResult result;
    final Map<ScramMechanism, Command> commands = new EnumMap<>(ScramMechanism.class);

    private boolean replaces;

    Plan(String user) {
      this.user = user;
      this.result = new AlterUserScramCredentialsResult().setUser(user);
    }

    void delete(ScramCredentialDeletion deletion) {
      ScramMechanism mechanism = mechanism(deletion.mechanism());
      if (mechanism == null) {
        return;
      }
      if (accounts.isAdministrator(user)) {
        // That would bring back the first password, from the nodes' files.
        String reason = "The administrator cannot be deleted. Change the password instead.";
        refuse(new ApiError(Errors.POLICY_VIOLATION, reason));
      } else if (accounts.credentials(user).stream().noneMatch(c -> c.mechanism() == mechanism)) {
        refuse(new ApiError(Errors.RESOURCE_NOT_FOUND, "The user has no such password."));
      } else {
        commands.put(mechanism, StoredAccounts.delete(user, mechanism));
      }
    }

    void put(ScramCredentialUpsertion wanted) {
      ScramMechanism mechanism = mechanism(wanted.mechanism());
      if (mechanism == null) {
        return;
      }
      int iterations = wanted.iterations();
      if (iterations < mechanism.minIterations() || iterations > mechanism.maxIterations()) {
        String reason =
            "Use %d to %d iterations."
                .formatted(mechanism.minIterations(), mechanism.maxIterations());
        refuse(new ApiError(Errors.UNACCEPTABLE_CREDENTIAL, reason));
      } else if (wanted.saltedPassword().length == 0
          || wanted.salt().length == 0
          || wanted.salt().length > Credential.MAX_SALT_BYTES) {
        refuse(new ApiError(Errors.UNACCEPTABLE_CREDENTIAL, "The salt or the hash is malformed."));
      } else {
        var credential =
            Credential.ofSalted(mechanism, wanted.salt(), wanted.saltedPassword(), iterations);
        commands.put(mechanism, StoredAccounts.put(user, credential));
        replaces |=
            accounts.credentials(user).stream()
                .anyMatch(old -> old.mechanism() == mechanism && !old.equals(credential));
      }
    }

    /** These go first, since a repeat of a request that has been carried out replaces nothing. */
    List<Command> outdated() {
      return accounts.credentials(user).stream()
          .map(Credential::mechanism)
          .filter(mechanism -> replaces && !commands.containsKey(mechanism))
          .map(mechanism -> StoredAccounts.delete(user, mechanism))
          .toList();
    }

    /** Null if this user's changes have been refused, now or before. */
    private @Nullable ScramMechanism mechanism(byte type) {
      for (ScramMechanism mechanism : ScramMechanism.values()) {
        if (mechanism.type() == type) {
          if (commands.containsKey(mechanism)) {
            refuse(new ApiError(Errors.DUPLICATE_RESOURCE, "Change each password only once."));
          }
          return isRefused() ? null : mechanism;
        }
      }
      refuse(new ApiError(Errors.UNSUPPORTED_SASL_MECHANISM));
      return null;
    }

    boolean isOvertaken() {
      return result.errorCode() == Errors.NOT_CONTROLLER.code();
    }

    boolean isMissing() {
      return result.errorCode() == Errors.RESOURCE_NOT_FOUND.code();
    }

    void notConfirmed(ApiError pending) {
      if (isMissing()) {
        result.setErrorCode(Errors.NONE.code());
      }
      refuse(pending);
    }

    boolean isRefused() {
      return result.errorCode() != Errors.NONE.code();
    }

    void refuse(ApiError error) {
      if (!isRefused()) {
        result.setErrorCode(error.error().code()).setErrorMessage(error.message());
      }
    }
  }
}
