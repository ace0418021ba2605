package dev.keelson.kafka.security;

import dev.keelson.access.Accounts;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.security.ScramExchange;
import java.util.List;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;

/** Agrees on a mechanism. Version 0 is on offer only because librdkafka looks for it. */
record SaslHandshakeApi(Accounts accounts) implements Api<SaslHandshakeRequestData> {
  @Override
  public Signature<SaslHandshakeRequestData> signature() {
    return new Signature<>(ApiKeys.SASL_HANDSHAKE, 0, 1, SaslHandshakeRequestData::new);
  }

  @Override
  public void handle(Call call, SaslHandshakeRequestData request) {
    var response =
        new SaslHandshakeResponseData().setMechanisms(List.copyOf(ScramMechanism.mechanismNames()));
    SaslSession session = SaslSession.of(call.client());
    ScramMechanism mechanism = ScramMechanism.forMechanismName(request.mechanism());
    if (!(session.stage() instanceof SaslSession.AwaitingHandshake)) {
      call.replyAndClose(response.setErrorCode(Errors.ILLEGAL_SASL_STATE.code()));
    } else if (call.version() == 0) {
      call.replyAndClose(response.setErrorCode(Errors.UNSUPPORTED_VERSION.code()));
    } else if (mechanism == null) {
      call.replyAndClose(response.setErrorCode(Errors.UNSUPPORTED_SASL_MECHANISM.code()));
    } else {
      session.beginAuthentication(new ScramExchange(accounts, mechanism));
      call.reply(response);
    }
  }
}
