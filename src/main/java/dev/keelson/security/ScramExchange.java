package dev.keelson.security;

import java.security.NoSuchAlgorithmException;
import java.util.Map;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.UnsupportedCallbackException;
import javax.security.sasl.SaslException;
import javax.security.sasl.SaslServer;
import org.apache.kafka.common.security.scram.ScramCredentialCallback;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramSaslServer;
import org.apache.kafka.common.security.token.delegation.internals.DelegationTokenCredentialCallback;
import org.jspecify.annotations.Nullable;

/** The node's side of one SCRAM sign-in. It is cheap: the client does the slow hashing. */
public final class ScramExchange {
  /** The library parses with patterns that recurse for each character. */
  private static final int MAX_MESSAGE_BYTES = 512;

  private final Accounts accounts;
  private final ScramMechanism mechanism;
  private final SaslServer server;
  private String claimedUser = "";
  private @Nullable Credential challenge;

  public ScramExchange(Accounts accounts, ScramMechanism mechanism) {
    this.accounts = accounts;
    this.mechanism = mechanism;
    try {
      server = new ScramSaslServer(mechanism, Map.of(), this::lookUp);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The answer to a client's message, or null if the sign-in has failed. */
  public byte @Nullable [] answer(byte[] message) {
    try {
      return message.length > MAX_MESSAGE_BYTES ? null : server.evaluateResponse(message);
    } catch (SaslException | RuntimeException refused) {
      return null;
    }
  }

  /** Null until the client has proved itself. */
  public @Nullable Identity identity() {
    return server.isComplete() && challenge != null ? new Identity(claimedUser, challenge) : null;
  }

  private void lookUp(Callback[] questions) throws UnsupportedCallbackException {
    for (Callback question : questions) {
      if (question instanceof NameCallback name) {
        claimedUser = name.getDefaultName();
      } else if (question instanceof ScramCredentialCallback wanted
          && !(question instanceof DelegationTokenCredentialCallback)) {
        challenge = accounts.challenge(claimedUser, mechanism);
        wanted.scramCredential(challenge.keys());
      } else {
        throw new UnsupportedCallbackException(question);
      }
    }
  }
}
