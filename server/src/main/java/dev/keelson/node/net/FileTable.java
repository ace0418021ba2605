package dev.keelson.node.net;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.keelson.os.Libc;
import java.lang.management.ManagementFactory;

/**
 * The kernel's table of this process's open files, and the shares of it that incoming connections
 * may take. A store that cannot open a file ends the node.
 */
final class FileTable {
  private static final long MAX_FILES =
      ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
          ? unix.getMaxFileDescriptorCount()
          : Long.MAX_VALUE;

  /**
   * Half is for unauthenticated connections to the peer port, and half for the store and the links.
   */
  private static final int RESERVED_FILES =
      (int) Math.min(2 * UnauthenticatedConnections.MAX_CONNECTIONS, MAX_FILES / 2);

  static final int MAX_UNAUTHENTICATED_PEERS = RESERVED_FILES / 2;
  static final long MAX_CLIENTS = MAX_FILES - RESERVED_FILES;

  private static final int STANDARD_ERROR = 2;
  private static final int F_DUPFD = 0;

  private FileTable() {}

  /**
   * Linux doubles the table when it is full, and the thread that wanted one more file then sleeps
   * for 20 to 40 ms, until no other can be reading the old one. That would be the loop, accepting a
   * client. So this opens and closes a file with the last number needed. The table never shrinks.
   */
  static void makeRoomFor(long clients) {
    if (!System.getProperty("os.name").equals("Linux")) {
      return;
    }
    int files = Math.toIntExact(clients + RESERVED_FILES);
    Libc fcntl = Libc.variadic("fcntl", 2, JAVA_INT, JAVA_INT, JAVA_INT);
    int last = fcntl.call(STANDARD_ERROR, F_DUPFD, files - 1);
    if (last >= 0) {
      new Libc("close", JAVA_INT).call(last);
    }
  }
}
