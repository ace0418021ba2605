package dev.keelson.boot;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Serves classes and resources from memory. The JVM loads a class when a line that needs it first
 * runs, and the lines that deal with a stalled disk first run when the jars cannot be read.
 */
final class InMemoryClassLoader extends ClassLoader {
  static {
    registerAsParallelCapable();
  }

  private static final String CLASS_SUFFIX = ".class";

  private final Map<String, List<JarEntries.Entry>> entries = new HashMap<>();

  InMemoryClassLoader(List<Path> jars) throws IOException {
    super(getPlatformClassLoader());
    for (Path jar : jars) {
      JarEntries.forEach(
          jar, (name, entry) -> entries.computeIfAbsent(name, _ -> new ArrayList<>(1)).add(entry));
    }
  }

  /** Initializes the classes whose files match, and shows each, with its code, to {@code then}. */
  void initialize(Predicate<String> files, BiConsumer<Class<?>, byte[]> then) {
    for (var entry : entries.entrySet()) {
      String file = entry.getKey();
      if (file.endsWith(CLASS_SUFFIX) && files.test(file)) {
        String name = file.substring(0, file.length() - CLASS_SUFFIX.length()).replace('/', '.');
        try {
          then.accept(Class.forName(name, true, this), entry.getValue().getFirst().read());
        } catch (ClassNotFoundException e) {
          throw new IllegalStateException(e);
        }
      }
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    var found = entries.get(name.replace('.', '/') + CLASS_SUFFIX);
    if (found == null) {
      throw new ClassNotFoundException(name);
    }
    byte[] code = found.getFirst().read();
    return defineClass(name, code, 0, code.length);
  }

  @Override
  protected @Nullable URL findResource(String name) {
    var found = entries.get(name);
    return found == null ? null : url(name, found.getFirst());
  }

  @Override
  protected Enumeration<URL> findResources(String name) {
    return Collections.enumeration(
        entries.getOrDefault(name, List.of()).stream().map(entry -> url(name, entry)).toList());
  }

  private static URL url(String name, JarEntries.Entry entry) {
    var handler =
        new URLStreamHandler() {
          @Override
          protected URLConnection openConnection(URL url) {
            return new URLConnection(url) {
              @Override
              public void connect() {}

              @Override
              public InputStream getInputStream() {
                return new ByteArrayInputStream(entry.read());
              }
            };
          }
        };
    try {
      return URL.of(new URI("memory", null, "/" + name, null), handler);
    } catch (IOException | URISyntaxException e) {
      throw new IllegalArgumentException(name, e);
    }
  }
}
