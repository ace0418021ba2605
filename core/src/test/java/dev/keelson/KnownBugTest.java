package dev.keelson;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class KnownBugTest {
  @Test
  @KnownBug(id = "example", failsWith = "lost \\d+ messages")
  void statedFailurePasses() {
    throw new IllegalStateException(new AssertionError("lost 3 messages"));
  }

  @Test
  void anotherFailureFails() {
    assertThatThrownBy(
            () ->
                KnownBug.Expectation.expectFailure(
                    example(),
                    () -> {
                      throw new AssertionError("no leader");
                    }))
        .hasMessageContaining("failed, but not with");
  }

  @Test
  void successFails() {
    assertThatThrownBy(() -> KnownBug.Expectation.expectFailure(example(), () -> null))
        .hasMessageContaining("no longer shows");
  }

  private static KnownBug example() throws NoSuchMethodException {
    return KnownBugTest.class
        .getDeclaredMethod("statedFailurePasses")
        .getAnnotation(KnownBug.class);
  }
}
