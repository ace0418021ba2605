package dev.keelson.bench.plot;

import dev.keelson.bench.plot.Chart.Band;
import dev.keelson.bench.plot.Chart.Line;
import dev.keelson.bench.plot.Chart.Panel;
import dev.keelson.bench.plot.Chart.Point;
import dev.keelson.bench.result.Numbers;
import java.util.Locale;

/** Draws a chart on a card of its own, so that it reads the same on a light page and a dark one. */
final class Svg {
  private static final int WIDTH = 880;
  private static final int MARGIN = 32;
  private static final int LEFT = 88;
  private static final int RIGHT = WIDTH - MARGIN - 8;
  private static final int HEADING_HEIGHT = 84;
  private static final int PANEL_HEADING_HEIGHT = 44;
  private static final int FOOT_HEIGHT = 62;
  private static final double LETTER_WIDTH = 6.6;
  private static final String INK = "#1f2328";
  private static final String FAINT_INK = "#656d76";
  private static final String RULE = "#e4e8ec";

  private final Chart chart;
  private final StringBuilder out = new StringBuilder();

  Svg(Chart chart) {
    this.chart = chart;
  }

  String draw() {
    int bottom =
        HEADING_HEIGHT
            + chart.panels().stream().mapToInt(p -> PANEL_HEADING_HEIGHT + p.heightPixels()).sum();
    int height = bottom + FOOT_HEIGHT;
    put(
        "<svg xmlns='http://www.w3.org/2000/svg' role='img' width='%d' height='%d' viewBox='0 0 %d"
            + " %d' font-family='Inter, -apple-system, Segoe UI, Helvetica, Arial, sans-serif'>",
        WIDTH, height, WIDTH, height);
    put("<title>%s</title>", escape(chart.title()));
    put(
        "<rect x='.5' y='.5' width='%d' height='%d' rx='10' fill='#fff' stroke='#d0d7de'/>",
        WIDTH - 1, height - 1);
    text(MARGIN, 44, 21, 700, INK, "start", chart.title());
    text(MARGIN, 68, 13, 400, FAINT_INK, "start", chart.subtitle());
    int top = HEADING_HEIGHT;
    for (Panel panel : chart.panels()) {
      top += PANEL_HEADING_HEIGHT;
      panel(panel, top);
      top += panel.heightPixels();
    }
    for (double tick : chart.x().ticks()) {
      text(x(tick), bottom + 20, 12, 400, FAINT_INK, "middle", Numbers.count(Math.round(tick)));
    }
    text((LEFT + RIGHT) / 2.0, bottom + 42, 12, 400, FAINT_INK, "middle", chart.xName());
    put("</svg>");
    return out.toString();
  }

  private void panel(Panel panel, int top) {
    text(MARGIN, top - 15, 14, 600, INK, "start", panel.title());
    legend(panel, top - 15);
    for (Band band : chart.bands()) {
      put(
          "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='#fff1e5'/>",
          x(band.from()), top, x(band.to()) - x(band.from()), panel.heightPixels());
    }
    for (double tick : panel.y().ticks()) {
      double y = y(panel, top, tick);
      put("<path d='M%d %.1fH%d' stroke='%s'/>", LEFT, y, RIGHT, RULE);
      text(LEFT - 10, y + 4, 12, 400, FAINT_INK, "end", panel.tickLabel().apply(tick));
    }
    if (!Double.isNaN(panel.goal())) {
      double y = y(panel, top, panel.goal());
      put("<path d='M%d %.1fH%d' stroke='%s' stroke-dasharray='4 4'/>", LEFT, y, RIGHT, FAINT_INK);
      text(
          RIGHT, y - 6, 12, 400, FAINT_INK, "end", panel.tickLabel().apply(panel.goal()) + " goal");
    }
    if (chart.panels().stream().allMatch(other -> other.heightPixels() <= panel.heightPixels())) {
      for (Band band : chart.bands()) {
        double middle = (x(band.from()) + x(band.to())) / 2;
        text(middle, top + 19, 12, 600, "#bc4c00", "middle", band.label());
      }
    }
    // The first line matters most, so it is drawn last, on top.
    panel.lines().reversed().forEach(line -> line(panel, top, line));
  }

  private void legend(Panel panel, int y) {
    double right = RIGHT;
    for (Line line : panel.lines().reversed()) {
      if (line.name().isEmpty()) {
        continue;
      }
      double left = right - line.name().length() * LETTER_WIDTH;
      text(left, y, 12, 500, INK, "start", line.name());
      put(
          "<path d='M%.1f %dh14' stroke='%s' stroke-width='3' stroke-linecap='round'/>",
          left - 21, y - 4, line.colour());
      right = left - 38;
    }
  }

  private void line(Panel panel, int top, Line line) {
    var path = new StringBuilder();
    for (Point point : line.points()) {
      if (Double.isNaN(point.y())) {
        continue;
      }
      double x = x(point.x());
      double y = y(panel, top, point.y());
      path.append(String.format(Locale.ROOT, "%s%.1f %.1f", path.isEmpty() ? "M" : "L", x, y));
      if (Double.isInfinite(point.y())) {
        put("<path d='M%.1f %.1fm-4-4l8 8m-8 0l8-8' stroke='%s'/>", x, y, line.colour());
      } else if (chart.dotted()) {
        put("<circle cx='%.1f' cy='%.1f' r='3.5' fill='%s'/>", x, y, line.colour());
      }
    }
    put(
        "<path d='%s' fill='none' stroke='%s' stroke-width='2.2' stroke-linejoin='round'"
            + " stroke-linecap='round'/>",
        path, line.colour());
  }

  private double x(double value) {
    return LEFT + (RIGHT - LEFT) * chart.x().fraction(value);
  }

  private static double y(Panel panel, int top, double value) {
    return top + panel.heightPixels() * (1 - panel.y().fraction(value));
  }

  private void text(
      double x, double y, int size, int weight, String colour, String anchor, String words) {
    put(
        "<text x='%.1f' y='%.1f' font-size='%d' font-weight='%d' fill='%s' text-anchor='%s'>%s</text>",
        x, y, size, weight, colour, anchor, escape(words));
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void put(String element, Object... values) {
    out.append(String.format(Locale.ROOT, element, values)).append('\n');
  }

  private static String escape(String words) {
    return words.replace("&", "&amp;").replace("<", "&lt;");
  }
}
