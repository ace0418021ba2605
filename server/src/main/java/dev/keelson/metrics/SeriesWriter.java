package dev.keelson.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;

/**
 * Writes one gauge in Prometheus's text format, a series at a time. The Prometheus client holds
 * several objects for every series until it has sorted them all, and with tens of thousands of
 * series that lengthens the garbage collector's pauses.
 */
final class SeriesWriter {
  private final ByteArrayOutputStream out;
  private final String name;
  private final StringBuilder line = new StringBuilder();

  SeriesWriter(ByteArrayOutputStream out, String name, String help) {
    this.out = out;
    this.name = name;
    out.writeBytes("# HELP %s %s\n# TYPE %s gauge\n".formatted(name, help, name).getBytes(UTF_8));
  }

  SeriesWriter label(String label, String value) {
    if (line.isEmpty()) {
      line.append(name).append('{');
    } else {
      line.append(',');
    }
    line.append(label).append("=\"");
    for (int i = 0; i < value.length(); i++) {
      char next = value.charAt(i);
      switch (next) {
        case '\\', '"' -> line.append('\\').append(next);
        case '\n' -> line.append("\\n");
        default -> line.append(next);
      }
    }
    line.append('"');
    return this;
  }

  /** Ends a series, which must have had a label. */
  void value(long value) {
    out.writeBytes(line.append("} ").append(value).append(".0\n").toString().getBytes(UTF_8));
    line.setLength(0);
  }
}
