package dev.keelson.bench.result;

import dev.keelson.status.Words;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Locale;

/** Numbers as people read them, the same in every locale. */
public final class Numbers {
  private Numbers() {}

  public static String count(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  /** Three significant digits, with no exponent. */
  public static String plain(double value) {
    if (!Double.isFinite(value)) {
      return Double.isNaN(value) ? "-" : "inf";
    }
    return BigDecimal.valueOf(value).round(new MathContext(3)).stripTrailingZeros().toPlainString();
  }

  public static String duration(double millis) {
    if (!Double.isFinite(millis)) {
      return Double.isNaN(millis) ? "-" : "no answer";
    }
    return Words.latency(millis);
  }
}
