package dev.keelson.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.record.Codecs;
import dev.keelson.record.CraftedBatches;
import dev.keelson.record.RecordBatches;
import dev.keelson.sim.PortFuzzing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.junit.jupiter.api.Tag;

/**
 * Whatever a client sends, the listener does not fail, allocates little, keeps nothing afterwards,
 * and stores only batches that a consumer can read.
 */
@Tag("long")
public class RequestFuzzTest extends PortFuzzing {
  // An input's first byte says what the rest is. Without help, few would pass a length or checksum.
  private static final byte BYTES = 0;
  private static final byte REQUEST = 1;
  private static final byte BATCH = 2;

  /** Picks one of {@link HostileRequests}, and some of its first bytes to change. */
  private static final byte LONG_LIST = 3;

  /** What a {@link FuzzedMember} puts in its subscription and its assignment. */
  private static final byte MEMBER = 4;

  /** The calls that a {@link FuzzedTransactor} makes. */
  private static final byte TRANSACTOR = 5;

  /** The calls that a {@link FuzzedWorker} makes. */
  private static final byte WORKER = 6;

  private static final int LONG_LIST_ITEMS = 2_000;

  private static final int MUTANTS_EACH = 10;
  private static final long MAX_ALLOCATED_BYTES = 32 << 20;

  public RequestFuzzTest() {
    super(MUTANTS_EACH, MAX_ALLOCATED_BYTES);
  }

  @Override
  protected long bytesAllocatedFor(byte[] input) {
    if (input[0] == MEMBER && input.length > FuzzedMember.CHOICES) {
      var member = new FuzzedMember();
      long allocatedBefore = allocatedBytes();
      member.play(Arrays.copyOfRange(input, 1, input.length));
      return allocatedBytes() - allocatedBefore;
    }
    if (input[0] == WORKER) {
      var worker = new FuzzedWorker();
      long allocatedBefore = allocatedBytes();
      worker.play(Arrays.copyOfRange(input, 1, input.length));
      return allocatedBytes() - allocatedBefore;
    }
    if (input[0] == TRANSACTOR) {
      var transactor = new FuzzedTransactor();
      long allocatedBefore = allocatedBytes();
      transactor.play(Arrays.copyOfRange(input, 1, input.length));
      return allocatedBytes() - allocatedBefore;
    }
    var node = new TestKafkaListener();
    node.lead("scans", 2).getFirst().save(KafkaRequests.batch("a"));
    byte[] bytes = wireBytes(input[0], Arrays.copyOfRange(input, 1, input.length));
    TestKafkaListener.Wire client = node.connect();
    long allocatedBefore = allocatedBytes();

    client.sendBytes(Arrays.copyOf(bytes, bytes.length / 2));
    client.sendBytes(Arrays.copyOfRange(bytes, bytes.length / 2, bytes.length));
    for (int round = 0; round < 2; round++) {
      node.runBackground();
      node.runMillis(300);
      client.pump();
    }
    node.listener.dismissClients();
    // A request is charged for until its work ends, even after its client has gone.
    node.runBackground();
    node.runMillis(600);
    client.channel.finishAndReleaseAll();

    long allocatedBytes = allocatedBytes() - allocatedBefore;
    assertThat(node.listener.stats()).isEqualTo(new KafkaStats(0, 0, 0, 0, 0, 0));
    assertThat(node.buffers.metric().usedDirectMemory()).isZero();
    for (MemoryPartitions.Publish publish : node.memoryPartitions.publishes) {
      DefaultRecordBatch batch = RecordBatches.view(publish.batch());
      batch.ensureValid();
      assertThat(batch).hasSize(batch.countOrNull());
    }
    return allocatedBytes;
  }

  private static byte[] wireBytes(byte kind, byte[] rest) {
    if (kind == REQUEST) {
      return ByteBuffer.allocate(4 + rest.length).putInt(rest.length).put(rest).array();
    }
    if (kind == BATCH && rest.length >= DefaultRecordBatch.RECORD_BATCH_OVERHEAD) {
      return TestKafkaListener.frame(
          KafkaRequests.produce("scans", CraftedBatches.resealed(ByteBuffer.wrap(rest))), 12, 1);
    }
    return kind == LONG_LIST && rest.length >= 4 ? longList(rest) : rest;
  }

  /** Changing single bytes would never make a list long enough to show what it costs. */
  private static byte[] longList(byte[] choices) {
    ApiKeys api = pick(List.copyOf(ApiKeys.brokerApis()), choices[0]);
    short version = pick(api.allVersions(), choices[1]);
    List<String> lists = HostileRequests.listsOf(api, version);
    String list = lists.isEmpty() ? "" : pick(lists, choices[2]);
    var keys = pick(List.of(HostileRequests.Keys.values()), choices[3]);

    byte[] frame =
        new HostileRequests(api, version, list, keys, Uuid.ONE_UUID, 0).frame(LONG_LIST_ITEMS);
    for (int at = 4; at + 1 < choices.length; at += 2) {
      frame[Byte.toUnsignedInt(choices[at]) % frame.length] = choices[at + 1];
    }
    return frame;
  }

  private static <T> T pick(List<T> options, byte choice) {
    return options.get(Byte.toUnsignedInt(choice) % options.size());
  }

  @Override
  protected List<byte[]> seeds() {
    Codecs.load();
    var node = new TestKafkaListener();
    node.lead("scans");
    var seeds = new ArrayList<byte[]>();
    for (EveryVersionTest.Sample sample : EveryVersionTest.samples(node)) {
      byte[] frame = TestKafkaListener.frame(sample.request(), sample.version(), 1);
      seeds.add(seed(REQUEST, Arrays.copyOfRange(frame, 4, frame.length)));
      seeds.add(seed(BYTES, ByteBuffer.allocate(2 * frame.length).put(frame).put(frame).array()));
    }
    for (CompressionType codec : CompressionType.values()) {
      seeds.add(
          seed(BATCH, KafkaRequests.batch(Compression.of(codec).build(), "a", "bbbb").array()));
    }
    for (byte api = 0; api < 4; api++) {
      seeds.add(seed(LONG_LIST, new byte[] {api, 1, 0, api}));
    }
    for (FuzzedMember.Company company : FuzzedMember.Company.values()) {
      for (FuzzedMember.Part part : FuzzedMember.Part.values()) {
        seeds.add(memberSeed(company, part));
      }
    }
    FuzzedTransactor.seeds().forEach(calls -> seeds.add(seed(TRANSACTOR, calls)));
    seeds.add(seed(WORKER, FuzzedWorker.seed()));
    return seeds;
  }

  /** A name of 20,000 letters, or a sound message. */
  private static byte[] memberSeed(FuzzedMember.Company company, FuzzedMember.Part part) {
    byte[] whole =
        switch (part) {
          case SUBSCRIPTION -> FuzzedMember.subscription(part, new byte[0]);
          case ASSIGNMENT -> FuzzedMember.assignment(part, new byte[0]);
          case TOPIC, OWNED_TOPIC, RACK, ASSIGNED_TOPIC -> new byte[0];
        };
    var input = ByteBuffer.allocate(FuzzedMember.CHOICES + whole.length);
    input.put((byte) company.ordinal()).put((byte) part.ordinal());
    return seed(MEMBER, input.put((byte) 'a').putShort((short) 20_000).put(whole).array());
  }

  private static byte[] seed(byte kind, byte[] rest) {
    return ByteBuffer.allocate(1 + rest.length).put(kind).put(rest).array();
  }
}
