package dev.keelson.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.Scheduler;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class BucketTest {
  @Test
  void anObjectIsFoundThoughNamesLikeItsOwnFillSeveralPages() throws IOException {
    var bucket = new SimBucket(new Scheduler(0));
    for (int digit = 0; digit < 15; digit++) {
      bucket.put("folder/point-" + Integer.toHexString(digit), List.of());
    }

    assertThat(bucket.has("folder/", "point-e")).isTrue();
    assertThat(bucket.has("folder/", "point-f")).isFalse();
  }
}
