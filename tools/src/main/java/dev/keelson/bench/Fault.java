package dev.keelson.bench;

import dev.keelson.bench.result.Watch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;

/** Something done to a local cluster at a measured second. */
public record Fault(int second, Verb verb, List<Integer> arguments) {
  /** What is done, and the names of the numbers that it takes. */
  public enum Verb {
    SLOW("NODE", "MILLIS"),
    SPIKY("NODE", "MILLIS", "PERCENT"),
    FREEZE("NODE"),
    HEAL("NODE"),
    KILL("NODE"),
    STOP("NODE"),
    START("NODE"),
    PAUSE("NODE"),
    RESUME("NODE"),
    /** Restarts every node in turn with SIGTERM, leaving this long after each is ready. */
    ROLL("GAP_SECONDS");

    private final String parameters;
    private final int arity;

    Verb(String... parameters) {
      this.parameters = String.join(" ", parameters);
      this.arity = parameters.length;
    }

    private boolean endsAFault() {
      return this == HEAL || this == START || this == RESUME;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT) + " " + parameters;
    }
  }

  /** Reads a schedule such as {@code 10 slow 2 2000; 40 heal 2}. */
  public static List<Fault> parse(String schedule, int nodes) {
    var faults = new ArrayList<Fault>();
    for (String step : schedule.split(";", -1)) {
      if (!step.isBlank()) {
        faults.add(parseStep(step.strip(), nodes));
      }
    }
    faults.sort(Comparator.comparingInt(Fault::second));
    return faults;
  }

  private static Fault parseStep(String step, int nodes) {
    String[] words = step.split("\\s+", -1);
    for (Verb verb : Verb.values()) {
      if (step.matches("(?i)\\d{1,6}\\s+%s(\\s+\\d{1,9}){%d}".formatted(verb.name(), verb.arity))) {
        var arguments = Arrays.stream(words).skip(2).map(Integer::valueOf).toList();
        var fault = new Fault(Integer.parseInt(words[0]), verb, arguments);
        if (verb != Verb.ROLL && (fault.node() < 1 || fault.node() > nodes)) {
          throw new IllegalArgumentException(
              "'%s' names no node. They are numbered 1 to %d.".formatted(step, nodes));
        }
        return fault;
      }
    }
    throw new IllegalArgumentException(
        "'%s' is not a fault. Write a second, then one of %s."
            .formatted(step, Arrays.toString(Verb.values())));
  }

  /** A watch on each node that has a fault, from its first fault to the end of its last. */
  public static List<Watch> watches(List<Fault> faults) {
    var byNode = new LinkedHashMap<Integer, Watch>();
    for (Fault fault : faults) {
      if (fault.verb != Verb.ROLL) {
        int to = fault.verb.endsAFault() ? fault.second : Integer.MAX_VALUE;
        byNode.merge(
            fault.node(),
            new Watch(fault.node(), fault.second, to),
            (earlier, _) -> new Watch(fault.node(), earlier.fromSecond(), to));
      }
    }
    return List.copyOf(byNode.values());
  }

  int node() {
    return arguments.getFirst();
  }

  @Override
  public String toString() {
    var text = new StringBuilder(verb.name().toLowerCase(Locale.ROOT));
    arguments.forEach(argument -> text.append(' ').append(argument));
    return text.toString();
  }
}
