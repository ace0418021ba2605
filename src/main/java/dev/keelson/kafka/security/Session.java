package dev.keelson.kafka.security;

import dev.keelson.kafka.network.Client;
import dev.keelson.security.Identity;
import dev.keelson.security.ScramExchange;
import io.netty.util.AttributeKey;

/** How far one connection has come in signing in. */
final class Session {
  sealed interface Stage {}

  record Stranger() implements Stage {}

  record Proving(ScramExchange exchange) implements Stage {}

  record SignedIn(Identity identity) implements Stage {}

  static final AttributeKey<Session> KEY = AttributeKey.valueOf(Session.class, "session");

  final Runnable onSignIn;
  Stage stage = new Stranger();
  int knocks;

  Session(Runnable onSignIn) {
    this.onSignIn = onSignIn;
  }

  static Session of(Client client) {
    return client.state(KEY, () -> new Session(() -> {}));
  }
}
