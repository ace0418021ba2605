package dev.keelson.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.access.Accounts;
import dev.keelson.access.Credential;
import dev.keelson.access.Identity;
import dev.keelson.door.Confirmations;
import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.http.network.Permission;
import dev.keelson.security.Passwords;
import java.util.Base64;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Admits the cluster's users, by Basic authentication (RFC 7617), to what their rules allow. */
public record PasswordAuthorizer(
    Accounts accounts, Passwords passwords, Confirmations confirmations) implements HttpAuthorizer {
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
    String user = claim.substring(0, colon);
    String password = claim.substring(colon + 1);
    if (needed.equals(Permission.TO_FOUND) && accounts.hasNoCluster()) {
      passwords.checkFounder(user, password, finding -> done.accept(decideOnFounder(finding)));
      return;
    }
    List<Credential> known = accounts.credentials(user);
    passwords.check(
        user,
        password,
        finding -> {
          switch (finding) {
            case Passwords.Right(var identity) when holds(identity, needed) ->
                done.accept(
                    new Admitted(
                        user, more -> holds(identity, more), () -> holds(identity, needed)));
            case Passwords.Right _ when !accounts.areConfirmed() -> done.accept(new Busy());
            case Passwords.Right(var identity) ->
                refuse(new Forbidden(user), () -> !holds(identity, needed), done);
            case Passwords.Wrong() ->
                refuse(new Unidentified(), () -> accounts.credentials(user).equals(known), done);
            case Passwords.NotNow() -> done.accept(new Busy());
          }
        });
  }

  /** With no cluster there is no metadata, and so none that could be stale. */
  private static Decision decideOnFounder(Passwords.Finding finding) {
    return switch (finding) {
      case Passwords.Right(var founder) ->
          new Admitted(founder.user(), Permission.TO_FOUND::equals);
      case Passwords.Wrong() -> new Unidentified();
      case Passwords.NotNow() -> new Busy();
    };
  }

  private void refuse(Decision refusal, BooleanSupplier stillRefuses, Consumer<Decision> done) {
    confirmations.ofRefusal(stillRefuses, isFinal -> done.accept(isFinal ? refusal : new Busy()));
  }

  private boolean holds(Identity identity, Permission needed) {
    return switch (needed) {
      case Permission.None() -> true;
      case Permission.OnCluster(var operation) ->
          accounts.allows(identity, operation, ResourceType.CLUSTER, Resource.CLUSTER_NAME);
      case Permission.OnStream(var operation, String name) ->
          accounts.allows(identity, operation, ResourceType.TOPIC, name);
      case Permission.OnGroup(var operation, String name) ->
          accounts.allows(identity, operation, ResourceType.GROUP, name);
      case Permission.Either(var first, var second) ->
          holds(identity, first) || holds(identity, second);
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
