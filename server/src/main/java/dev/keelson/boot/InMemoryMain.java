package dev.keelson.boot;

import java.io.IOException;
import java.util.regex.Pattern;

/** Runs the {@code server} command from a copy of the class path that is held in memory. */
public final class InMemoryMain {
  /**
   * Initializing these ahead spares the loop the time that each would take. And compiled code that
   * meets a class which was not initialized when it was compiled is thrown away.
   */
  private static final Pattern RUN_ON_THE_LOOP =
      Pattern.compile("^dev/keelson/(?!boot/|bucket/|command/)");

  private InMemoryMain() {}

  public static void main(String[] args) throws IOException, ReflectiveOperationException {
    var classPath = new InMemoryClassPath();
    // Training records the classes for a cache, with which a node listens after 0.91 s instead of
    // 1.75 s. It is off since the node then reads jars on its loop, where a slow disk would stall
    // it. Only `keelson train` should turn it on. See journal/node-quick-start.md.
    // The JVM records only classes that come from a jar.
    if (!Boolean.getBoolean("keelson.training")) {
      classPath.replaceJars();
    }
    // A logger that one thread asks for while another sets the logging up can stay silent for good.
    var _ = Class.forName("org.slf4j.LoggerFactory").getMethod("getILoggerFactory").invoke(null);
    Thread.ofPlatform().name("keelson-preload").daemon().start(() -> preload(classPath));
    Class.forName("dev.keelson.command.ServerMain")
        .getMethod("main", String[].class)
        .invoke(null, (Object) args);
  }

  private static void preload(InMemoryClassPath classPath) {
    classPath.initialize(RUN_ON_THE_LOOP.asPredicate(), (_, _) -> {});
    CallSites.awaitSpareTime();
    classPath.initialize(RUN_ON_THE_LOOP.asPredicate(), CallSites::warmUp);
  }
}
