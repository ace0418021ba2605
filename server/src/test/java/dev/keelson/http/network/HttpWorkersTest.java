package dev.keelson.http.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class HttpWorkersTest {
  @Test
  void errorInAWorkerFailsItsRequestAlone() {
    var failures = new ArrayList<RuntimeException>();

    new HttpWorkers(Runnable::run)
        .run(
            Runnable::run,
            () -> {
              throw new StackOverflowError();
            },
            _ -> {},
            failures::add);

    assertThat(failures.getFirst()).hasCauseInstanceOf(StackOverflowError.class);
  }
}
