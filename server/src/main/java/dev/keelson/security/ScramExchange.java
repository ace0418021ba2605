package dev.keelson.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.access.Accounts;
import dev.keelson.access.Claim;
import dev.keelson.access.Credential;
import dev.keelson.access.Identity;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.jspecify.annotations.Nullable;

/**
 * The node's side of one SCRAM sign-in (RFC 5802, section 5). It is cheap: the client does the slow
 * hashing. Kafka's own server class would refuse librdkafka before 2.6.1, and so Debian's kcat.
 */
public final class ScramExchange {
  private static final Pattern FIRST =
      Pattern.compile(
          "(?<header>[ny],(a=(?<actAs>[^,]+))?,)(?<bare>n=(?<user>[^,]+),r=(?<nonce>[^,]+)(,.*)?)");
  private static final Pattern FINAL =
      Pattern.compile("(?<unproved>c=(?<header>[^,]+),r=(?<nonce>[^,]+)),p=(?<proof>[^,]+)");
  private static final SecureRandom RANDOM = new SecureRandom();

  private sealed interface Step {}

  private record AwaitingClaim() implements Step {}

  private record AwaitingProof(Matcher claim, Credential credential, String nonce, String challenge)
      implements Step {}

  private record Over(@Nullable Identity proven) implements Step {}

  private final Accounts accounts;
  private final ScramMechanism mechanism;
  private Step step = new AwaitingClaim();
  private String user = "";
  private List<Credential> passwordsAtClaim = List.of();

  public ScramExchange(Accounts accounts, ScramMechanism mechanism) {
    this.accounts = accounts;
    this.mechanism = mechanism;
  }

  /** The answer to a client's message, or null if the sign-in has failed. */
  public byte @Nullable [] answer(byte[] message) {
    Step now = step;
    step = new Over(null);
    String text = new String(message, UTF_8);
    String answer =
        switch (now) {
          case AwaitingClaim() -> challenge(FIRST.matcher(text));
          case AwaitingProof awaited -> verify(awaited, FINAL.matcher(text));
          case Over _ -> null;
        };
    return answer == null ? null : answer.getBytes(UTF_8);
  }

  /** Null until the client has proved itself. */
  public @Nullable Identity identity() {
    return step instanceof Over over ? over.proven() : null;
  }

  /** The name that the client has given, or an empty one. */
  public String claimedUser() {
    return user;
  }

  /** Whether the user's passwords are still those against which the claim was checked. */
  public boolean usedCurrentPasswords() {
    return accounts.credentials(user).equals(passwordsAtClaim);
  }

  private @Nullable String challenge(Matcher claim) {
    if (!claim.matches()) {
      return null;
    }
    user = claim.group("user");
    passwordsAtClaim = accounts.credentials(user);
    if (claim.group("actAs") != null && !claim.group("actAs").equals(user)) {
      return null;
    }
    Credential credential = accounts.challenge(user, mechanism);
    String nonce = claim.group("nonce") + ScramFormatter.secureRandomString(RANDOM);
    String challenge =
        "r=" + nonce + ",s=" + base64(credential.salt()) + ",i=" + credential.iterations();
    step = new AwaitingProof(claim, credential, nonce, challenge);
    return challenge;
  }

  private @Nullable String verify(AwaitingProof awaited, Matcher response) {
    // Old librdkafka sends its own nonce twice. The proof covers our fresh one all the same.
    if (!response.matches()
        || !response.group("nonce").endsWith(awaited.nonce())
        || !response
            .group("header")
            .equals(base64(awaited.claim().group("header").getBytes(UTF_8)))) {
      return null;
    }
    String transcript =
        ScramFormatter.authMessage(
            awaited.claim().group("bare"), awaited.challenge(), response.group("unproved"));
    byte[] signature =
        awaited.credential().countersign(transcript, fromBase64(response.group("proof")));
    Identity claimed = accounts.identify(Claim.ofPassword(user, awaited.credential()));
    if (signature == null || !claimed.isCurrent()) {
      return null;
    }
    step = new Over(claimed);
    return "v=" + base64(signature);
  }

  private static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  private static byte[] fromBase64(String text) {
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException malformed) {
      return new byte[0];
    }
  }
}
