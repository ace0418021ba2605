package dev.keelson.kafka.produce;

import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.routing.ProducerConnections;
import dev.keelson.loop.Loop;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ProducerIds;
import dev.keelson.record.RecordBatches;
import java.util.function.BiConsumer;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Gives a producer a random ID, which takes no controller and no disk. Two IDs would have to be
 * equal, with one user and on one partition, to do harm: see {@link ProducerIds}.
 */
public final class InitProducerIdApi implements Api<InitProducerIdRequestData> {
  private final Loop loop;
  private final Partitions partitions;
  private final ProducerConnections producers;
  private BiConsumer<Call, InitProducerIdRequestData> transactional =
      (call, _) ->
          call.reply(
              new InitProducerIdResponseData()
                  .setErrorCode(RecordBatches.NO_TRANSACTIONS.code())
                  .setProducerEpoch((short) -1));

  public InitProducerIdApi(Loop loop, Partitions partitions, ProducerConnections producers) {
    this.producers = producers;
    this.loop = loop;
    this.partitions = partitions;
  }

  @Override
  public Signature<InitProducerIdRequestData> signature() {
    return new Signature<>(ApiKeys.INIT_PRODUCER_ID, 0, 5, InitProducerIdRequestData::new);
  }

  @Override
  public void handle(Call call, InitProducerIdRequestData request) {
    if (request.transactionalId() == null) {
      producers.gotProducerId(call);
      call.reply(
          new InitProducerIdResponseData()
              .setProducerId(
                  ProducerIds.issue(partitions.clock().earliestMillis(), loop.random())));
    } else {
      transactional.accept(call, request);
    }
  }

  public void passTransactionalTo(BiConsumer<Call, InitProducerIdRequestData> handler) {
    transactional = handler;
  }
}
