package dev.keelson.kafka.transactions;

import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.kafka.network.Call;
import dev.keelson.transaction.TransactionRequest;
import dev.keelson.transaction.TransactionRequest.Holder;
import dev.keelson.transaction.Transactions;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Gives a producer its transactional ID, and fences whoever had that before. */
record InitTransactionsApi(TransactionRelay relay) {
  void handle(Call call, InitProducerIdRequestData request) {

    String id = request.transactionalId();
    int timeoutMillis = request.transactionTimeoutMs();
    Errors refusal = TransactionRelay.refusalOf(call, id);
    if (refusal == Errors.NONE
        && (timeoutMillis <= 0 || timeoutMillis > Transactions.MAX_TIMEOUT_MILLIS)) {
      refusal = Errors.INVALID_TRANSACTION_TIMEOUT;
    }
    var init =
        new TransactionRequest.Init(
            new Holder(id, request.producerId(), request.producerEpoch()),
            call.client().user(),
            timeoutMillis);
    relay.send(
        call,
        refusal,
        init,
        reply ->
            call.reply(
                new InitProducerIdResponseData()
                    .setErrorCode(codeOf(call, id, reply.error()))
                    .setProducerId(reply.current().producerId())
                    .setProducerEpoch(reply.current().epoch())));
  }

  /**
   * An undated request is refused even with no transaction open, so every client must retry it.
   * sarama 1.38 does so only if the coordinator is away.
   */
  private static short codeOf(Call call, String id, Errors error) {
    if (error == Errors.CONCURRENT_TRANSACTIONS && call.isUndated()) {
      call.noteRefusalOf(id);
      return (call.clientHas(Quirk.REPEATS_FIRST_REQUEST)
              ? Errors.COORDINATOR_LOAD_IN_PROGRESS
              : Errors.COORDINATOR_NOT_AVAILABLE)
          .code();
    }
    return TransactionRelay.codeOf(error, call.version() >= 4);
  }
}
