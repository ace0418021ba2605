package dev.keelson.kafka.security;

import dev.keelson.access.Accounts;
import dev.keelson.access.Claim;
import dev.keelson.access.Identity;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.security.SignIn;
import java.time.Duration;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Carries the messages of a {@link SaslExchange}. A failure ends the connection. */
record SaslAuthenticateApi(Accounts accounts) implements Api<SaslAuthenticateRequestData> {

  /** Clients turn a session's length into nanoseconds, which must not overflow. */
  private static final long MAX_SESSION_MILLIS = Duration.ofDays(7).toMillis();

  @Override
  public Signature<SaslAuthenticateRequestData> signature() {
    return new Signature<>(ApiKeys.SASL_AUTHENTICATE, 0, 2, SaslAuthenticateRequestData::new);
  }

  @Override
  public void handle(Call call, SaslAuthenticateRequestData request) {
    SaslExchange exchange = SaslSession.of(call.client()).exchange();
    if (exchange == null) {
      call.replyAndClose(
          new SaslAuthenticateResponseData().setErrorCode(Errors.ILLEGAL_SASL_STATE.code()),
          "it sent SaslAuthenticate before SaslHandshake");
      return;
    }
    call.holdLaterRequests();
    exchange.answer(request.authBytes(), (answer, finding) -> conclude(call, answer, finding));
  }

  private void conclude(Call call, byte[] answer, SignIn.@Nullable Finding finding) {
    var response = new SaslAuthenticateResponseData().setAuthBytes(answer);
    switch (finding) {
      case null -> call.reply(response);
      case SignIn.Admitted(Identity identity) -> {
        if (SaslSession.of(call.client()).signIn(call.client(), identity)) {
          call.client().noteConnected(call.loop().nanos());
          call.reply(response.setSessionLifetimeMs(sessionMillisOf(identity)));
        } else {
          refuse(call, "A connection cannot change its user.");
        }
      }
      case SignIn.Refused(String reason) -> refuse(call, reason);
      // A client gives up on a refusal, but tries another node after this.
      case SignIn.NotNow() -> call.disconnect("this node cannot check a sign-in now");
    }
  }

  /** To a client, 0 means that the session has no end. */
  private long sessionMillisOf(Identity identity) {
    return identity.expiresMillis() == Claim.NEVER
        ? 0
        : Math.clamp(identity.expiresMillis() - accounts.wallMillis(), 1, MAX_SESSION_MILLIS);
  }

  private static void refuse(Call call, String reason) {
    // The user's name is not logged, since it is sometimes a password typed in the wrong place.
    call.replyAndClose(
        new SaslAuthenticateResponseData()
            .setErrorCode(Errors.SASL_AUTHENTICATION_FAILED.code())
            .setErrorMessage(reason),
        "its sign-in was refused. " + reason);
  }
}
