package dev.keelson.kafka.security;

import dev.keelson.access.Accounts;
import dev.keelson.access.Identity;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.security.ScramExchange;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries SCRAM's two round trips. A connection gets one attempt. */
record SaslAuthenticateApi(Accounts accounts) implements Api<SaslAuthenticateRequestData> {
  private static final Logger log = LoggerFactory.getLogger(SaslAuthenticateApi.class);

  @Override
  public Signature<SaslAuthenticateRequestData> signature() {
    return new Signature<>(ApiKeys.SASL_AUTHENTICATE, 0, 2, SaslAuthenticateRequestData::new);
  }

  @Override
  public void handle(Call call, SaslAuthenticateRequestData request) {
    var response = new SaslAuthenticateResponseData();
    SaslSession session = SaslSession.of(call.client());
    if (!(session.stage() instanceof SaslSession.Authenticating(ScramExchange exchange))) {
      call.replyAndClose(response.setErrorCode(Errors.ILLEGAL_SASL_STATE.code()));
      return;
    }
    byte[] answer = exchange.answer(request.authBytes());
    if (answer == null) {
      call.holdLaterRequests();
      call.confirmations()
          .ofRefusal(exchange::usedCurrentPasswords, isFinal -> refuse(call, isFinal));
      return;
    }
    Identity identity = exchange.identity();
    if (identity != null) {
      session.signIn(call.client(), identity);
    }
    call.reply(response.setAuthBytes(answer));
  }

  private static void refuse(Call call, boolean isFinal) {
    if (!isFinal) {
      call.disconnect(); // A client gives up on a refusal, but tries another node after this.
      return;
    }
    // The user's name is not logged, since it is sometimes a password typed in the wrong place.
    log.info("Refused a sign-in from {}", call.client().host());
    call.replyAndClose(
        new SaslAuthenticateResponseData()
            .setErrorCode(Errors.SASL_AUTHENTICATION_FAILED.code())
            .setErrorMessage("The user or the password is wrong."));
  }
}
