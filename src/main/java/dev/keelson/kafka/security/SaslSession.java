package dev.keelson.kafka.security;

import dev.keelson.kafka.network.ClientContext;
import dev.keelson.security.Identity;
import dev.keelson.security.ScramExchange;
import io.netty.util.AttributeKey;

/** How far one connection has come in signing in. */
final class SaslSession {
  sealed interface Stage {}

  record Stranger() implements Stage {}

  record Proving(ScramExchange exchange) implements Stage {}

  record SignedIn(Identity identity) implements Stage {}

  static final AttributeKey<SaslSession> KEY = AttributeKey.valueOf(SaslSession.class, "session");

  final Runnable onSignIn;
  Stage stage = new Stranger();
  int knocks;

  SaslSession(Runnable onSignIn) {
    this.onSignIn = onSignIn;
  }

  static SaslSession of(ClientContext client) {
    return client.state(KEY, () -> new SaslSession(() -> {}));
  }
}
