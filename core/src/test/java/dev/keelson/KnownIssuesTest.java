package dev.keelson;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The README's known issues and the tests that are marked {@link KnownBug} agree. */
class KnownIssuesTest {
  private static final Pattern MARK =
      Pattern.compile("(?s)@KnownBug\\(\\s*id = \"(\\w+)\".*?\\bvoid\\s+(\\w+)\\(");

  /** An issue's line has its ids, and then its tests. */
  private static final Pattern IDS = Pattern.compile(" \\(([A-Z]+\\d+b?(?:, [A-Z]+\\d+b?)*)\\)\\.");

  /** A test without a class is in the same class as the one before it. */
  private static final Pattern TEST = Pattern.compile("`(?:([A-Z]\\w+)\\.)?([a-z]\\w+)`");

  private record Mark(String id, String test) {}

  private record Issue(List<String> ids, List<String> tests) {}

  @Test
  void eachMarkedTestIsNamedInTheLineOfItsBug() throws IOException {
    List<Issue> issues = issues();

    assertThat(marks())
        .isNotEmpty()
        .allMatch(
            mark ->
                issues.stream()
                    .anyMatch(it -> it.ids.contains(mark.id) && it.tests.contains(mark.test)));
  }

  @Test
  void eachNamedTestIsMarked() throws IOException {
    List<String> marked = marks().stream().map(Mark::test).toList();

    assertThat(issues().stream().flatMap(issue -> issue.tests.stream()))
        .isNotEmpty()
        .allMatch(marked::contains);
  }

  private static List<Issue> issues() throws IOException {
    return Files.readAllLines(Path.of("README.md")).stream()
        .dropWhile(line -> !line.equals("## Known issues"))
        .filter(line -> line.startsWith("- "))
        .map(KnownIssuesTest::issueIn)
        .toList();
  }

  private static Issue issueIn(String line) {
    Matcher ids = IDS.matcher(line);
    assertThat(ids.find()).as("ids in: %s", line).isTrue();
    var tests = new ArrayList<String>();
    String owner = "";
    for (Matcher test = TEST.matcher(line.substring(ids.end())); test.find(); ) {
      owner = test.group(1) == null ? owner : test.group(1);
      tests.add(owner + "." + test.group(2));
    }
    return new Issue(List.of(ids.group(1).split(", ", -1)), tests);
  }

  private static List<Mark> marks() throws IOException {
    var marks = new ArrayList<Mark>();
    for (String module : List.of("core", "server", "tools")) {
      try (var files = Files.walk(Path.of(module, "src", "test", "java"))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          String owner = file.toFile().getName().replace(".java", "");
          if (!owner.equals(KnownBugTest.class.getSimpleName())) {
            MARK.matcher(Files.readString(file))
                .results()
                .forEach(mark -> marks.add(new Mark(mark.group(1), owner + "." + mark.group(2))));
          }
        }
      }
    }
    return marks;
  }
}
