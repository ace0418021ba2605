package dev.keelson.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.http.network.Permission;
import dev.keelson.security.Accounts;
import dev.keelson.security.Identity;
import dev.keelson.security.Passwords;
import java.util.Base64;
import java.util.function.Consumer;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Admits the cluster's users, by Basic authentication (RFC 7617), to what their rules allow. */
public record PasswordAuthorizer(Accounts accounts, Passwords passwords) implements HttpAuthorizer {
  private static final String SCHEME = "Basic ";

  @Override
  public void admit(@Nullable String authorization, Permission needed, Consumer<Decision> done) {
    if (needed instanceof Permission.None) {
      done.accept(new Admitted(""));
      return;
    }
    String claim = decode(authorization);
    int colon = claim.indexOf(':');
    if (colon < 0) {
      done.accept(new Unidentified());
      return;
    }
    if (needed.equals(Permission.TO_FOUND) && accounts.hasNoCluster()) {
      passwords.checkFounder(
          claim.substring(0, colon),
          claim.substring(colon + 1),
          finding ->
              done.accept(
                  finding instanceof Passwords.Right(var founder)
                      ? new Admitted(founder.user(), needed::equals)
                      : decide(finding, needed)));
      return;
    }
    passwords.check(
        claim.substring(0, colon),
        claim.substring(colon + 1),
        finding -> done.accept(decide(finding, needed)));
  }

  private Decision decide(Passwords.Finding finding, Permission needed) {
    return switch (finding) {
      case Passwords.Right(var identity) when !mayDecide(identity.user(), needed) -> new Busy();
      case Passwords.Right(var identity) when holds(identity, needed) ->
          new Admitted(
              identity.user(),
              more -> holds(identity, more),
              () -> holds(identity, needed),
              accounts::mayLackGrants);
      case Passwords.Right(var identity) ->
          accounts.mayLackGrants() ? new Busy() : new Forbidden(identity.user());
      case Passwords.Wrong() -> accounts.mayLackPasswords() ? new Busy() : new Unidentified();
      case Passwords.NotNow() -> new Busy();
    };
  }

  /**
   * With no controller to confirm the users, the administrator must still be able to recover it.
   */
  private boolean mayDecide(String user, Permission needed) {
    return accounts.areConfirmed()
        || (accounts.isAdministrator(user) && needed instanceof Permission.OnCluster);
  }

  private boolean holds(Identity identity, Permission needed) {
    return mayDecide(identity.user(), needed)
        && accounts.isCurrent(identity)
        && allows(identity.user(), needed);
  }

  private boolean allows(String user, Permission needed) {
    return switch (needed) {
      case Permission.None() -> true;
      case Permission.OnCluster(var operation) ->
          accounts.allows(user, operation, ResourceType.CLUSTER, Resource.CLUSTER_NAME);
      case Permission.OnStream(var operation, String name) ->
          accounts.allows(user, operation, ResourceType.TOPIC, name);
      case Permission.OnGroup(var operation, String name) ->
          accounts.allows(user, operation, ResourceType.GROUP, name);
      case Permission.Either(var first, var second) -> allows(user, first) || allows(user, second);
    };
  }

  /**
   * Returns {@code USER:PASSWORD}, or an empty string if the header is not valid Basic
   * authentication.
   */
  private static String decode(@Nullable String header) {
    if (header == null || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      return "";
    }
    try {
      return new String(
          Base64.getDecoder().decode(header.substring(SCHEME.length()).strip()), UTF_8);
    } catch (IllegalArgumentException malformed) {
      return "";
    }
  }
}
