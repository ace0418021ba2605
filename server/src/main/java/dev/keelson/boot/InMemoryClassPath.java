package dev.keelson.boot;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.net.URI;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.ZipFile;

/**
 * Serves classes and resources from memory. The JVM loads a class when a line that needs it first
 * runs, and the lines that deal with a stalled disk first run when the jars cannot be read.
 *
 * <p>Where several jars have a file of the same name, only the first jar's file is served.
 */
final class InMemoryClassPath extends URLStreamHandler {
  private static final String CLASS_SUFFIX = ".class";

  private static final String SDK_FOLDER = "software/amazon/";

  private final Map<String, JarEntries.Entry> entries = new ConcurrentHashMap<>();

  /** AWS's SDK is copied only once it is used, which no loop does. It has 10 MB. */
  private final FutureTask<Void> copyOfSdk;

  /** The JDK's loader keeps its jars in this field, with those of any {@code -javaagent}. */
  private final Field jarsOfLoader;

  InMemoryClassPath() throws IOException, ReflectiveOperationException {
    jarsOfLoader = Class.forName("jdk.internal.loader.BuiltinClassLoader").getDeclaredField("ucp");
    jarsOfLoader.setAccessible(true);
    Object jars = jarsOfLoader.get(ClassLoader.getSystemClassLoader());
    var urls = (URL[]) jarsOfLoader.getType().getMethod("getURLs").invoke(jars);
    var sdkJars = new ArrayList<Path>();
    for (String jar : Arrays.stream(urls).map(URL::toString).distinct().toList()) {
      Path path = Path.of(URI.create(jar));
      try (var zip = new ZipFile(path.toFile())) {
        if (zip.getEntry(SDK_FOLDER) == null) {
          JarEntries.forEach(path, entries::putIfAbsent);
        } else {
          sdkJars.add(path);
        }
      }
    }
    copyOfSdk =
        new FutureTask<>(
            () -> {
              for (Path path : sdkJars) {
                JarEntries.forEach(path, entries::putIfAbsent);
              }
              return null;
            });
  }

  /**
   * Makes the JDK's own class loader read from here instead of the jars. A loader of ours would
   * need none of the JDK's internals, but the ahead-of-time cache links no class for such a loader.
   */
  void replaceJars() throws IOException, ReflectiveOperationException {
    URL[] root = {URL.of(URI.create("memory:/"), this)};
    jarsOfLoader.set(
        ClassLoader.getSystemClassLoader(),
        jarsOfLoader.getType().getConstructor(URL[].class).newInstance((Object) root));
  }

  /** Initializes the classes whose files match, and shows each, with its code, to {@code then}. */
  void initialize(Predicate<String> files, BiConsumer<Class<?>, byte[]> then) {
    for (String path : outerClassesFirst(entries.keySet().stream().filter(files))) {
      try {
        then.accept(
            Class.forName(path.replace('/', '.')),
            requireNonNull(entries.get(path + CLASS_SUFFIX)).read());
      } catch (ClassNotFoundException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  /**
   * A constant may be of an anonymous subclass. If one thread began with that subclass while
   * another began with the outer class, each would wait for the other for ever (JLS 12.4.2).
   */
  static List<String> outerClassesFirst(Stream<String> files) {
    return files
        .filter(file -> file.endsWith(CLASS_SUFFIX))
        .map(file -> file.substring(0, file.length() - CLASS_SUFFIX.length()))
        .sorted()
        .toList();
  }

  @Override
  protected URLConnection openConnection(URL url) throws IOException {
    String file = URI.create(url.toString()).getPath().substring(1);
    if (file.startsWith(SDK_FOLDER)) {
      copyOfSdk.run();
      try {
        copyOfSdk.get();
      } catch (ExecutionException | InterruptedException e) {
        throw new IOException(e);
      }
    }
    JarEntries.Entry entry = entries.get(file);
    if (entry == null) {
      throw new FileNotFoundException(url.toString());
    }
    return new URLConnection(url) {
      @Override
      public void connect() {}

      @Override
      public InputStream getInputStream() {
        return new ByteArrayInputStream(entry.read());
      }
    };
  }
}
