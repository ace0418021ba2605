package dev.keelson.kafka.transactions;

import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.transaction.Participants;
import dev.keelson.transaction.TransactionRequest.Holder;
import java.security.Signature;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.protocol.ApiKeys;

/** Adds a consumer group to a transaction. */
record AddOffsetsToTxnApi(TransactionRelay relay) implements Api<AddOffsetsToTxnRequestData> {
  @Override
  public Signature<AddOffsetsToTxnRequestData> signature() {
    return new Signature<>(ApiKeys.ADD_OFFSETS_TO_TXN, 0, 4, AddOffsetsToTxnRequestData::new);
  }

  @Override
  public void handle(Call call, AddOffsetsToTxnRequestData request) {

    var holder =
        new Holder(request.transactionalId(), request.producerId(), request.producerEpoch());
    relay.send(
        call,
        TransactionRelay.refusalOf(call, holder.id(), request.groupId()),
        TransactionRelay.joinOf(
            call, holder, Participants.ofGroup(request.groupId()), TransactionRelay.originOf(call)),
        reply ->
            call.reply(
                new AddOffsetsToTxnResponseData()
                    .setErrorCode(
                        TransactionRelay.codeOf(
                            reply.error(),
                            call.version() >= TransactionRelay.FIRST_VERSION_WITH_FENCED))));
  }
}
