package dev.keelson.archive;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Object storage, below one prefix. Every method blocks, so no loop calls one: see {@link
 * BucketClient}. A call that has failed may still take effect, at any later time. A failure's
 * message is for the operator.
 */
public interface Bucket {
  /** An object is missing, or does not have the bytes that were written. */
  final class BadObjectException extends IOException {
    private static final long serialVersionUID = 1;

    /** How the description of an object that is not there begins. */
    public static final String MISSING = "missing";

    final String key;
    final boolean isMissing;

    public BadObjectException(String key, String what) {
      super("the object " + key + " is " + what);
      this.key = key;
      isMissing = what.startsWith(MISSING);
    }
  }

  /** Durably stores the parts, one after another, as one object. */
  void put(String key, List<byte[]> parts) throws IOException;

  /**
   * Opens an object, to read so many bytes at most. It may end first.
   *
   * @throws BadObjectException if there is no such object
   */
  InputStream get(String key, long position, int bytes) throws IOException;

  /**
   * The first few names in a folder that come after {@code after}, in order, and none only if there
   * are no more. The folder and the names of its own folders end in a slash.
   */
  List<String> list(String folder, String after) throws IOException;

  /** All the names in a folder that begin with {@code prefix}, and go on after it. */
  default List<String> listAll(String folder, String prefix) throws IOException {
    var all = new ArrayList<String>();
    for (String after = prefix; ; after = all.getLast()) {
      List<String> page = list(folder, after);
      page.stream().filter(name -> name.startsWith(prefix)).forEach(all::add);
      if (page.isEmpty() || !page.getLast().startsWith(prefix)) {
        return all;
      }
    }
  }

  /** The first of those names. */
  default Optional<String> first(String folder, String prefix) throws IOException {
    return list(folder, prefix).stream().findFirst().filter(name -> name.startsWith(prefix));
  }

  default boolean has(String folder, String name) throws IOException {
    List<String> page = list(folder, name.substring(0, name.length() - 1));
    while (!page.isEmpty() && page.getLast().compareTo(name) < 0) {
      page = list(folder, page.getLast());
    }
    return page.contains(name);
  }

  /** False if the object is missing or empty. */
  default boolean canRead(String key) throws IOException {
    try {
      get(key, 0, 1).close();
      return true;
    } catch (BadObjectException _) {
      return false;
    }
  }

  /** Deletes those that exist, of at most as many as {@link #list} returns. */
  void delete(List<String> keys) throws IOException;
}
