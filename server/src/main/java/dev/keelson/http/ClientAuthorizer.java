package dev.keelson.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.access.Identity;
import dev.keelson.access.Rights;
import dev.keelson.door.Confirmations;
import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.http.network.Permission;
import dev.keelson.security.SignIn;
import dev.keelson.security.SignIn.Admitted;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.Base64;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * Admits one connection's requests to what their sender's rules allow. A request is from whoever
 * its Authorization header shows (Basic, RFC 7617, or Bearer, RFC 6750), and without one from the
 * device whose certificate the connection has.
 */
public final class ClientAuthorizer implements HttpAuthorizer {
  private static final String BASIC = "Basic ";
  private static final String BEARER = "Bearer ";

  private final SignIn signIn;
  private final Confirmations confirmations;
  private final Channel channel;
  private final String address;

  /** The sender of the latest request, if that is a device. */
  private volatile @Nullable Identity device;

  public ClientAuthorizer(SignIn signIn, Confirmations confirmations, Channel channel) {
    this.signIn = signIn;
    this.confirmations = confirmations;
    this.channel = channel;
    address = channel.remoteAddress() instanceof InetSocketAddress from ? from.getHostString() : "";
  }

  @Override
  public void admit(@Nullable String authorization, Permission needed, Consumer<Decision> done) {
    Consumer<SignIn.Finding> decide = finding -> decide(finding, needed, done);
    if (needed instanceof Permission.None) {
      done.accept(new Admitted(""));
    } else if (authorization == null) {
      decide(signIn.byCertificate(channel), needed, done);
    } else if (hasScheme(authorization, BEARER)) {
      signIn.byToken(authorization.substring(BEARER.length()).strip(), decide);
    } else {
      String[] claim = decodeBasic(authorization).split(":", 2);
      if (claim.length < 2) {
        done.accept(new Unidentified());
      } else if (needed.equals(Permission.TO_FOUND) && signIn.accounts().hasNoCluster()) {
        signIn.asFounder(claim[0], claim[1], decide);
      } else {
        signIn.bySecret(claim[0], claim[1], address, decide);
      }
    }
  }

  private void decide(
      SignIn.@Nullable Finding finding, Permission needed, Consumer<Decision> done) {
    switch (finding) {
      // A browser must be asked for the administrator's password even while nothing is confirmed.
      case null -> {
        if (needed instanceof Permission.OnCluster) {
          done.accept(new Unidentified());
        } else {
          signIn.mayChallenge(channel, is -> done.accept(is ? new Unidentified() : new Busy(true)));
        }
      }
      case SignIn.Admitted(var identity) when holds(identity, needed) -> {
        watch(identity);
        done.accept(
            new Admitted(
                identity.user(),
                more -> holds(identity, more),
                () -> holds(identity, needed),
                identity));
      }
      case SignIn.Admitted(var identity) when identity.hasExpired() ->
          done.accept(refusalOf(identity));
      case SignIn.Admitted _ when !signIn.accounts().areConfirmed() -> done.accept(new Busy());
      case SignIn.Admitted(var identity) -> {
        watch(identity);
        confirmations.ofRefusal(
            () -> !holds(identity, needed),
            isFinal -> done.accept(isFinal ? refusalOf(identity) : new Busy()));
      }
      case SignIn.Refused(String reason) -> done.accept(new Unidentified(reason));
      case SignIn.NotNow() -> done.accept(new Busy());
    }
  }

  private static Decision refusalOf(Identity identity) {
    return identity.hasLapsed() ? new Unidentified(Rights.LAPSED) : new Forbidden(identity.user());
  }

  /** A revoked device loses its connection. One whose token has only expired may send a new one. */
  private void watch(Identity sender) {
    boolean isFirst = device == null;
    device = sender.stamp() == null ? null : sender;
    if (isFirst && device != null) {
      signIn.watch(channel, this::mayStay, channel::close);
    }
  }

  private boolean mayStay() {
    Identity last = device;
    return last == null || !last.isRevoked();
  }

  private static boolean holds(Identity identity, Permission needed) {
    return switch (needed) {
      case Permission.None() -> true;
      case Permission.OnCluster(var operation) ->
          identity.allow(operation, ResourceType.CLUSTER, Resource.CLUSTER_NAME);
      // The front door checks the key of each message.
      case Permission.OnStream(var operation, String name) when operation == AclOperation.WRITE ->
          identity.allowSomeKey(operation, name);
      case Permission.OnStream(var operation, String name) ->
          identity.allow(operation, ResourceType.TOPIC, name);
      case Permission.OnKey(var operation, String stream, var key) ->
          key == null
              ? identity.allowSomeKey(operation, stream)
              : identity.allowKey(operation, stream, key);
      case Permission.OnGroup(var operation, String name) ->
          identity.allow(operation, ResourceType.GROUP, name);
      case Permission.Either(var first, var second) ->
          holds(identity, first) || holds(identity, second);
    };
  }

  private static boolean hasScheme(String header, String scheme) {
    return header.regionMatches(true, 0, scheme, 0, scheme.length());
  }

  /** Returns {@code USER:PASSWORD}, or an empty string if the header is not valid. */
  private static String decodeBasic(String header) {
    try {
      return hasScheme(header, BASIC)
          ? new String(Base64.getDecoder().decode(header.substring(BASIC.length()).strip()), UTF_8)
          : "";
    } catch (IllegalArgumentException malformed) {
      return "";
    }
  }
}
