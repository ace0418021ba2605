package dev.keelson.boot;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;

/** Runs the {@code server} command from a copy of the class path that is held in memory. */
public final class InMemoryMain {
  /**
   * Initializing these ahead spares the loop the time that each would take. And compiled code that
   * meets a class which was not initialized when it was compiled is thrown away.
   */
  private static final Pattern RUN_ON_THE_LOOP = Pattern.compile("^dev/keelson/(?!boot/|command/)");

  /** Keelson replaces one class of kafka-clients, and a wildcard lists jars in no fixed order. */
  private static final Comparator<Path> OWN_JARS_FIRST =
      Comparator.comparing(jar -> !jar.getFileName().toString().startsWith("keelson-"));

  private InMemoryMain() {}

  public static void main(String[] args) throws IOException, ReflectiveOperationException {
    var jars = System.getProperty("java.class.path").split(File.pathSeparator, -1);
    var loader =
        new InMemoryClassLoader(Arrays.stream(jars).map(Path::of).sorted(OWN_JARS_FIRST).toList());
    Thread.currentThread().setContextClassLoader(loader);
    // Only a class of the same loader may look into the others.
    @SuppressWarnings("unchecked")
    var callSites =
        (BiConsumer<Class<?>, byte[]>)
            loader.loadClass(CallSites.class.getName()).getConstructor().newInstance();
    Thread.ofPlatform()
        .name("keelson-preload")
        .daemon()
        .start(() -> loader.initialize(RUN_ON_THE_LOOP.asPredicate(), callSites));
    loader
        .loadClass("dev.keelson.command.ServerMain")
        .getMethod("main", String[].class)
        .invoke(null, (Object) args);
  }
}
