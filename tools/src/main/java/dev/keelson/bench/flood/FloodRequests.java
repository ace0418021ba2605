package dev.keelson.bench.flood;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestUtils;

/** The bytes that each kind of flood sends, and how to tell that one of them was served. */
final class FloodRequests {
  /** Of Produce, Fetch and Metadata. In it they name topics, and their headers have no tags. */
  private static final short VERSION = 8;

  private static final int LARGE_BYTES = 8_000_000;
  private static final int FETCH_BYTES = 50_000_000;

  private FloodRequests() {}

  static byte[] of(Flood.Kind kind, String topic) {
    return switch (kind) {
      case LARGE -> produce(topic, Compression.NONE, 1, random(LARGE_BYTES));
      case BATCHES -> produce(topic, Compression.NONE, 1_000, random(1_000));
      case TINY -> produce(topic, Compression.NONE, 1, random(1));
      case BOMBS -> produce(topic, Compression.zstd().build(), 60, new byte[1_000_000]);
      case REPLAY -> fetch(topic);
      case METADATA -> frame(new MetadataRequestData().setTopics(null));
      case HTTP_TINY -> post(topic, random(1));
      case HTTP_LARGE -> post(topic, random(LARGE_BYTES));
    };
  }

  /** {@code answer} is what follows the correlation ID of a Kafka response. */
  static boolean wasServed(Flood.Kind kind, ByteBuffer answer) {
    var in = new ByteBufferAccessor(answer);
    return switch (kind) {
      case LARGE, BATCHES, TINY, BOMBS ->
          new ProduceResponseData(in, VERSION)
              .responses().stream()
                  .allMatch(t -> t.partitionResponses().getFirst().errorCode() == 0);
      case REPLAY ->
          new FetchResponseData(in, VERSION)
                  .responses()
                  .getFirst()
                  .partitions()
                  .getFirst()
                  .errorCode()
              == 0;
      case METADATA, HTTP_TINY, HTTP_LARGE -> true;
    };
  }

  private static byte[] random(int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(length).nextBytes(bytes);
    return bytes;
  }

  private static byte[] produce(String topic, Compression codec, int messages, byte[] value) {
    var records = new SimpleRecord[messages];
    Arrays.fill(records, new SimpleRecord(System.currentTimeMillis(), value));
    var batch = new PartitionProduceData().setRecords(MemoryRecords.withRecords(codec, records));
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    request.topicData().add(new TopicProduceData().setName(topic).setPartitionData(List.of(batch)));
    return frame(request);
  }

  private static byte[] fetch(String topic) {
    var fromStart = List.of(new FetchPartition().setPartitionMaxBytes(FETCH_BYTES));
    return frame(
        new FetchRequestData()
            .setMaxBytes(FETCH_BYTES)
            .setMinBytes(1)
            .setMaxWaitMs(500)
            .setTopics(List.of(new FetchTopic().setTopic(topic).setPartitions(fromStart))));
  }

  private static byte[] frame(ApiMessage request) {
    var header =
        new RequestHeaderData()
            .setRequestApiKey(request.apiKey())
            .setRequestApiVersion(VERSION)
            .setClientId("flood");
    short headerVersion = ApiKeys.forId(request.apiKey()).requestHeaderVersion(VERSION);
    ByteBuffer body = RequestUtils.serialize(header, headerVersion, request, VERSION);
    return ByteBuffer.allocate(Integer.BYTES + body.remaining())
        .putInt(body.remaining())
        .put(body)
        .array();
  }

  private static byte[] post(String topic, byte[] body) {
    byte[] head =
        "POST /v1/streams/%s/messages HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n"
            .formatted(topic, body.length)
            .getBytes(US_ASCII);
    return ByteBuffer.allocate(head.length + body.length).put(head).put(body).array();
  }
}
