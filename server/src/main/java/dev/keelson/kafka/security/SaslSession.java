package dev.keelson.kafka.security;

import dev.keelson.access.Identity;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.security.ScramExchange;
import io.netty.util.AttributeKey;

/** How far one connection has come in signing in. */
final class SaslSession {
  sealed interface Stage {}

  record AwaitingHandshake() implements Stage {}

  record Authenticating(ScramExchange exchange) implements Stage {}

  record SignedIn(Identity identity) implements Stage {}

  static final AttributeKey<SaslSession> KEY = AttributeKey.valueOf(SaslSession.class, "session");

  private final Runnable onSignIn;
  private volatile Stage stage = new AwaitingHandshake();
  private int admissionChecks;

  SaslSession(Runnable onSignIn) {
    this.onSignIn = onSignIn;
  }

  static SaslSession of(ClientContext client) {
    return client.state(KEY, _ -> new SaslSession(() -> {}));
  }

  Stage stage() {
    return stage;
  }

  void beginAuthentication(ScramExchange exchange) {
    stage = new Authenticating(exchange);
  }

  void signIn(ClientContext client, Identity identity) {
    stage = new SignedIn(identity);
    client.signIn(identity.user());
    onSignIn.run();
  }

  /** Counts one more check of a request that came before sign-in, and returns the total. */
  int countAdmissionCheck() {
    return ++admissionChecks;
  }
}
