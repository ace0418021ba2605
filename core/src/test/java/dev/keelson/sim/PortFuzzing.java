package dev.keelson.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * A fuzz test of one port. {@code bin/fuzz} searches for input that breaks it; as a test it plays
 * the seeds, and mutants of them that differ in one byte: the same ones in every run. An input's
 * first byte says what the rest of it is.
 */
public abstract class PortFuzzing {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final String JAZZER_STATE = "com.code_intelligence.jazzer.runtime.JazzerInternal";

  private static @Nullable PortFuzzing searched;

  private final int mutantsEach;
  private final long maxAllocatedBytes;

  protected PortFuzzing(int mutantsEach, long maxAllocatedBytes) {
    this.mutantsEach = mutantsEach;
    this.maxAllocatedBytes = maxAllocatedBytes;
  }

  protected abstract List<byte[]> seeds();

  /** Plays an input of two bytes or more. */
  protected abstract long bytesAllocatedFor(byte[] input);

  @Test
  protected void survivesTheSeedsAndTheirMutations() {
    var random = new SplittableRandom(1);
    for (byte[] seed : seeds()) {
      check(seed);
      for (int round = 0; round < mutantsEach; round++) {
        byte[] mutant = seed.clone();
        mutant[random.nextInt(1, mutant.length)] = (byte) random.nextInt();
        check(mutant);
      }
    }
  }

  /** Jazzer calls this first, with the test's class and the folder that is to hold the corpus. */
  public static void fuzzerInitialize(String[] args)
      throws IOException, ReflectiveOperationException {
    searched = Class.forName(args[0]).asSubclass(PortFuzzing.class).getConstructor().newInstance();
    List<byte[]> seeds = searched.seeds();
    for (int i = 0; i < seeds.size(); i++) {
      Files.write(Path.of(args[1], "seed-" + i), seeds.get(i));
      // Jazzer instruments a class when it is first used, which must not count as a hang.
      fuzzerTestOneInput(seeds.get(i));
    }
  }

  public static void fuzzerTestOneInput(byte[] input) throws ReflectiveOperationException {
    PortFuzzing test = requireNonNull(searched);
    if (test.seemsCostly(input)) {
      // Jazzer's hooks allocate too: 500 bytes for each key that a map lacks.
      Field hooksEnabled = Class.forName(JAZZER_STATE).getField("hooksEnabled");
      hooksEnabled.set(null, false);
      test.checkCost(input);
      hooksEnabled.set(null, true);
    }
  }

  /** The bytes that this thread has allocated since it began. */
  protected static long allocatedBytes() {
    return THREADS.getCurrentThreadAllocatedBytes();
  }

  private void check(byte[] input) {
    if (seemsCostly(input)) {
      checkCost(input);
    }
  }

  /** The first run of an input may load classes, which the fuzzer rewrites at great expense. */
  private boolean seemsCostly(byte[] input) {
    return input.length >= 2 && bytesAllocatedFor(input) > maxAllocatedBytes;
  }

  private void checkCost(byte[] input) {
    assertThat(bytesAllocatedFor(input)).isLessThan(maxAllocatedBytes);
  }
}
