package dev.keelson.cli.common;

import static java.util.Objects.requireNonNull;

import dev.keelson.status.Words;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Numbers with units, for options. {@code unlimited} is -1. */
public final class Quantities {
  private static final Pattern FORM = Pattern.compile("(\\d{1,9}(?:\\.\\d+)?)([a-z]*)");

  private static final String UNLIMITED = "unlimited";

  private Quantities() {}

  public static final class Millis implements ITypeConverter<Long> {
    private static final Map<String, Long> UNITS =
        Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
    private static final Map<String, String> NAMES =
        Map.of("ms", "millisecond", "s", "second", "m", "minute", "h", "hour", "d", "day");

    @Override
    public Long convert(String text) {
      if (text.endsWith("M")) {
        throw new TypeConversionException(
            "'" + text + "' could be minutes or months. Write minutes as 6m, and months in days");
      }
      return parse(text, UNITS, "500ms, 2s, 10m, 12h or 7d");
    }

    /** With the unit spelt out, as in "6 minutes". */
    public static String inWords(long millis) {
      Matcher parts = FORM.matcher(format(millis));
      return parts.matches()
          ? Words.count(Long.parseLong(parts.group(1)), requireNonNull(NAMES.get(parts.group(2))))
          : format(millis);
    }

    public static String format(long millis) {
      return millis < 0 ? UNLIMITED : Quantities.format(millis, UNITS);
    }
  }

  public static final class Bytes implements ITypeConverter<Long> {
    private static final Map<String, Long> UNITS =
        Map.of("", 1L, "k", 1L << 10, "m", 1L << 20, "g", 1L << 30, "t", 1L << 40);

    @Override
    public Long convert(String text) {
      return parse(text.replaceFirst("(?i)i?b$", ""), UNITS, "4096, 64K, 1M or 20G");
    }

    public static String format(long bytes) {
      if (bytes < 0) {
        return UNLIMITED;
      }
      return bytes % 1024 == 0
          ? Quantities.format(bytes, UNITS).toUpperCase(Locale.ROOT) + "iB"
          : Words.count(bytes, "byte");
    }
  }

  /** Exactly, and as an option would take it: in the largest unit that leaves no fraction. */
  private static String format(long value, Map<String, Long> units) {
    var unit =
        units.entrySet().stream()
            .filter(each -> value % each.getValue() == 0)
            .max(Map.Entry.comparingByValue())
            .orElseThrow();
    return value / unit.getValue() + unit.getKey();
  }

  private static long parse(String text, Map<String, Long> units, String examples) {
    if (text.equals(UNLIMITED)) {
      return -1;
    }
    Matcher parts = FORM.matcher(text.toLowerCase(Locale.ROOT));
    Long unit = parts.matches() ? units.get(parts.group(2)) : null;
    if (unit == null) {
      throw new TypeConversionException("'" + text + "' is not like " + examples);
    }
    return Math.round(Double.parseDouble(parts.group(1)) * unit);
  }
}
