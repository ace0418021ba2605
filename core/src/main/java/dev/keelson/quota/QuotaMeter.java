package dev.keelson.quota;

import dev.keelson.cluster.metadata.Quota;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Charges one connection's requests to its user. A charge that leaves the user in debt makes this
 * connection wait until the debt of that moment is paid. So the user's connections take turns, in
 * the order in which they were charged. It belongs to whoever may touch the connection.
 */
public final class QuotaMeter {
  /** A connection that waits asks again this often, so that it notices a change of quotas. */
  public static final long RECHECK_NANOS = Nanos.seconds(1);

  /** Shorter waits would cost a timer for each request. What is not used meanwhile is saved up. */
  private static final long MIN_WAIT_NANOS = Nanos.millis(10);

  // A request's time is reckoned, and not measured. Most of its work is done later, in batches with
  // other users' requests, and a clock would charge the user for the node's own pauses.
  private static final long REQUEST_NANOS = Nanos.micros(20);
  private static final long NANOS_PER_BYTE = 4;

  private final Quotas quotas;
  private final Loop loop;
  private String user = "";
  private long generation = -1;
  private @Nullable Allowance allowance;
  private long waitUntilNanos;

  QuotaMeter(Quotas quotas, Loop loop) {
    this.quotas = quotas;
    this.loop = loop;
  }

  /** Says who is asking, and returns whether that user has a quota. If not, nothing is charged. */
  public boolean limits(String asker) {
    if (!quotas.areAnySet()) {
      allowance = null;
      waitUntilNanos = 0;
    } else if (generation != quotas.generation() || !user.equals(asker)) {
      Allowance before = allowance;
      user = asker;
      generation = quotas.generation();
      allowance = quotas.allowanceOf(asker);
      waitUntilNanos = allowance != null && allowance.equals(before) ? waitUntilNanos : 0;
    }
    return allowance != null;
  }

  /** Charges the time for a request of so many bytes. */
  public void chargeRequest(long bytes) {
    charge(Quota.REQUEST_PERCENTAGE, REQUEST_NANOS + bytes * NANOS_PER_BYTE);
  }

  /** Charges the time for more bytes of a request, or of its answer. */
  public void chargeWork(long bytes) {
    charge(Quota.REQUEST_PERCENTAGE, bytes * NANOS_PER_BYTE);
  }

  public void chargePublished(long bytes) {
    charge(Quota.PRODUCER_BYTE_RATE, bytes);
  }

  public void chargeFetched(long bytes) {
    charge(Quota.CONSUMER_BYTE_RATE, bytes);
  }

  /**
   * Charges for jobs, and returns the debt in nanoseconds. The connection does not wait for it,
   * since their locks are running. Only its next take must.
   */
  public long chargeJobs(long bytes) {
    long debtNanos =
        allowance == null ? 0 : allowance.charge(Quota.CONSUMER_BYTE_RATE, bytes, loop.nanos());
    if (debtNanos > 0 && bytes > 0) {
      quotas.countThrottled(Quota.CONSUMER_BYTE_RATE);
    }
    return debtNanos;
  }

  /** How long the user's present debt will take to pay, whichever connections ran it up. */
  public long debtNanos(Quota quota) {
    return allowance == null ? 0 : allowance.debtNanos(quota, loop.nanos());
  }

  /** Makes this connection wait for {@link #debtNanos} too. */
  public void awaitDebt(Quota quota) {
    waitFor(quota, debtNanos(quota));
  }

  /** How much longer this connection must wait. */
  public long waitNanos() {
    return waitUntilNanos == 0 || !limits(user) ? 0 : Math.max(0, waitUntilNanos - loop.nanos());
  }

  /** For a connection that has been told to come back later, and so need not wait. */
  public void stopWaiting() {
    waitUntilNanos = 0;
  }

  private void charge(Quota quota, long units) {
    if (allowance != null && limits(user)) {
      waitFor(quota, Objects.requireNonNull(allowance).charge(quota, units, loop.nanos()));
    }
  }

  private void waitFor(Quota quota, long debtNanos) {
    if (debtNanos > 0) {
      if (waitUntilNanos <= loop.nanos()) {
        quotas.countThrottled(quota);
      }
      waitUntilNanos = Math.max(waitUntilNanos, loop.nanos() + Math.max(debtNanos, MIN_WAIT_NANOS));
    }
  }
}
