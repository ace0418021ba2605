package dev.keelson.boot;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;

/** Runs the command line from a copy of the class path that is held in memory. */
public final class InMemoryMain {
  private InMemoryMain() {}

  public static void main(String[] args) throws IOException, ReflectiveOperationException {
    var jars = System.getProperty("java.class.path").split(File.pathSeparator, -1);
    var loader = new InMemoryClassLoader(Arrays.stream(jars).map(Path::of).toList());
    Thread.currentThread().setContextClassLoader(loader);
    Thread.ofPlatform().name("keelson-preload").daemon().start(() -> loader.load("dev/keelson/"));
    loader
        .loadClass("dev.keelson.cli.Keelson")
        .getMethod("main", String[].class)
        .invoke(null, (Object) args);
  }
}
