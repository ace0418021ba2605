package dev.keelson.bench;

import static java.util.stream.Collectors.joining;

import dev.keelson.bench.result.Nodes;
import dev.keelson.bench.result.Watch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;

/** Something done to some nodes of a cluster at a measured second. */
public record Fault(int second, Verb verb, Nodes nodes, List<Integer> arguments) {
  private static final Nodes NO_NODES = new Nodes("", List.of());

  /** What a verb acts on. A part of a node has one fault at a time. */
  private enum Part {
    DISK,
    PROCESS,
    CPU,
    NETWORK,
    CLUSTER
  }

  /** What is done, and the names of the numbers that it takes after the nodes. */
  public enum Verb {
    SLOW(Part.DISK, "MILLIS"),
    SPIKY(Part.DISK, "MILLIS", "PERCENT"),
    FREEZE(Part.DISK),
    HEAL(Part.DISK),
    KILL(Part.PROCESS),
    STOP(Part.PROCESS),
    START(Part.PROCESS),
    PAUSE(Part.CPU),
    STUTTER(Part.CPU, "MILLIS"),
    STARVE(Part.CPU, "FACTOR"),
    RESUME(Part.CPU),
    CUT(Part.NETWORK),
    LOSSY(Part.NETWORK, "PERCENT"),
    DELAY(Part.NETWORK, "MILLIS"),
    /** As {@link #DELAY}, and to clients too. */
    DISTANT(Part.NETWORK, "MILLIS"),
    JOIN(Part.NETWORK),
    /** Restarts every node in turn with SIGTERM, leaving this long after each is ready. */
    ROLL(Part.CLUSTER, "GAP_SECONDS");

    private final Part part;
    private final String parameters;
    private final int arity;

    Verb(Part part, String... parameters) {
      this.part = part;
      this.parameters = String.join(" ", parameters);
      this.arity = parameters.length;
    }

    private boolean beginsAFault() {
      return this != HEAL && this != START && this != RESUME && this != JOIN && this != ROLL;
    }

    private String word() {
      return name().toLowerCase(Locale.ROOT);
    }

    @Override
    public String toString() {
      return (word() + (this == ROLL ? " " : " NODES ") + parameters).strip();
    }
  }

  /** Reads a schedule such as {@code 10 slow 2 2000; 40 heal 2}, for nodes up to {@code lastId}. */
  public static List<Fault> parse(String schedule, int lastId) {
    var faults = new ArrayList<Fault>();
    for (String step : schedule.split(";", -1)) {
      if (!step.isBlank()) {
        faults.add(parseStep(step.strip(), lastId));
      }
    }
    faults.sort(Comparator.comparingInt(Fault::second));
    return faults;
  }

  private static Fault parseStep(String step, int lastId) {
    String[] words = step.split("\\s+", -1);
    for (Verb verb : Verb.values()) {
      String nodesForm = verb == Verb.ROLL ? "" : "\\s+" + Nodes.FORM;
      if (step.matches(
          "(?i)\\d{1,6}\\s+%s%s(\\s+\\d{1,9}){%d}".formatted(verb.name(), nodesForm, verb.arity))) {
        Nodes nodes = verb == Verb.ROLL ? NO_NODES : Nodes.parse(words[2]);
        if (nodes.ids().stream().anyMatch(id -> id < 1 || id > lastId)) {
          throw new IllegalArgumentException(
              "'%s' names no node. They are numbered 1 to %d.".formatted(step, lastId));
        }
        var arguments =
            Arrays.stream(words).skip(words.length - verb.arity).map(Integer::valueOf).toList();
        return new Fault(Integer.parseInt(words[0]), verb, nodes, arguments);
      }
    }
    throw new IllegalArgumentException(
        "'%s' is not a fault. Write a second, then one of %s."
            .formatted(step, Arrays.toString(Verb.values())));
  }

  /**
   * A watch for each fault, until it has been ended or replaced on all its nodes.
   *
   * @param injected false if the faults come from outside, so that the generator must add no delay
   */
  public static List<Watch> watches(List<Fault> faults, boolean injected) {
    var watches = new ArrayList<Watch>();
    for (int i = 0; i < faults.size(); i++) {
      Fault fault = faults.get(i);
      if (fault.verb.beginsAFault()) {
        int end = fault.endAmong(faults.subList(i + 1, faults.size()));
        int clientDelayMillis = injected && fault.verb == Verb.DISTANT ? fault.amount() : 0;
        watches.add(
            new Watch(
                fault.nodes,
                fault.second,
                end,
                fault.verb.word() + fault.numbers(),
                clientDelayMillis));
      }
    }
    return watches;
  }

  private int endAmong(List<Fault> later) {
    var left = new HashSet<>(nodes.ids());
    for (Fault next : later) {
      if (next.verb.part == verb.part) {
        next.nodes.ids().forEach(left::remove);
        if (left.isEmpty()) {
          return next.second;
        }
      }
    }
    return Integer.MAX_VALUE;
  }

  int amount() {
    return arguments.getFirst();
  }

  private String numbers() {
    return arguments.stream().map(number -> " " + number).collect(joining());
  }

  @Override
  public String toString() {
    return (verb.word() + " " + nodes.name()).strip() + numbers();
  }
}
