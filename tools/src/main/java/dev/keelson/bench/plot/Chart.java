package dev.keelson.bench.plot;

import java.util.List;
import java.util.function.DoubleFunction;

/** Panels of lines, one above the other, that share a horizontal axis. */
public record Chart(
    String title,
    String subtitle,
    String xName,
    Axis x,
    List<Band> bands,
    List<Panel> panels,
    boolean dotted) {

  public static final String BLUE = "#1f6feb";
  public static final String ORANGE = "#e8590c";
  public static final String GREY = "#8c959f";
  static final List<String> PALETTE =
      List.of(BLUE, ORANGE, "#1a9870", "#8250df", "#bf8700", "#d1247e", GREY);

  /** A shaded stretch of the horizontal axis. */
  public record Band(double from, double to, String label) {}

  /**
   * Lines against one vertical axis.
   *
   * @param goal where to draw a dashed line; not a number for none
   */
  public record Panel(
      String title,
      int heightPixels,
      Axis y,
      DoubleFunction<String> tickLabel,
      double goal,
      List<Line> lines) {}

  public record Line(String name, String colour, List<Point> points) {}

  /**
   * An infinite {@code y} is drawn as a cross at the top, and one that is not a number not at all.
   */
  public record Point(double x, double y) {}

  public String svg() {
    return new Svg(this).draw();
  }
}
