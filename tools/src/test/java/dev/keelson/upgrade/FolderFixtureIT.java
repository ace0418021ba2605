package dev.keelson.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.keelson.cli.Ran;
import dev.keelson.node.Version;
import dev.keelson.security.SecureCluster;
import dev.keelson.security.client.ClientAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Starts this build on the data folder that each release has left. */
@Timeout(600)
class FolderFixtureIT {
  /** A copied folder needs a recovery, after which a partition goes on at an offset like this. */
  private static final String JUMPED = "1\\d{3}0{6}";

  @TempDir Path folder;

  @TestFactory
  Stream<DynamicTest> everyKeptFolderIsRead() throws IOException {
    return kept().stream()
        .map(
            archive ->
                dynamicTest(
                    archive.getFileName().toString(),
                    () -> assertTimeoutPreemptively(Duration.ofMinutes(10), () -> check(archive))));
  }

  @Test
  void thisReleaseHasLeftAFolder() throws IOException {
    if (!Version.current().endsWith("-SNAPSHOT")) {
      assertThat(kept())
          .as("the kept folders; bin/make-fixture makes one")
          .contains(FolderFixture.KEPT.resolve(Version.current() + ".tar.gz"));
    }
  }

  /** So that the next release's fixture can still be made when the time comes. */
  @Test
  void aFolderFromThisBuildIsRead() throws Exception {
    Path archive = folder.resolve("fresh.tar.gz");
    FolderFixture.make(Files.createDirectory(folder.resolve("making")), archive);

    check(archive);
  }

  private static List<Path> kept() throws IOException {
    try (Stream<Path> files = Files.list(FolderFixture.KEPT)) {
      return files.filter(file -> file.toString().endsWith(".tar.gz")).sorted().toList();
    }
  }

  /** A partition's checksum covers the offset of each message. */
  private static boolean isSameButForAJump(String found, String kept) {
    return found
        .replaceFirst(" to " + JUMPED + ",", " to the end,")
        .equals(kept.replaceFirst(" to \\d+,", " to the end,"));
  }

  private void check(Path archive) throws Exception {
    Path work = Files.createTempDirectory(folder, "unpacked");
    Ran.program("", "tar", "-xzf", archive.toString(), "-C", work.toString()).output();

    try (SecureCluster cluster = FolderFixture.startOnCopy(work)) {

      var facts = FolderFixture.factsOf(cluster);

      for (String fact : Files.readAllLines(work.resolve(FolderFixture.FACTS))) {
        assertThat(facts).as(fact).anyMatch(found -> isSameButForAJump(found, fact));
      }
      ClientAccess user =
          cluster.access(
              FolderFixture.USER, Files.readString(work.resolve(FolderFixture.PASSWORD_FILE)));
      assertThat(cluster.http(user, "GET /v1/streams/scans").statusCode()).isEqualTo(200);
      assertThat(cluster.http(user, "GET /v1/streams/devices").statusCode()).isEqualTo(403);
      for (int sequence = 0; sequence < 2; sequence++) {
        assertThat(FolderFixture.publishAsDevice(cluster, sequence)).contains("\"duplicate\":true");
      }
      assertThat(FolderFixture.publishAsDevice(cluster, 2))
          .containsPattern("\"offset\":" + JUMPED + "\\b");
      assertThat(cluster.nodes().logs()).doesNotContain("damage", "may have lost data");
    }
  }
}
