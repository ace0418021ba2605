package dev.keelson.kafka.security;

import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.security.SignIn;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Agrees on a mechanism. Version 0 is on offer only because librdkafka looks for it. */
record SaslHandshakeApi(SignIn signIn) implements Api<SaslHandshakeRequestData> {
  @Override
  public Signature<SaslHandshakeRequestData> signature() {
    return new Signature<>(ApiKeys.SASL_HANDSHAKE, 0, 1, SaslHandshakeRequestData::new);
  }

  @Override
  public void handle(Call call, SaslHandshakeRequestData request) {
    var response = new SaslHandshakeResponseData().setMechanisms(SaslExchange.mechanisms());
    SaslSession session = SaslSession.of(call.client());
    SaslExchange exchange = SaslExchange.by(request.mechanism(), signIn, call.client().host());
    if (session.exchange() != null) {
      call.replyAndClose(
          response.setErrorCode(Errors.ILLEGAL_SASL_STATE.code()),
          "it began a sign-in during another");
    } else if (call.version() == 0) {
      call.replyAndClose(
          response.setErrorCode(Errors.UNSUPPORTED_VERSION.code()),
          "version 0 of SaslHandshake is not supported");
    } else if (exchange == null) {
      call.replyAndClose(
          response.setErrorCode(Errors.UNSUPPORTED_SASL_MECHANISM.code()),
          "its SASL mechanism is not among " + SaslExchange.mechanisms());
    } else {
      session.begin(exchange);
      call.reply(response);
    }
  }
}
