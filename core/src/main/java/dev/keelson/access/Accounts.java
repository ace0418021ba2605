package dev.keelson.access;

import dev.keelson.cluster.AuditLog;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.ReturnedStreams;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;

/**
 * The users and rules in this node's copy of the metadata. Each user is decoded when first needed
 * after a change, so that no change costs time in proportion to the number of users. Any loop may
 * ask. What is decoded in the middle of a change is kept only under the old version.
 */
public final class Accounts {
  private record Account(List<Credential> credentials, Rules own, Rules everyones) {
    boolean allows(AclOperation operation, ResourceType type, String name) {
      // A rule for every stream must not open the audit log.
      if (operation == AclOperation.READ
          && type == ResourceType.TOPIC
          && name.equals(AuditLog.TOPIC)) {
        return allows(AclOperation.ALTER, ResourceType.CLUSTER, Resource.CLUSTER_NAME);
      }
      Rules.Ruling ruling = own.on(operation, type, name);
      return ruling.and(everyones.on(operation, type, name)) == Rules.Ruling.ALLOW;
    }
  }

  /** What has been decoded of one version of the metadata. */
  private record Decoded(long version, Rules everyones, Map<String, Account> byUser) {}

  private final Cluster cluster;
  private final Administrator administrator;
  private volatile Decoded decoded = new Decoded(-1, new Rules(List.of()), Map.of());

  public Accounts(Cluster cluster, Administrator administrator) {

    this.cluster = cluster;
    this.administrator = administrator;
  }

  /**
   * Whether this node knows the users yet. Before it has joined the cluster it would refuse good
   * passwords, and accept old ones.
   */
  public boolean areKnown() {
    return cluster.metadata().node(cluster.self()) != null;
  }

  /**
   * Whether this node may act for users. What it has from its disk may lack a revocation, until the
   * controller has answered this process. A node that has been removed hears of none.
   */
  public boolean areConfirmed() {
    return cluster.isSyncedWithController() && areKnown();
  }

  /** Whether this node is still waiting to be told of a cluster, or to found one. */
  public boolean hasNoCluster() {
    return cluster.metadata().clusterId() == 0;
  }

  public boolean isAdministrator(String user) {
    return user.equals(administrator.name());
  }

  public List<String> users() {
    var stored = StoredAccounts.users(cluster.metadata()).stream();
    return Stream.concat(Stream.of(administrator.name()), stored).distinct().toList();
  }

  /** Empty if the user has no password. A stranger may choose the name, so it is then not kept. */
  public List<Credential> credentials(String user) {
    return account(user, false).credentials();
  }

  public List<AclBinding> rules(AclBindingFilter filter) {
    var candidates =
        StoredAccounts.rulesOfPrincipal(cluster.metadata(), filter.entryFilter().principal());
    return candidates.stream().filter(filter::matches).toList();
  }

  /** A user who has shown a password. That lapses when the password is changed or deleted. */
  public Identity identify(String user, Credential password) {
    return new Identity(user, () -> credentials(user).contains(password));
  }

  /**
   * The one place where a right is decided. The rules hold whether or not the user has a password.
   */
  public boolean allows(Identity identity, AclOperation operation, ResourceType type, String name) {
    if (!identity.isCurrent()) {
      return false;
    }
    String judged = type == ResourceType.TOPIC ? nameForRules(name) : name;
    // With no controller to confirm the users, the administrator must still be able to recover it.
    return isAdministrator(identity.user())
        ? type == ResourceType.CLUSTER || areConfirmed()
        : areConfirmed() && account(identity.user(), true).allows(operation, type, judged);
  }

  /** Whether a rule lets the user create or configure a topic, whatever its name. */
  public boolean managesSomeTopic(String user) {
    Account account = account(user, false);
    return account.own().managesSomeTopic() || account.everyones().managesSomeTopic();
  }

  /** The topics that a user may describe under the present rules. Any thread may use the test. */
  public Predicate<String> topicsVisibleTo(String user) {
    Account account = account(user, false);
    return name ->
        isAdministrator(user)
            || account.allows(AclOperation.DESCRIBE, ResourceType.TOPIC, nameForRules(name));
  }

  private String nameForRules(String topic) {
    return ReturnedStreams.nameForRules(topic, cluster.metadata());
  }

  /** What a claim to be {@code user} is checked against: a decoy, if there is nothing real. */
  public Credential challenge(String user, ScramMechanism mechanism) {
    for (Credential credential : credentials(user)) {
      if (credential.mechanism() == mechanism) {
        return credential;
      }
    }
    return administrator.firstCredentials().get(mechanism.ordinal()).decoyFor(user);
  }

  private Account account(String user, boolean isProven) {
    // Read once: a slow loop may put back what it decoded of an older version.
    Decoded known = decoded;
    Decoded now = known.version() == cluster.metadata().contentVersion() ? known : startOver();
    Account account = now.byUser().get(user);
    if (account == null) {
      account = decode(user, now.everyones());
      if (isProven || !account.credentials().isEmpty()) {
        now.byUser().put(user, account);
      }
    }
    return account;
  }

  private Decoded startOver() {
    long version = cluster.metadata().contentVersion();
    var everyones = new Rules(StoredAccounts.rules(cluster.metadata(), StoredAccounts.EVERYONE));
    var fresh = new Decoded(version, everyones, new ConcurrentHashMap<>());
    decoded = fresh;
    return fresh;
  }

  private Account decode(String user, Rules everyones) {
    List<Credential> credentials = StoredAccounts.credentials(cluster.metadata(), user);
    if (credentials.isEmpty() && isAdministrator(user)) {
      credentials = administrator.firstCredentials();
    }
    return new Account(
        credentials, new Rules(StoredAccounts.rules(cluster.metadata(), user)), everyones);
  }
}
