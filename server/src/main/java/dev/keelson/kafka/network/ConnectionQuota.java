package dev.keelson.kafka.network;

import dev.keelson.cluster.metadata.Quota;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.quota.LargePublishPacer;
import dev.keelson.quota.QuotaMeter;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * Holds a connection to its user's quotas as Kafka does (KIP-219). A request that exceeds a quota
 * is served, its response says how long to wait, and the connection is muted for that long. It is
 * also muted while a large publish waits for the {@link LargePublishPacer}.
 */
final class ConnectionQuota {
  /**
   * A client that is told to wait does so even if the quota is lifted meanwhile. Muting enforces
   * the rest.
   */
  private static final long MAX_TOLD_NANOS = Nanos.seconds(30);

  private final QuotaMeter meter;
  private final LargePublishPacer.Client pacer;
  private final ClientContext client;
  private boolean hasAsked;
  private boolean hasPublished;
  private boolean hasFetched;

  /** The loop that set the timer clears it, though the connection may have moved since. */
  private volatile boolean willWake;

  /** Whether the pacer has admitted the publish that is being read. */
  private boolean admitted;

  ConnectionQuota(QuotaMeter meter, LargePublishPacer.Client pacer, ClientContext client) {
    this.pacer = pacer;
    this.meter = meter;
    this.client = client;
  }

  /** Whether the next request, of this length, must wait. */
  boolean isMuted(ApiKeys api, int length) {
    if (isInDebt(api)) {
      return true;
    }
    if (api == ApiKeys.PRODUCE && !admitted) {
      admitted = pacer.tryAdmit(length);
      return !admitted;
    }
    return false;
  }

  /**
   * A connection's first request of a kind waits for its user's debt, so that a client gains
   * nothing by connecting again.
   */
  private boolean isInDebt(ApiKeys api) {
    if (!isLimited(api.id)) {
      return false;
    }
    hasAsked = awaitDebtOnce(Quota.REQUEST_PERCENTAGE, hasAsked);
    if (api == ApiKeys.PRODUCE) {
      hasPublished = awaitDebtOnce(Quota.PRODUCER_BYTE_RATE, hasPublished);
    } else if (api == ApiKeys.FETCH) {
      hasFetched = awaitDebtOnce(Quota.CONSUMER_BYTE_RATE, hasFetched);
    }
    return meter.waitNanos() > 0;
  }

  /** Has {@code resume} run when it is time to ask {@link #isMuted} again. */
  void wakeLater(Loop loop, Runnable resume) {
    if (!willWake) {
      willWake = true;
      loop.schedule(
          Math.clamp(meter.waitNanos(), LargePublishPacer.RECHECK_NANOS, QuotaMeter.RECHECK_NANOS),
          () -> {
            willWake = false;
            resume.run();
          });
    }
  }

  void started(short apiKey, int frameBytes) {
    admitted = false;
    if (isLimited(apiKey)) {
      meter.chargeRequest(frameBytes);
      if (apiKey == ApiKeys.PRODUCE.id) {
        meter.chargePublished(frameBytes);
      }
    }
  }

  /** Charges for what a request was decoded to, or for its answer. */
  void worked(long bytes) {
    meter.chargeWork(bytes);
  }

  /** Returns the throttle time for the fetch's response. */
  int fetched(int frameBytes) {
    meter.chargeFetched(frameBytes);
    return throttleMillis();
  }

  /** Sets the response's throttle time, if there is one and its version has the field. */
  static void tell(ApiMessage response, short version, int millis) {
    if (millis > 0 && hasThrottleTime(response, version)) {
      try {
        // The generated classes have no interface for this.
        response.getClass().getMethod("setThrottleTimeMs", int.class).invoke(response, millis);
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException("a response lacks a field of its schema", e);
      }
    }
  }

  private static boolean hasThrottleTime(ApiMessage response, short version) {
    var schema = ApiKeys.forId(response.apiKey()).messageType.responseSchemas()[version];
    return schema.get("throttle_time_ms") != null;
  }

  int throttleMillis() {
    return (int) Math.ceilDiv(Math.min(meter.waitNanos(), MAX_TOLD_NANOS), Nanos.millis(1));
  }

  private boolean awaitDebtOnce(Quota quota, boolean done) {
    if (!done) {
      meter.awaitDebt(quota);
    }
    return true;
  }

  /** Those who are still signing in are nobody's to pay for. */
  private boolean isLimited(short apiKey) {
    return !isSigningIn(apiKey) && meter.limits(client.quotaUser());
  }

  boolean isSigningIn(short apiKey) {
    return !client.isSignedIn()
        && (apiKey == ApiKeys.API_VERSIONS.id
            || apiKey == ApiKeys.SASL_HANDSHAKE.id
            || apiKey == ApiKeys.SASL_AUTHENTICATE.id);
  }
}
