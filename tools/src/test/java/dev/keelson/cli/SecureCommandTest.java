package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecureCommandTest {
  @Test
  void renewalDoesNotBringAReplacedAdministratorBack(@TempDir Path folder) throws Exception {
    secure(folder, "one", "two").output();
    String lostPassword = Files.readString(folder.resolve("admin.password"));

    secure(folder, "--admin", "root", "--replace-admin", "one").output();
    assertThat(folder.resolve("nodes/two/admin.scram")).content().startsWith("root\n");
    secure(folder, "one", "three").output();

    for (String node : new String[] {"one", "two", "three"}) {
      assertThat(folder.resolve("nodes/" + node + "/admin.scram")).content().startsWith("root\n");
    }
    assertThat(folder.resolve("admin.conf")).content().contains("user=root");
    assertThat(folder.resolve("admin.password")).content().isNotEqualTo(lostPassword);
  }

  @Test
  void anotherNameIsNeitherIgnoredNorTakenUnasked(@TempDir Path folder) throws Exception {
    assertThat(secure(folder, "--admin", "root", "--replace-admin", "one").exitCode()).isNotZero();
    secure(folder, "--admin", "boss", "one").output();
    String before = Files.readString(folder.resolve("admin.scram"));

    assertThat(secure(folder, "--admin", "root", "one").err()).contains("--replace-admin");
    assertThat(secure(folder, "--replace-admin", "one").err()).contains("a new name");
    secure(folder, "--admin", "boss", "one").output();

    assertThat(folder.resolve("admin.scram")).hasContent(before);
  }

  @Test
  void renewalInTheWrongFolderMakesNoNewAuthority(@TempDir Path folder) {
    Ran renewal = secure(folder, "--fleet", "trucks", "--device", "truck-7", "--renew");

    assertThat(renewal.exitCode()).isNotZero();
    assertThat(renewal.err()).contains("no authority for the fleet trucks");
    assertThat(folder).isEmptyDirectory();
  }

  private static Ran secure(Path folder, String... words) {
    var start = Stream.of("secure", "--out", folder.toString());
    return Ran.keelson(Stream.concat(start, Stream.of(words)).toArray(String[]::new));
  }
}
