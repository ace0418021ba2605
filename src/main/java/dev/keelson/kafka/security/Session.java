package dev.keelson.kafka.security;

import dev.keelson.kafka.Client;
import dev.keelson.security.Identity;
import dev.keelson.security.ScramExchange;
import io.netty.util.AttributeKey;

/** How far one connection has come in signing in. */
final class Session {
  sealed interface Stage {}

  record Stranger() implements Stage {}

  record Proving(ScramExchange exchange) implements Stage {}

  record SignedIn(Identity identity) implements Stage {}

  private static final AttributeKey<Session> KEY = AttributeKey.valueOf(Session.class, "session");

  Stage stage = new Stranger();

  static Session of(Client client) {
    return client.state(KEY, Session::new);
  }
}
