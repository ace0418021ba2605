package dev.keelson.metrics;

import dev.keelson.quota.Quotas;

/** Who is being held back by a quota, and how often. */
public final class QuotaMetrics {
  private QuotaMetrics() {}

  public static void register(Metrics metrics, Quotas quotas) {
    metrics.counter(
        "quota_throttles",
        "Times that a connection was made to wait, or a request refused, by the quota that its user exceeded.",
        "quota",
        quotas::throttledRequests);
    metrics.gauge(
        "quota_debt_seconds",
        "For up to 100 users who are over a quota now, how long they must wait.",
        "user",
        quotas::debtSeconds);
  }
}
