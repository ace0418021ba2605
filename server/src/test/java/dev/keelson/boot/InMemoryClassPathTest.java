package dev.keelson.boot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class InMemoryClassPathTest {
  /** By its file's name the nested class would come first. */
  @Test
  void outerClassIsInitializedBeforeItsAnonymousSubclass() {
    var files = Stream.of("a/Graces$1.class", "a/console.js", "a/Graces.class");

    assertThat(InMemoryClassPath.outerClassesFirst(files))
        .containsExactly("a/Graces", "a/Graces$1");
  }
}
