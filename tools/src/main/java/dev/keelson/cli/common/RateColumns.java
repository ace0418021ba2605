package dev.keelson.cli.common;

import dev.keelson.door.Rates;
import dev.keelson.status.Words;
import java.util.Locale;

/** Rates as the cells of a table: messages a second, and their bytes. */
public final class RateColumns {
  private RateColumns() {}

  public static String in(Rates rates) {
    return cell(rates.messagesIn(), rates.bytesIn());
  }

  public static String out(Rates rates) {
    return cell(rates.messagesOut(), rates.bytesOut());
  }

  private static String cell(double messages, double bytes) {
    String format = messages < 10 ? "%.1f (%s)" : "%.0f (%s)";
    return bytes == 0
        ? "0"
        : String.format(Locale.ROOT, format, messages, Words.size(Math.round(bytes)));
  }
}
