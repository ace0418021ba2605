package dev.keelson.security;

import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.util.JSONObjectUtils;
import dev.keelson.access.Accounts;
import dev.keelson.access.Claim;
import dev.keelson.cluster.metadata.Hash;
import dev.keelson.loop.Nanos;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys that sign fleets' tokens. Those that an issuer publishes at an address are fetched by a
 * thread of their own, so that no sign-in waits for the network, and no issuer for another. While
 * the issuer is away, the last good set is kept.
 */
final class PublishedKeys {
  private static final Logger LOG = LoggerFactory.getLogger(PublishedKeys.class);
  private static final int MIN_RSA_BITS = 2_048;
  private static final int MAX_SET_BYTES = 64 << 10;
  private static final int TIMEOUT_MILLIS = 10_000;
  private static final long REFRESH_MILLIS = 300_000;

  /** Anyone can send a token with an unknown key, so that causes a fetch only this often. */
  private static final long MIN_GAP_MILLIS = 10_000;

  private static final class Fetched {
    volatile List<JWK> keys = List.of();
    volatile long triedMillis;
    volatile boolean hasFailed = true;
    volatile boolean isWanted;

    /** It belongs to the thread that polls. */
    @Nullable FutureTask<List<JWK>> fetch;

    /** The keys that were in doubt when that fetch began. */
    List<Long> soughtKeys = List.of();

    /** Whether the last two fetches have failed. */
    volatile boolean keepsFailing;
  }

  private final Accounts accounts;
  private final Map<String, Fetched> byAddress = new ConcurrentHashMap<>();

  PublishedKeys(Accounts accounts) {
    this.accounts = accounts;
  }

  static boolean isAddress(String source) {
    return !source.startsWith("{");
  }

  /** See {@link Claim#publishedKey}. */
  static long idOf(String source, JWK key) {
    return isAddress(source) ? Hash.of(source + key.getRequiredParams()) : 0;
  }

  static boolean isUsable(JWK key) {
    return !KeyUse.ENCRYPTION.equals(key.getKeyUse())
        && (key instanceof ECKey || (key instanceof RSAKey && key.size() >= MIN_RSA_BITS));
  }

  /** The keys of a set, less those that cannot be read (RFC 7517, section 5). */
  static List<JWK> readableIn(Map<String, Object> set) throws ParseException {
    if (!(set.get("keys") instanceof List<?> members)) {
      throw new ParseException("it has no list of keys", 0);
    }
    var keys = new ArrayList<JWK>();
    for (Object member : members) {
      try {
        keys.addAll(JWKSet.parse(Map.<String, Object>of("keys", List.of(member))).getKeys());
      } catch (ParseException | RuntimeException _) {
        // No token could be checked with it.
      }
    }
    return keys;
  }

  /** {@code source} is one of {@link Fleet.Tokens#keys}. */
  List<JWK> from(String source) throws ParseException {
    if (!isAddress(source)) {
      return List.of(JWK.parse(source));
    }
    return fetched(source).keys;
  }

  /** Has the published sets among these fetched again. True if one may have a key that we lack. */
  boolean askAgain(List<String> sources) {
    boolean mayLack = false;
    for (String address : sources.stream().filter(PublishedKeys::isAddress).toList()) {
      Fetched set = fetched(address);
      set.isWanted = true;
      mayLack |= set.hasFailed || ageMillis(set) >= MIN_GAP_MILLIS;
    }
    return mayLack;
  }

  void start() {
    Thread.ofPlatform()
        .name("keelson-token-keys")
        .daemon()
        .start(
            () -> {
              while (true) {
                poll(Thread.ofPlatform().name("keelson-token-fetch").daemon()::start);
                LockSupport.parkNanos(Nanos.millis(200));
              }
            });
  }

  void poll(Executor fetchers) {
    List<String> addresses =
        accounts.fleets().values().stream()
            .flatMap(fleet -> Stream.ofNullable(fleet.tokens()))
            .flatMap(tokens -> tokens.keys().stream())
            .filter(PublishedKeys::isAddress)
            .toList();
    byAddress.keySet().retainAll(addresses);
    for (String address : addresses) {
      Fetched set = fetched(address);
      if (set.fetch == null) {
        set.soughtKeys = accounts.keysInDoubtAt(address);
      }
      boolean isUrgent = set.isWanted || set.hasFailed || !set.soughtKeys.isEmpty();
      if (set.fetch == null && ageMillis(set) >= (isUrgent ? MIN_GAP_MILLIS : REFRESH_MILLIS)) {
        set.isWanted = false;
        set.fetch = new FutureTask<>(() -> readableIn(JSONObjectUtils.parse(download(address))));
        fetchers.execute(set.fetch);
      }
      if (set.fetch != null && set.fetch.isDone()) {
        finish(address, set, set.fetch);
      }
    }
  }

  private void finish(String address, Fetched set, Future<List<JWK>> fetch) {
    boolean failed = fetch.state() != Future.State.SUCCESS;
    if (failed) {
      LOG.warn(
          "Cannot fetch the keys at {}, and kept the last {}: {}",
          address,
          set.keys.size(),
          fetch.exceptionNow().toString());
    } else {
      take(address, set, fetch.resultNow());
    }
    set.keepsFailing = failed && set.hasFailed && set.triedMillis != 0;
    set.hasFailed = failed;
    set.triedMillis = accounts.wallMillis();
    set.fetch = null;
  }

  /** The timeout is for the whole answer, however slowly it trickles in. */
  private static String download(String address) throws IOException {
    HttpClient client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NORMAL)
            .build();
    try {
      HttpResponse<String> answer =
          client
              .sendAsync(
                  HttpRequest.newBuilder(URI.create(address)).build(),
                  BodyHandlers.limiting(BodyHandlers.ofString(), MAX_SET_BYTES))
              .get(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      if (answer.statusCode() / 100 != 2) {
        throw new IOException("HTTP " + answer.statusCode());
      }
      return answer.body().replace("\ufeff", "");
    } catch (ExecutionException | TimeoutException | InterruptedException e) {
      throw new IOException(e);
    } finally {
      client.shutdownNow();
    }
  }

  private void take(String address, Fetched set, List<JWK> found) {
    List<JWK> keys = found.stream().filter(PublishedKeys::isUsable).toList();
    // First, or a token of a new key would be taken for one whose key has been withdrawn.
    var ids = new HashSet<Long>();
    byAddress.forEach(
        (each, its) ->
            (each.equals(address) ? keys : its.keys).forEach(key -> ids.add(idOf(each, key))));
    accounts.setPublishedKeys(ids);
    set.keys = keys;
    accounts.onLookedFor(address, set.soughtKeys);
  }

  /** The addresses at which a withdrawal would go unseen. */
  List<String> failingAddresses() {
    return byAddress.entrySet().stream()
        .filter(each -> each.getValue().keepsFailing)
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /** A clock that was set back makes a set old, and not young. */
  private long ageMillis(Fetched set) {
    return Math.abs(accounts.wallMillis() - set.triedMillis);
  }

  private Fetched fetched(String address) {
    return byAddress.computeIfAbsent(address, _ -> new Fetched());
  }
}
