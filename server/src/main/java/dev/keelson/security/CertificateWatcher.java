package dev.keelson.security;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's certificates in step with its {@code --security} folder. A thread of its own reads
 * the files, so the loop only ever reads a field.
 *
 * <p>The files' text is compared, and not their times. That works however they are replaced: in
 * place, by a rename, or by swapping a link as Kubernetes does. New text counts only once two polls
 * in a row have found it, so files that are being copied one by one are left alone meanwhile.
 */
public final class CertificateWatcher {
  /** How long before a certificate expires the log and the status begin to say so. */
  public static final Duration EXPIRY_NOTICE = Duration.ofDays(30);

  private static final Logger LOG = LoggerFactory.getLogger(CertificateWatcher.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final Path folder;
  private final List<String> hosts;
  private volatile Certificates current;
  private volatile boolean isRefusing;

  /** What the last poll found, or null if it could not read the files. */
  private Certificates.@Nullable Source lastSeen;

  private boolean refusalIsLogged;
  private Instant nextWarning = Instant.MIN;

  public CertificateWatcher(Path folder, List<String> hosts, Certificates first) {
    this.folder = folder;
    this.hosts = hosts;
    current = first;
    lastSeen = first.source();
  }

  /** For each new connection. */
  public Tls tls() {
    return current.tls();
  }

  public Instant expiry() {
    return current.expiry();
  }

  /**
   * Whether the folder holds files that cannot be used, and with which the node could not start.
   */
  public boolean isRefusing() {
    return isRefusing;
  }

  /** {@code onDistrust} is run, on the watcher's thread, when an authority has been taken out. */
  public void start(Runnable onDistrust) {
    Thread.ofPlatform()
        .name("keelson-certificates")
        .daemon()
        .start(
            () -> {
              while (true) {
                poll(Instant.now(), onDistrust);
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
              }
            });
  }

  void poll(Instant now, Runnable onDistrust) {
    Certificates before = current;
    reload(now);
    if (!current.authorities().containsAll(before.authorities())) {
      onDistrust.run();
    }
    if (now.isAfter(nextWarning) && now.plus(EXPIRY_NOTICE).isAfter(expiry())) {
      LOG.warn("This node's certificate ends at {}. Renew it with `keelson secure`.", expiry());
      nextWarning = now.plus(Duration.ofDays(1));
    }
  }

  /** Refused files are tried again at each poll, because they may only be not valid yet. */
  private void reload(Instant now) {
    Certificates.Source source;
    try {
      source = Certificates.Source.read(folder);
    } catch (IOException e) {
      if (isSettled(null)) {
        refuse(e);
      }
      return;
    }
    if (!isSettled(source)) {
      return;
    }
    try {
      if (!source.equals(current.source())) {
        current = Certificates.of(source, hosts, now, true);
        LOG.info(
            "Loaded new certificates from {}. This node's is valid until {}. Authorities trusted: {}",
            folder,
            expiry(),
            current.authorities().size());
      }
      isRefusing = false;
    } catch (CertificateChecks.UnusableException
        | IOException
        | GeneralSecurityException
        | RuntimeException e) {
      refuse(e);
    }
  }

  private boolean isSettled(Certificates.@Nullable Source source) {
    boolean isSame = Objects.equals(source, lastSeen);
    lastSeen = source;
    refusalIsLogged &= isSame;
    return isSame;
  }

  private void refuse(Exception failure) {
    isRefusing = true;
    if (!refusalIsLogged) {
      refusalIsLogged = true;
      LOG.warn(
          "Refused the new certificates, and kept the old ones: {}",
          NodeSecrets.explain(folder, failure));
    }
  }
}
