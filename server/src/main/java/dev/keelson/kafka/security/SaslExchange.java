package dev.keelson.kafka.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.access.Identity;
import dev.keelson.security.ScramExchange;
import dev.keelson.security.SignIn;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.jspecify.annotations.Nullable;

/** The node's side of one sign-in, by one of SASL's mechanisms. */
interface SaslExchange {
  String PLAIN = "PLAIN";
  String OAUTHBEARER = "OAUTHBEARER";

  /** Hears the answer to a client's message. {@code finding} is null if more must follow. */
  interface Reply {
    void with(byte[] answer, SignIn.@Nullable Finding finding);

    default void end(SignIn.Finding finding) {
      with(new byte[0], finding);
    }
  }

  void answer(byte[] message, Reply reply);

  static List<String> mechanisms() {
    return Stream.concat(ScramMechanism.mechanismNames().stream(), Stream.of(PLAIN, OAUTHBEARER))
        .toList();
  }

  /** Null if there is no such mechanism. */
  static @Nullable SaslExchange by(String mechanism, SignIn signIn, String address) {
    ScramMechanism scram = ScramMechanism.forMechanismName(mechanism);
    if (scram != null) {
      var exchange = new ScramExchange(signIn.accounts(), scram);
      return (message, reply) -> scram(signIn, address, exchange, message, reply);
    }
    return switch (mechanism) {
      case PLAIN -> (message, reply) -> plain(signIn, address, message, reply);
      case OAUTHBEARER -> (message, reply) -> bearer(signIn, message, reply);
      default -> null;
    };
  }

  private static void scram(
      SignIn signIn, String address, ScramExchange exchange, byte[] message, Reply reply) {
    byte[] answer = exchange.answer(message);
    Identity proven = exchange.identity();
    if (!signIn.mayJudgePassword(exchange.claimedUser(), address)) {
      reply.end(new SignIn.NotNow());
    } else if (answer == null) {
      signIn.refusePassword(
          exchange.claimedUser(), address, exchange::usedCurrentPasswords, reply::end);
    } else if (proven == null) {
      reply.with(answer, null);
    } else {
      signIn.noteRightPassword(exchange.claimedUser(), address);
      reply.with(answer, new SignIn.Admitted(proven));
    }
  }

  /** RFC 4616. The password may be a token. */
  private static void plain(SignIn signIn, String address, byte[] message, Reply reply) {
    String[] parts = new String(message, UTF_8).split("\0", 4);
    if (parts.length != 3) {
      reply.end(new SignIn.Refused("The message is not of the form that PLAIN has."));
    } else {
      signIn.bySecret(
          parts[1], parts[2], address, actingAs(parts[0].equals(parts[1]) ? "" : parts[0], reply));
    }
  }

  /** RFC 7628. Kafka's answer has an error code, so a refusal needs no further round trip. */
  private static void bearer(SignIn signIn, byte[] message, Reply reply) {
    String[] parts = new String(message, UTF_8).split("\1", -1);
    Matcher header = Pattern.compile("[ny],(?:a=)?([^,]*),").matcher(parts[0]);
    String field = "auth=Bearer ";
    Optional<String> token =
        Arrays.stream(parts)
            .filter(part -> part.regionMatches(true, 0, field, 0, field.length()))
            .map(part -> part.substring(field.length()).strip())
            .findFirst();
    if (!header.matches() || token.isEmpty()) {
      reply.end(new SignIn.Refused("The message is not of the form that OAUTHBEARER has."));
    } else {
      signIn.byToken(token.get(), actingAs(header.group(1), reply));
    }
  }

  private static Consumer<SignIn.Finding> actingAs(String name, Reply reply) {
    return finding -> {
      boolean isAnother =
          !name.isEmpty()
              && finding instanceof SignIn.Admitted(Identity proven)
              && !proven.user().equals(name)
              && !proven.user().endsWith(":" + name);
      reply.end(isAnother ? new SignIn.Refused("No user may act as another.") : finding);
    };
  }
}
