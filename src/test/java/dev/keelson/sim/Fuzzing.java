package dev.keelson.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** What the fuzz tests of the ports share. An input's first byte says what the rest of it is. */
public final class Fuzzing {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private Fuzzing() {}

  /** Plays each seed, and mutants of it that differ in one byte: the same ones in every run. */
  public static void replay(List<byte[]> seeds, int mutantsEach, Consumer<byte[]> target) {
    var random = new SplittableRandom(1);
    for (byte[] seed : seeds) {
      target.accept(seed);
      for (int round = 0; round < mutantsEach; round++) {
        byte[] mutant = seed.clone();
        mutant[random.nextInt(1, mutant.length)] = (byte) random.nextInt();
        target.accept(mutant);
      }
    }
  }

  public static void writeCorpus(String folder, List<byte[]> seeds) throws IOException {
    for (int i = 0; i < seeds.size(); i++) {
      Files.write(Path.of(folder, "seed-" + i), seeds.get(i));
    }
  }

  /** {@code run} plays an input, and returns the bytes that it allocated. */
  public static void expectAllocationBelow(long maxBytes, LongSupplier run) {
    // The first run of an input may load classes, which the fuzzer rewrites at great expense.
    if (run.getAsLong() > maxBytes) {
      assertThat(run.getAsLong()).isLessThan(maxBytes);
    }
  }

  /** By this thread, since it began. */
  public static long allocatedBytes() {
    return THREADS.getCurrentThreadAllocatedBytes();
  }
}
