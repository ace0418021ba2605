package dev.keelson.store.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.keelson.os.Libc;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The files in the machine's memory that hold the high-water marks of one user's data folders. To
 * lose one is always safe: the next start of its folder is then not clean.
 */
final class MarkFiles {
  /** Any user can write here, under systemd's protections and in a read-only container too. */
  static final Path SHARED_MEMORY = Path.of("/dev/shm");

  /** Each takes a page. Running nodes keep writing theirs, so those of deleted folders go first. */
  static final int MAX_FILES = 1_024;

  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rwx------");

  private MarkFiles() {}

  /** Opens the mark of a data folder, which is all zeros if it is new. */
  static FileChannel open(Path memory, Path folder) throws IOException {
    Path marks = privateFolderIn(memory);
    Path mark = marks.resolve(nameOf(folder));
    if (!Files.exists(mark)) {
      makeRoomIn(marks);
    }
    FileChannel channel = FileChannel.open(mark, CREATE, READ, WRITE);
    try {
      if (channel.size() == 0) {
        channel.write(ByteBuffer.allocate(1)); // Takes the page, so no later write lacks room.
      }
      return channel;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  private static Path privateFolderIn(Path memory) throws IOException {
    if (!Files.getFileStore(memory).type().equals("tmpfs")) {
      throw new IOException(memory + " is not a tmpfs");
    }
    int user = new Libc("geteuid").call();
    Path marks = memory.resolve("keelson-" + Integer.toUnsignedString(user));
    try {
      Files.createDirectory(marks, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
    } catch (FileAlreadyExistsException _) {
      Map<String, Object> found =
          Files.readAttributes(marks, "unix:uid,isDirectory,permissions", NOFOLLOW_LINKS);
      if (!found.equals(Map.of("uid", user, "isDirectory", true, "permissions", OWNER_ONLY))) {
        throw new IOException(marks + " is not a folder that only this user can write to");
      }
    }
    return marks;
  }

  /**
   * A folder is named by its device and inode, which a new name or a new container leaves alone. A
   * copy or a clone that is in use beside it has others.
   */
  private static String nameOf(Path folder) throws IOException {
    long device = (Long) Files.getAttribute(folder, "unix:dev");
    return device + "-" + attachmentOf(device) + "-" + Files.getAttribute(folder, "unix:ino");
  }

  /**
   * The number that Linux draws each time that a block device is attached. A volume that has been
   * away may have run on another machine, of which this machine's mark knows nothing.
   */
  private static String attachmentOf(long device) throws IOException {
    long major = (device >> 8 & 0xfff) | (device >> 32 & 0xfffff000L);
    long minor = (device & 0xff) | (device >> 12 & 0xffffff00L);
    Path block = Path.of("/sys/dev/block", major + ":" + minor);
    for (Path file : List.of(block.resolve("diskseq"), block.resolve("../diskseq"))) {
      if (Files.isReadable(file)) {
        return Files.readString(file).strip();
      }
    }
    return "0";
  }

  private static void makeRoomIn(Path marks) throws IOException {
    List<Map.Entry<Path, Long>> newestFirst;
    try (Stream<Path> files = Files.list(marks)) {
      newestFirst =
          files
              .map(file -> Map.entry(file, file.toFile().lastModified()))
              .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
              .toList();
    }
    for (int i = MAX_FILES - 1; i < newestFirst.size(); i++) {
      Files.deleteIfExists(newestFirst.get(i).getKey());
    }
  }
}
