package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ReleaseIT {
  /** Fewer than any Java runtime has, and no compiler. */
  private static final String RUNTIME_MODULES = "java.se,jdk.management,jdk.unsupported";

  @TempDir static Path folder;

  @BeforeAll
  static void unpack() {
    String archive =
        Ran.program("", "bin/release", folder.toString()).output().lines().toList().getLast();
    Ran.program("", "tar", "-xzf", archive, "-C", folder.toString(), "--strip-components=1")
        .output();
  }

  @Test
  void theArchivesNoticeNamesEachOfItsLibraries() throws Exception {
    String notice = Files.readString(folder.resolve("NOTICE"));
    try (var files = Files.walk(folder.resolve("lib"))) {
      assertThat(notice.split("[\\s,]+", -1))
          .containsAll(
              files
                  .map(file -> file.getFileName().toString())
                  .filter(name -> name.endsWith(".jar") && !name.startsWith("keelson-"))
                  .map(name -> name.replaceFirst("-\\d.*", ""))
                  .toList());
    }
  }

  @Test
  void theArchivesReadmeAsksOnlyForAJavaRuntime() throws Exception {
    assertThat(Files.readString(folder.resolve("README.md")))
        .contains("a Java 25 runtime", "bin/keelson dev", "## Known issues")
        .doesNotContain("Maven", ".ci/run");
  }

  @Test
  void trainingUnderAPathWithASpaceTouchesNoOtherFile(@TempDir Path parent) throws Exception {
    Path other = Files.writeString(parent.resolve("my"), "notes");
    Path home = parent.resolve("my programs");
    Ran.program("", "cp", "-a", folder.toString(), home.toString()).output();

    Ran.program("", "env", "-u", "KEELSON_LIB", home + "/bin/keelson", "train").output();

    assertThat(home.resolve("lib/node.aot")).isNotEmptyFile();
    assertThat(other).hasContent("notes");
  }

  @Test
  void theArchiveRunsAClusterWithOnlyAJavaRuntime() throws Exception {
    // As if the archive had been unpacked over an installation that had a cache.
    Path staleCache = Files.createFile(folder.resolve("lib/node.aot"));
    String launcher = folder.resolve("bin/keelson").toString();
    String help = "env -u KEELSON_LIB %s server --help 2>&1".formatted(launcher);
    assertThat(Ran.program("", "sh", "-c", help).output())
        .contains("is of other jars")
        .doesNotContain("[aot");
    Files.delete(staleCache);

    var command = new ProcessBuilder(launcher, "dev", "--nodes=1");
    command.directory(folder.toFile()).redirectErrorStream(true);
    command.environment().remove("KEELSON_LIB");
    Path forCommands = Files.writeString(folder.resolve("commands.conf"), "retention=90d\n");
    command.environment().put("KEELSON_CONFIG", forCommands.toString());
    command.environment().put("KEELSON_JAVA_OPTS", "--limit-modules " + RUNTIME_MODULES);
    Process dev = command.start();
    try {
      var said = dev.inputReader().lines().takeWhile(line -> !line.contains("Ctrl-C")).toList();

      assertThat(said).anyMatch(line -> line.startsWith("Keelson is ready"));
      assertThat(folder.resolve("target")).doesNotExist();
    } finally {
      dev.destroy();
      dev.waitFor();
    }
  }
}
