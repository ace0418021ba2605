package dev.keelson.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

class MarkFilesTest {
  @TempDir(factory = InMemory.class)
  Path memory;

  @TempDir Path root;

  static final class InMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(MarkFiles.SHARED_MEMORY, "marks");
    }
  }

  @Test
  void markFollowsItsFolderAndNotThePath() throws IOException {
    Path data = Files.createDirectory(root.resolve("data"));
    try (FileChannel mark = MarkFiles.open(memory, data)) {
      mark.write(ByteBuffer.allocate(64), 0);
    }

    Path renamed = Files.move(data, root.resolve("renamed"));
    Files.createDirectory(data);

    try (FileChannel same = MarkFiles.open(memory, renamed);
        FileChannel other = MarkFiles.open(memory, data)) {
      assertThat(same.size()).isEqualTo(64);
      assertThat(other.size()).isLessThan(64);
    }
  }

  @Test
  void marksDoNotPileUp() throws IOException {
    MarkFiles.open(memory, root).close();
    Path marks = filesIn(memory).getFirst();
    for (int i = 0; i < MarkFiles.MAX_FILES + 10; i++) {
      Files.createFile(marks.resolve("old-" + i));
    }

    MarkFiles.open(memory, Files.createDirectory(root.resolve("data"))).close();

    assertThat(filesIn(marks)).hasSize(MarkFiles.MAX_FILES);
  }

  @Test
  void folderThatOthersCanWriteToIsNotBelieved() throws IOException {
    MarkFiles.open(memory, root).close();

    Files.setPosixFilePermissions(
        filesIn(memory).getFirst(), PosixFilePermissions.fromString("rwxrwxrwx"));

    assertThatIOException().isThrownBy(() -> MarkFiles.open(memory, root));
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    }
  }
}
