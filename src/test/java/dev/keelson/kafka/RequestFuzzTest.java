package dev.keelson.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.junit.jupiter.api.Test;

/**
 * Whatever a client sends, the door does not fail, allocates little, keeps nothing afterwards, and
 * stores only batches that a consumer can read. {@code bin/fuzz} searches for input that breaks
 * this; the test replays the seeds, and a fixed set of mutations of them.
 */
public class RequestFuzzTest {
  // An input's first byte says what the rest is. Without help, few would pass a length or checksum.
  private static final byte BYTES = 0;
  private static final byte REQUEST = 1;
  private static final byte BATCH = 2;

  private static final long MAX_ALLOCATED_BYTES = 32 << 20;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  @Test
  void survivesTheSeedsAndTheirMutations() {
    var random = new SplittableRandom(1);
    for (byte[] seed : seeds()) {
      fuzzerTestOneInput(seed);
      for (int round = 0; round < 10; round++) {
        byte[] mutant = seed.clone();
        mutant[random.nextInt(1, mutant.length)] = (byte) random.nextInt();
        fuzzerTestOneInput(mutant);
      }
    }
  }

  /** Jazzer calls this first, with the folder that is to hold the corpus. */
  public static void fuzzerInitialize(String[] corpus) throws IOException {
    List<byte[]> seeds = seeds();
    for (int i = 0; i < seeds.size(); i++) {
      Files.write(Path.of(corpus[0], "seed-" + i), seeds.get(i));
    }
  }

  public static void fuzzerTestOneInput(byte[] input) {
    // The first run of an input may load classes, which the fuzzer rewrites at great expense.
    if (input.length >= 2 && bytesAllocatedFor(input) > MAX_ALLOCATED_BYTES) {
      assertThat(bytesAllocatedFor(input)).isLessThan(MAX_ALLOCATED_BYTES);
    }
  }

  private static long bytesAllocatedFor(byte[] input) {
    var node = new TestDoor();
    node.lead("scans", 2).getFirst().save(Requests.batch("a"));
    byte[] bytes = wireBytes(input[0], Arrays.copyOfRange(input, 1, input.length));
    TestDoor.Wire client = node.connect();
    long allocatedBefore = THREADS.getCurrentThreadAllocatedBytes();

    client.sendBytes(Arrays.copyOf(bytes, bytes.length / 2));
    client.sendBytes(Arrays.copyOfRange(bytes, bytes.length / 2, bytes.length));
    for (int round = 0; round < 2; round++) {
      node.runBackground();
      node.runMillis(300);
      client.pump();
    }
    node.door.dismissClients();
    client.channel.finishAndReleaseAll();

    long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - allocatedBefore;
    assertThat(node.door.stats()).isEqualTo(new DoorStats(0, 0, 0, 0, 0));
    assertThat(node.buffers.metric().usedDirectMemory()).isZero();
    for (MemoryStreams.Publish publish : node.streams.publishes) {
      DefaultRecordBatch batch = Batches.view(publish.batch());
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
      return TestDoor.frame(
          Requests.produce("scans", Requests.resealed(ByteBuffer.wrap(rest))), 12, 1);
    }
    return rest;
  }

  private static List<byte[]> seeds() {
    Codecs.load();
    var node = new TestDoor();
    node.lead("scans");
    var seeds = new ArrayList<byte[]>();
    for (EveryVersionTest.Sample sample : EveryVersionTest.samples(node)) {
      byte[] frame = TestDoor.frame(sample.request(), sample.version(), 1);
      seeds.add(seed(REQUEST, Arrays.copyOfRange(frame, 4, frame.length)));
      seeds.add(seed(BYTES, ByteBuffer.allocate(2 * frame.length).put(frame).put(frame).array()));
    }
    for (CompressionType codec : CompressionType.values()) {
      seeds.add(seed(BATCH, Requests.batch(Compression.of(codec).build(), "a", "bbbb").array()));
    }
    return seeds;
  }

  private static byte[] seed(byte kind, byte[] rest) {
    return ByteBuffer.allocate(1 + rest.length).put(kind).put(rest).array();
  }
}
