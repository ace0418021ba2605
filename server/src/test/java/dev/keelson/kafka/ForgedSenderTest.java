package dev.keelson.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.record.RecordBatches;
import dev.keelson.record.SenderRules;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.channel.embedded.EmbeddedChannel;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class ForgedSenderTest {
  @Test
  @KnownBug(id = "J32", failsWith = "a message that names a device")
  void aUserWhoMayWriteAWholeStreamCannotSignAsADevice() {
    SimNode node = Simulation.ofNodes(1).withStream("scans").node(1);
    var channel = new EmbeddedChannel();
    SimKafka.listenerOn(node).serve(channel);
    var headers = new RecordHeaders().add(SenderRules.HEADER, "trucks:7".getBytes(UTF_8));
    var batch = RecordBatches.build(new SimpleRecord(5, null, new byte[1], headers.toArray()));

    var answer = SimKafka.ask(node, channel, (short) 9, KafkaRequests.produce("scans", batch));

    assertThat(KafkaRequests.errorOf((ProduceResponseData) answer.data()))
        .as("a message that names a device")
        .isEqualTo(Errors.INVALID_RECORD);
  }
}
