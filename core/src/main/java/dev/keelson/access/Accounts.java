package dev.keelson.access;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.keelson.cluster.AccountKeys;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.ReturnedStreams;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.jspecify.annotations.Nullable;

/**
 * The users, fleets and rules in this node's copy of the metadata. Each user is decoded when first
 * needed after a change, so that no change costs time in proportion to the number of users. Any
 * loop may ask. What is decoded in the middle of a change is kept only under the old version.
 */
public final class Accounts {
  private record Trusted(Rules rules, Map<Long, Long> anchors) {
    static final Trusted NOBODY = new Trusted(Rules.NONE, Map.of());
  }

  /** What has been decoded of one version of the metadata. It has nothing for each device. */
  private record Decoded(
      long version,
      Rules everyones,
      SortedMap<String, Fleet> fleets,
      Map<String, Trusted> byFleet,
      Map<String, Account> byUser) {}

  private record PublishedKeys(long changes, Set<Long> keys) {}

  /** A key that another node has trusted, and that this one did not have. */
  private record MissedKey(String address, boolean wasLookedFor) {}

  private final Map<Long, MissedKey> missedKeys = new ConcurrentHashMap<>();
  private final Cluster cluster;
  private final Administrator administrator;
  private final LongSupplier wallMillis;
  private volatile PublishedKeys published = new PublishedKeys(0, Set.of());
  private volatile Decoded decoded =
      new Decoded(-1, Rules.NONE, new TreeMap<>(), Map.of(), Map.of());

  public Accounts(Cluster cluster, Administrator administrator, LongSupplier wallMillis) {
    this.cluster = cluster;
    this.administrator = administrator;
    this.wallMillis = wallMillis;
    cluster.setMergeRules(
        new AccountKeys.MergeRules(
            administrator.name(),
            administrator.firstCredentials().getFirst().saltAnchor(),
            Fleet::sharedPartOf));
  }

  /** Changes whenever a user, a fleet, a rule or a revocation may have. */
  public long version() {
    return cluster.metadata().accountsVersion() + published.changes();
  }

  /** Says which keys the fleets' issuers publish now: see {@link Claim}. Only one thread calls. */
  public void setPublishedKeys(Set<Long> keys) {
    PublishedKeys before = published;
    if (!keys.equals(before.keys())) {
      published = new PublishedKeys(before.changes() + 1, keys);
    }
  }

  /**
   * Whether this node cannot tell if a stored claim's key is withdrawn or is new. Its issuer is
   * then asked.
   */
  public boolean isKeyInDoubt(Claim claim) {
    long key = claim.publishedKey();
    Fleet fleet = fleets().get(requireNonNullElse(AccountKeys.fleetOf(claim.user()), ""));
    Fleet.Tokens tokens = fleet == null ? null : fleet.tokens();
    if (key == 0 || tokens == null || published.keys().contains(key)) {
      return false;
    }
    return tokens.keys().stream()
        .filter(address -> tokens.anchorOf(address) == claim.anchor())
        .anyMatch(
            address ->
                !missedKeys
                    .computeIfAbsent(key, _ -> new MissedKey(address, false))
                    .wasLookedFor());
  }

  /** The keys in doubt that a fetch from this address would settle, if it began now. */
  public List<Long> keysInDoubtAt(String address) {
    var open = new MissedKey(address, false);
    return missedKeys.keySet().stream().filter(key -> open.equals(missedKeys.get(key))).toList();
  }

  /** Follows {@link #setPublishedKeys}, after such a fetch. */
  public void onLookedFor(String address, List<Long> keys) {
    keys.forEach(key -> missedKeys.put(key, new MissedKey(address, true)));
  }

  /** The time by which certificates and tokens expire. */
  public long wallMillis() {
    return wallMillis.getAsLong();
  }

  public SortedMap<String, Fleet> fleets() {
    return decoded().fleets();
  }

  /**
   * Whether this node knows the users yet. Before it has joined the cluster it would refuse good
   * passwords, and accept old ones.
   */
  public boolean areKnown() {
    return cluster.metadata().node(cluster.self()) != null
        && (cluster.isSyncedWithController() || !cluster.isRestoring());
  }

  /** Whether this node may act for users. A node that has been removed hears of no revocation. */
  public boolean areConfirmed() {
    return cluster.hasAllRevocations() && areKnown();
  }

  /** Whether this node is still waiting to be told of a cluster, or to found or restore one. */
  public boolean hasNoCluster() {
    return cluster.metadata().clusterId() == 0 || cluster.isRestoring();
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
    return account(user).credentials();
  }

  /** The same, but it keeps nothing, for a walk over all users. Any thread may call. */
  public List<Credential> readCredentials(String user) {
    List<Credential> stored = StoredAccounts.credentials(cluster.metadata(), user);
    return stored.isEmpty() && isAdministrator(user) ? administrator.firstCredentials() : stored;
  }

  /** For a claim that has been proved, on this node or another. */
  public Identity identify(Claim claim) {
    return new Identity(this, claim);
  }

  /** Null if the claim has been revoked, or what it rests on is no longer trusted. */
  @Nullable Account accountIfUpheld(Claim claim) {
    Account account = account(claim.user());
    String fleet = AccountKeys.fleetOf(claim.user());
    boolean isUpheld =
        fleet == null
            ? account.credentials().stream().anyMatch(claim::restsOn)
            : trusted(decoded(), fleet).anchors().containsKey(claim.anchor())
                && (claim.publishedKey() == 0 || published.keys().contains(claim.publishedKey()))
                && !Revocation.anyCovers(claim, fleet, cluster.metadata());
    return isUpheld ? account : null;
  }

  /** Whether the user is a device all of whose credentials are revoked, future ones included. */
  public boolean isRevokedByName(String user) {
    return areConfirmed() && Revocation.coversAllOf(user, cluster.metadata());
  }

  /** Whether a rule lets the user create or configure a topic, whatever its name. */
  public boolean managesSomeTopic(String user) {
    return account(user).isGranted(Rules::managesSomeTopic);
  }

  /** Whether the user may read or write a topic, whatever its name. */
  public boolean usesSomeTopic(String user) {
    return isAdministrator(user) || account(user).isGranted(Rules::usesSomeTopic);
  }

  /** What the present rules let a user do with streams. The user need not be signed in. */
  public Rights streamRightsOf(String user) {
    if (isAdministrator(user)) {
      return Rights.ALL;
    }
    Account account = account(user);
    return new Rights() {
      @Override
      public boolean allow(AclOperation operation, ResourceType type, String name) {
        return type == ResourceType.TOPIC
            && account.allowsStream(operation, name, nameForRules(name), Rules.Keys.ALL);
      }

      @Override
      public boolean allowSomeKey(AclOperation operation, String stream) {
        return account.allowsStream(operation, stream, nameForRules(stream), Rules.Keys.SOME);
      }

      @Override
      public boolean allowSomeKeyOfEveryStream(AclOperation operation) {
        return account.allowsSomeKeyOfEveryStream(operation);
      }
    };
  }

  /** The topics that a user may describe under the present rules. Any thread may use the test. */
  public Predicate<String> topicsVisibleTo(String user) {
    Account account = account(user);
    return name ->
        isAdministrator(user)
            || account.allowsStream(
                AclOperation.DESCRIBE, name, nameForRules(name), Rules.Keys.ALL);
  }

  /**
   * A device's claim, as one that outlives a renewal of its authority or a restatement of its key.
   */
  Claim byKey(Claim claim) {
    String fleet = requireNonNull(AccountKeys.fleetOf(claim.user()));
    Long anchor = trusted(decoded(), fleet).anchors().get(claim.anchor());
    return anchor != null ? claim.restingOn(anchor) : claim;
  }

  String nameForRules(String topic) {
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

  private Account account(String user) {
    Decoded now = decoded();
    String fleet = AccountKeys.fleetOf(user);
    if (fleet != null) {
      String device = user.substring(fleet.length() + 1);
      return new Account(
          List.of(), rulesOf(user), trusted(now, fleet).rules(), now.everyones(), device);
    }
    Account account = now.byUser().get(user);
    if (account == null) {
      account =
          new Account(readCredentials(user), rulesOf(user), Rules.NONE, now.everyones(), null);
      if (!account.credentials().isEmpty()) {
        now.byUser().put(user, account);
      }
    }
    return account;
  }

  private Trusted trusted(Decoded now, String name) {
    Fleet fleet = now.fleets().get(name);
    Trusted trusted = now.byFleet().get(name);
    if (trusted == null && fleet != null) {
      trusted = new Trusted(rulesOf(AccountKeys.anyDevice(name)), fleet.anchors());
      now.byFleet().put(name, trusted);
    }
    return requireNonNullElse(trusted, Trusted.NOBODY);
  }

  private Decoded decoded() {
    // Read once: a slow loop may put back what it decoded of an older version.
    Decoded known = decoded;
    return known.version() == version() ? known : startOver();
  }

  private Decoded startOver() {
    long version = version();
    var fleets = new TreeMap<String, Fleet>();
    cluster
        .metadata()
        .values(Fleet.STORED.prefix())
        .forEach((key, value) -> fleets.put(Fleet.nameIn(key), Fleet.STORED.decode(value)));
    var fresh =
        new Decoded(
            version,
            rulesOf(AccountKeys.EVERYONE),
            Collections.unmodifiableSortedMap(fleets),
            new ConcurrentHashMap<>(),
            new ConcurrentHashMap<>());
    decoded = fresh;
    return fresh;
  }

  private Rules rulesOf(String user) {
    return Rules.of(StoredAccounts.rules(cluster.metadata(), user));
  }
}
