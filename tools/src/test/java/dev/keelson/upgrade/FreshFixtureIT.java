package dev.keelson.upgrade;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Shows that the next release's fixture can still be made when the time comes. */
@Timeout(600)
class FreshFixtureIT {
  @Test
  void aFolderFromThisBuildIsRead(@TempDir Path folder) throws Exception {
    Path archive = folder.resolve("fresh.tar.xz");
    FolderFixture.make(
        Files.createDirectory(folder.resolve("making")), archive, /* isThisBuild= */ true);

    FolderFixtureIT.check(archive, folder);
  }

  @Test
  void aFolderWithASpareAndAnOpenTransactionIsRead(@TempDir Path folder) throws Exception {
    Path archive = folder.resolve("fresh" + TroubledFixture.SUFFIX);
    TroubledFixture.make(Files.createDirectory(folder.resolve("making")), archive);

    FolderFixtureIT.check(archive, folder);
  }
}
