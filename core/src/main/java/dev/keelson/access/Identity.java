package dev.keelson.access;

import dev.keelson.cluster.AccountKeys;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * A client that has shown who it is, and the one place where its rights are decided. It is asked
 * for each batch, so it keeps what it has looked up until the accounts change. That is all that a
 * node holds for a device, and it goes with the connection. Any thread may ask.
 */
public final class Identity implements Rights {
  /** {@code account} is null if the claim has been revoked. */
  private record Memo(long version, @Nullable Account account) {}

  private final Accounts accounts;
  private final Claim claim;
  private final @Nullable String stamp;
  private final boolean isAdministrator;
  private volatile Memo memo = new Memo(-1, null);

  Identity(Accounts accounts, Claim claim) {
    this.accounts = accounts;
    this.claim = claim;
    stamp = AccountKeys.fleetOf(claim.user()) == null ? null : claim.user();
    isAdministrator = accounts.isAdministrator(claim.user());
  }

  /** The claim, in the form in which it may be stored. */
  public Claim claim() {
    return stamp != null ? accounts.byKey(claim) : claim.bySalt();
  }

  /** A user's name, or {@code FLEET:DEVICE}. */
  public String user() {
    return claim.user();
  }

  public long expiresMillis() {
    return claim.expiresMillis();
  }

  public boolean isCurrent() {
    return account() != null && !hasExpired();
  }

  /** Whether what the client showed has been changed, revoked, or is no longer trusted. */
  public boolean isRevoked() {
    return account() == null;
  }

  @Override
  public boolean hasLapsed() {
    return !isCurrent();
  }

  public boolean hasExpired() {
    return claim.expiresMillis() != Claim.NEVER && accounts.wallMillis() >= claim.expiresMillis();
  }

  @Override
  public boolean areKnown() {
    return accounts.areConfirmed();
  }

  @Override
  public @Nullable String stamp() {
    return stamp;
  }

  @Override
  public boolean allow(AclOperation operation, ResourceType type, String name) {
    return decide(operation, type, name, Rules.Keys.ALL);
  }

  @Override
  public boolean allowSomeKey(AclOperation operation, String stream) {
    return decide(operation, ResourceType.TOPIC, stream, Rules.Keys.SOME);
  }

  @Override
  public boolean allowSomeKeyOfEveryStream(AclOperation operation) {
    Account account = account();
    return account != null
        && !hasExpired()
        && accounts.areConfirmed()
        && (isAdministrator || account.allowsSomeKeyOfEveryStream(operation));
  }

  @Override
  public boolean allowKey(AclOperation operation, String stream, String key) {
    return decide(operation, ResourceType.TOPIC, stream, Rules.Keys.only(key));
  }

  private boolean decide(AclOperation operation, ResourceType type, String name, Rules.Keys keys) {
    Account account = account();
    if (account == null || hasExpired()) {
      return false;
    }
    // With no controller to confirm the users, the administrator must still be able to recover it.
    if (isAdministrator) {
      return type == ResourceType.CLUSTER || accounts.areConfirmed();
    }
    return accounts.areConfirmed()
        && (type == ResourceType.TOPIC
            ? account.allowsStream(operation, name, accounts.nameForRules(name), keys)
            : account.allows(operation, type, name, keys));
  }

  private @Nullable Account account() {
    Memo known = memo;
    long version = accounts.version();
    if (known.version() != version) {
      known = new Memo(version, accounts.accountIfUpheld(claim));
      memo = known;
    }
    return known.account();
  }
}
