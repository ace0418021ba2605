package dev.keelson.http.network;

import dev.keelson.cluster.metadata.Quota;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import dev.keelson.loop.Nanos;
import dev.keelson.quota.QuotaMeter;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.jspecify.annotations.Nullable;

/**
 * Holds a connection to its user's quotas. A request waits while its user is a little in debt, and
 * is refused if the wait would be long. Requests about the cluster itself are free, so that a
 * flooding client cannot keep an operator of the same name from seeing or stopping it.
 */
final class HttpQuota {
  private static final long MAX_DELAY_NANOS = Nanos.seconds(5);

  /** Slows a client that ignores Retry-After. */
  private static final long REFUSE_AFTER_NANOS = Nanos.seconds(1);

  private final Loops loops;
  private final QuotaMeter meter;

  // What the current request is charged to.
  private boolean limited;
  private @Nullable Quota bytes;

  HttpQuota(Loops loops, QuotaMeter meter) {
    this.loops = loops;
    this.meter = meter;
  }

  /**
   * Charges a request whose body has yet to be read. Returns null if it may start now. Otherwise
   * one of the callbacks runs later, unless the result is cancelled.
   */
  Loop.@Nullable Timer admit(
      Permission needed,
      boolean publishes,
      String user,
      long bodyBytes,
      Runnable start,
      Consumer<Problem> refuse) {

    limited =
        !(needed instanceof Permission.None || needed instanceof Permission.OnCluster)
            && meter.limits(user);
    if (!limited) {
      return null;
    }
    boolean reads =
        needed instanceof Permission.OnKey
            || (needed instanceof Permission.OnStream(var operation, _)
                && operation == AclOperation.READ);
    bytes = publishes ? Quota.PRODUCER_BYTE_RATE : reads ? Quota.CONSUMER_BYTE_RATE : null;
    Quota worst =
        bytes != null && meter.debtNanos(bytes) > meter.debtNanos(Quota.REQUEST_PERCENTAGE)
            ? bytes
            : Quota.REQUEST_PERCENTAGE;
    meter.stopWaiting();
    meter.awaitDebt(worst);
    long delayNanos = meter.waitNanos();
    if (delayNanos > MAX_DELAY_NANOS) {
      limited = false;
      return loops
          .current()
          .schedule(
              REFUSE_AFTER_NANOS,
              () -> refuse.accept(overQuota(user, worst, delayNanos - REFUSE_AFTER_NANOS)));
    }
    meter.chargeRequest(0);
    received(bodyBytes);
    return delayNanos == 0 ? null : loops.current().schedule(delayNanos, start);
  }

  /** Charges bytes of the body that have not been charged yet. */
  void received(long bodyBytes) {
    if (limited) {
      meter.chargeWork(bodyBytes);
      if (bytes == Quota.PRODUCER_BYTE_RATE) {
        meter.chargePublished(bodyBytes);
      }
    }
  }

  void sent(int answerBytes) {
    if (limited) {
      meter.chargeWork(answerBytes);
      if (bytes == Quota.CONSUMER_BYTE_RATE) {
        meter.chargeFetched(answerBytes);
      }
    }
  }

  /** For a stream of events: runs {@code next} once what has been sent is paid for. */
  void whenPaid(Runnable next) {
    long waitNanos = limited ? meter.waitNanos() : 0;
    if (waitNanos == 0) {
      next.run();
    } else {
      loops.current().schedule(Math.min(waitNanos, QuotaMeter.RECHECK_NANOS), () -> whenPaid(next));
    }
  }

  /** The request is over, or its client has gone. */
  void stopCharging() {
    limited = false;
  }

  private static Problem overQuota(String user, Quota quota, long waitNanos) {
    long seconds = Math.ceilDiv(waitNanos, Nanos.seconds(1));
    return new Problem(
            Problem.Kind.OVER_QUOTA,
            "%s is over the quota %s. Nothing was done: try again in %d s."
                .formatted(user, quota, seconds))
        .withHeader(HttpHeaderNames.RETRY_AFTER, Long.toString(seconds));
  }
}
