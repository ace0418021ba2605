package dev.keelson.node;

import dev.keelson.boot.ResidentJvm;
import dev.keelson.node.net.CannotStartException;
import dev.keelson.record.Codecs;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.epoll.Epoll;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.ZoneId;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.zip.CRC32C;
import javax.crypto.Mac;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does, while the store recovers, everything that would read a file on its first use. The jars are
 * not among those: they are in memory already. LoopTouchesNoFileIT finds what is missing here.
 */
final class Preload {
  private static final Logger LOG = LoggerFactory.getLogger(Preload.class);

  private Preload() {}

  static CompletableFuture<Void> start() {
    Executor threads = task -> Thread.ofPlatform().name("keelson-preload").daemon().start(task);
    return CompletableFuture.allOf(
        CompletableFuture.runAsync(ResidentJvm::loadClasses, threads),
        CompletableFuture.runAsync(Preload::useLibraries, threads));
  }

  /** Waits for what {@link #start} began. */
  static void await(CompletableFuture<Void> preloading) {
    try {
      preloading.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof CannotStartException explained ? explained : e;
    }
  }

  private static void useLibraries() {
    loadCodecs();
    ByteBufAllocator.DEFAULT.ioBuffer(1).release();
    new CRC32C().update(ByteBuffer.allocateDirect(1));
    try {
      var _ =
          List.of(
              NetUtil.LOCALHOST,
              DefaultChannelId.newInstance(),
              ZoneId.systemDefault().getRules(),
              new SecureRandom().nextLong(),
              UUID.randomUUID(),
              Mac.getInstance("HmacSHA256"),
              String.format("%,.1f", 1e3));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
    // Only what is mapped by now gets locked, and the loop's thread may not have come this far.
    var _ = Epoll.isAvailable();
    if (!ResidentJvm.lock()) {
      LOG.info(
          "The JVM's own files are not locked in memory, so a stall of their disk could pause this"
              + " node. In production, raise the limit on locked memory (ulimit -l).");
    }
  }

  /**
   * Loads the compression libraries from a temporary folder, and deletes it. Snappy deletes the
   * library that it unpacks only on a normal exit, and a node halts instead.
   */
  private static void loadCodecs() {
    try {
      Path scratch = Files.createTempDirectory("keelson-codecs");
      System.setProperty("org.xerial.snappy.tempdir", scratch.toString());
      Codecs.load();
      try (var unpacked = Files.list(scratch)) {
        for (Path library : unpacked.toList()) {
          Files.delete(library);
        }
      }
      Files.delete(scratch);
    } catch (IOException | KafkaException | LinkageError e) {
      throw new CannotStartException(
          "cannot load the compression libraries (%s). Name a folder that may hold programs with"
                  .formatted(e)
              + " KEELSON_JAVA_OPTS=-Djava.io.tmpdir=DIR.");
    }
  }
}
