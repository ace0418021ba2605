package dev.keelson.bench.result;

import java.util.List;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** Some nodes, as the user named them: {@code 2}, {@code 1+4}, {@code 1-6} or {@code 1-120/3}. */
public record Nodes(String name, List<Integer> ids) {
  /** The regular expression of a name. */
  public static final String FORM = "\\d[-+/\\d]*";

  private static final Pattern RANGE =
      Pattern.compile("(\\d{1,6})(?:-(\\d{1,6})(?:/([1-9]\\d{0,5}))?)?");

  public static Nodes of(int id) {
    return new Nodes(String.valueOf(id), List.of(id));
  }

  public static Nodes parse(String name) {
    var ids = new TreeSet<Integer>();
    for (String part : name.split("\\+", -1)) {
      var range = RANGE.matcher(part);
      if (!range.matches()) {
        throw notNodes(name);
      }
      int first = Integer.parseInt(range.group(1));
      int last = range.group(2) == null ? first : Integer.parseInt(range.group(2));
      int step = range.group(3) == null ? 1 : Integer.parseInt(range.group(3));
      if (last < first) {
        throw notNodes(name);
      }
      for (int id = first; id <= last; id += step) {
        ids.add(id);
      }
    }
    return new Nodes(name, List.copyOf(ids));
  }

  private static IllegalArgumentException notNodes(String name) {
    return new IllegalArgumentException(
        "'" + name + "' names no nodes. Write 2, 1+4, 1-6, or 1-120/3 for every third.");
  }

  @Override
  public String toString() {
    return (ids.size() == 1 ? "node " : "nodes ") + name;
  }
}
