package dev.keelson.peer.identity;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The rules by which a replica takes part after a start, for one partition on three nodes, and one
 * message. The third node is the one that the controller may record as out. A fourth may begin to
 * take its place.
 *
 * <p>A fault starts a new process, with no memory, on a copy of another's disk. In a reboot the old
 * process ends at once, in a rollback it ends at any later time, and in a clone it goes on.
 * Crashes, pauses and cuts only keep steps from happening, and so need no steps of their own. Nor
 * does a process that is found out, since it is a new member from then on. Two things are left out,
 * which these rules never covered: a moment at which both disks that saved the message have lost
 * it, and clones of two nodes. See journal/witnesses.md.
 *
 * <p>Raft is taken to be right: two replicas that serve together end up with all that either has.
 * The rules are wrong if two can serve together and both lack a message that was saved. Each step
 * is atomic, so the order of messages and writes within a step is left to the simulator.
 */
final class RestartModel {
  /** What the search can leave out, one at a time, and the faults that then lose the message. */
  enum Rule {
    STOPPED_NODE_KEEPS_NO_MARK(Scope.STOP_MARKS, "A"),
    MARK_HAS_ONE_HOLDER(Scope.STOP_MARKS, "AA"),
    DISK_MUST_REACH_THE_MARK(Scope.STOP_MARKS, "A"),
    HOLDER_NOTES_WHOM_IT_TELLS(Scope.STOP_MARKS, "AA"),
    HOLDER_HAS_NOT_GONE_BACK(Scope.STOP_MARKS, "ADA"),
    NODE_THAT_IS_OUT_IS_IGNORED(Scope.ABSENCES, "A"),
    DISK_SHOWS_THAT_BOTH_IGNORED_IT(Scope.ABSENCES, "A"),
    DISK_SHOWS_THAT_THE_REPLICA_WAS_TRUSTED(Scope.ABSENCES, "AA"),
    WITNESS_IS_NOT_IN_DOUBT(Scope.ABSENCES, "AB"),
    WITNESS_KNOWS_OF_NO_RETURN(Scope.ABSENCES, "A"),
    CONTROLLER_KNOWS_OF_NO_RETURN(Scope.ABSENCES, "A"),
    RETURN_NEEDS_THE_CONTROLLER_OR_BOTH(Scope.ABSENCES, "A"),
    ORIGINAL_THAT_FINDS_A_CLONE_GIVES_UP(Scope.ABSENCES, "A"),
    ABSENCE_FROM_BEFORE_THE_START_IS_NOT_JOINED(Scope.ABSENCES, "AB"),
    EACH_REPORT_FOLLOWS_BOTH_MEETINGS(Scope.NO_WITNESS, "A"),
    REPORTERS_AGREE_ON_EACH_OTHERS_RUNS(Scope.NO_WITNESS, "AB"),
    REPORTER_THAT_SHUTS_OUT_HAS_SEEN_THE_START(Scope.CLONE_AND_ROLLBACK, "AB"),
    WITNESS_IS_THE_ONE_THAT_THE_DISK_NAMES(Scope.CLONE_AND_ROLLBACK, "AB"),
    RETURN_IS_SAVED_BEFORE_THE_REPORT(Scope.CLONE_AND_ROLLBACK, "AC"),
    WORD_OF_A_RETURN_COUNTS_ONCE_THE_START_IS_SEEN(Scope.CLONE_AND_ROLLBACK, "AB"),
    SUCCESSOR_REPORTS_TOO(Scope.MOVES, "A"),
    NEWCOMER_IS_TOLD_OF_THE_VOTERS_RUNS(Scope.MOVES, "A"),
    LEADER_PASSES_ON_ITS_FOLLOWERS_MEETINGS(Scope.MOVES, "A");

    final Scope scope;
    final String victims;

    Rule(Scope scope, String victims) {
      this.scope = scope;
      this.victims = victims;
    }
  }

  enum Scope {
    /** Only here may any steps come between the two reports of a comparison. */
    NO_WITNESS,
    /** With a fourth node, which has no replica, but can hold a mark. */
    STOP_MARKS,
    /** With clones or rollbacks, but not one of each. */
    ABSENCES,
    /** Absences, with one of each. It has the most states. */
    CLONE_AND_ROLLBACK,
    /**
     * Absences, with a fourth node that shares the third's vote for a time, and never shuts it out.
     * Once that swap is complete the third is no voter, which is the case of no witness.
     */
    MOVES,
    BOTH;

    boolean hasStopMarks() {
      return this == STOP_MARKS || this == BOTH;
    }

    boolean hasAbsences() {
      return this != NO_WITNESS && this != STOP_MARKS;
    }
  }

  /** {@code loss} is empty if there is none. */
  record Result(int states, List<String> loss) {}

  /** What is known of each process. A field that names a process holds its number plus one. */
  private enum Field {
    NODE(2),
    /** A bit for each process that has run on this disk. */
    RUNS(7),
    /** The last process of each node that this disk has met. */
    MET_0(3),
    MET_1(3),
    MET_2(3),
    MET_3(3),
    HAS_MESSAGE(1),
    TRUSTED(1),
    STOPPED(1),
    /** It has ended, or is a snapshot that has yet to be restored. */
    GONE(1),
    SNAPSHOT(1),
    /** Whose mark it holds, and whether its disk is known not to have gone back since. */
    HOLDS(3),
    MAY_TELL(1),
    /** The process on whose disk it started, and whether that one had stopped by then. */
    PARENT(3),
    AT_PARENTS_MARK(1),
    STAGE(2),
    MAY_SHUT_OUT(1),
    RELEASED(1),
    /** The process that began to ignore the third replica: on this disk, and on the other's. */
    SHUT_OUT_BY(3),
    WITNESSED(3),
    START_RECORDED(1),
    /**
     * Whose report it has, whether that had the message, and the third voter's run that it named.
     */
    REPORTER(3),
    REPORTED_MESSAGE(1),
    REPORTED_RUN(3),
    /** The start since whose record it has forgotten nothing, unless that was before C was out. */
    REMEMBERS_SINCE(3),
    /** A bit for each fault whose start its metadata has had. */
    SEEN_STARTS(3),
    /** What its disk said at the start. */
    WAS_WITNESSED(1),
    COULD_TELL(1),
    COULD_SHUT_OUT(1);

    private final int bits;

    Field(int bits) {
      this.bits = bits;
    }
  }

  private static final int[] SHIFTS = shifts();
  private static final List<Field> MET =
      List.of(Field.MET_0, Field.MET_1, Field.MET_2, Field.MET_3);
  private static final int THIRD = 2;
  private static final int FOURTH = 3;
  private static final int ROLLBACK = 16;
  private static final int UNRECORDED = 7;

  // The stages of the absence. The controller's record skips RETURNED.
  private static final int NONE = 0;
  private static final int OUT = 1;
  private static final int RETURNED = 2;
  private static final int ENDED = 3;

  // The stages of the swap, after NONE.
  private static final int SWAPPING = 1;
  private static final int CALLED_OFF = 2;

  private static int[] shifts() {
    int[] shifts = new int[Field.values().length + 1];
    for (Field field : Field.values()) {
      shifts[field.ordinal() + 1] = shifts[field.ordinal()] + field.bits;
    }
    return shifts;
  }

  private static final class State {
    long[] processes = {};
    int record;
    int swap;

    /** A bit for each of the nodes that saved the message. */
    int savers;

    /** A bit for the node that has a clone, and {@link #ROLLBACK}. */
    int cloned;

    /** A bit for each fault whose start has been recorded since C was out. */
    int recorded;

    /** Four bits for each node: the process whose start the controller has last recorded. */
    int starts;

    int get(int process, Field field) {
      return (int) (processes[process] >> SHIFTS[field.ordinal()]) & ((1 << field.bits) - 1);
    }

    boolean is(int process, Field field) {
      return get(process, field) != 0;
    }

    State with(int process, Field field, int value) {
      State next = copy(Math.max(process + 1, processes.length));
      next.processes[process] ^=
          (long) (next.get(process, field) ^ value) << SHIFTS[field.ordinal()];
      return next;
    }

    State with(int process, Field field) {
      return with(process, field, 1);
    }

    State copy(int count) {
      var next = new State();
      next.processes = Arrays.copyOf(processes, count);
      next.record = record;
      next.swap = swap;
      next.savers = savers;
      next.cloned = cloned;
      next.starts = starts;
      next.recorded = recorded;
      return next;
    }

    int node(int process) {
      return get(process, Field.NODE);
    }

    boolean runs(int process) {
      return !is(process, Field.STOPPED) && !is(process, Field.GONE);
    }

    boolean descendsFrom(int process, int named) {
      return named == 0 || (get(process, Field.RUNS) >> (named - 1) & 1) != 0;
    }

    boolean areLinked(int one, int other) {
      return runs(one)
          && runs(other)
          && node(one) != node(other)
          && get(one, MET.get(node(other))) == other + 1
          && get(other, MET.get(node(one))) == one + 1;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof State that
          && record == that.record
          && swap == that.swap
          && savers == that.savers
          && cloned == that.cloned
          && starts == that.starts
          && recorded == that.recorded
          && Arrays.equals(processes, that.processes);
    }

    @Override
    public int hashCode() {
      long hash =
          (starts * 4L + swap) * 8192L + recorded * 1024L + cloned * 32L + record * 8L + savers;
      for (long process : processes) {
        hash = (Long.rotateLeft(hash, 29) + process) * 0x9E3779B97F4A7C15L;
      }
      return Long.hashCode(hash);
    }
  }

  private record Step(String what, int process, int other) {}

  private final Scope scope;

  /** The other scopes are safe without the rules that only this one needs, and leave them out. */
  private final boolean isMixed;

  private final int nodes;
  private final String victims;
  private final int faults;
  private final @Nullable Rule leftOut;

  /**
   * Each letter of {@code victims} is a fault, on that node, or on any if it is a question mark.
   */
  RestartModel(Scope scope, String victims, @Nullable Rule leftOut) {
    this.scope = scope;
    isMixed = scope == Scope.CLONE_AND_ROLLBACK;
    nodes = scope == Scope.STOP_MARKS || scope == Scope.MOVES ? 4 : 3;
    this.victims = victims;
    faults = victims.length();
    this.leftOut = leftOut;
  }

  /** Visits every state, breadth first, so that a loss is told in the fewest steps. */
  Result search() {
    State first = new State();
    for (int p = 0; p < nodes; p++) {
      first =
          first
              .with(p, Field.NODE, p)
              .with(p, Field.RUNS, 1 << p)
              .with(p, Field.TRUSTED, p == FOURTH ? 0 : 1);
      first = first.with(p, Field.MAY_SHUT_OUT, p == THIRD ? 0 : 1);
      for (int peer = 0; peer < nodes; peer++) {
        first = first.with(p, MET.get(peer), peer + 1);
      }
    }
    var cameFrom = new HashMap<>(Map.of(first, first));
    var queue = new ArrayDeque<>(List.of(first));
    while (!queue.isEmpty()) {
      State state = queue.remove();
      if (hasLostTheMessage(state)) {
        return new Result(cameFrom.size(), tell(state, cameFrom));
      }
      forEachStep(
          state,
          (_, next) -> {
            if (!isSettled(next) && cameFrom.putIfAbsent(next, state) == null) {
              queue.add(next);
            }
          });
    }
    return new Result(cameFrom.size(), List.of());
  }

  private List<String> tell(State last, Map<State, State> cameFrom) {
    State before = cameFrom.getOrDefault(last, last);
    if (before.equals(last)) {
      return new ArrayList<>();
    }
    var steps = new HashMap<State, String>();
    forEachStep(
        before,
        (step, next) ->
            steps.put(next, step.what.formatted(name(next, step.process), name(next, step.other))));
    List<String> story = tell(before, cameFrom);
    story.add(steps.get(last));
    return story;
  }

  private String name(State s, int process) {
    return "ABCD".charAt(s.node(process)) + (process < nodes ? "" : "" + (process - nodes + 1));
  }

  private boolean holds(Rule rule, boolean isMet) {
    return isMet || rule == leftOut;
  }

  /** Both disks that saved the message have lost it, or too few ever can. */
  private boolean isSettled(State s) {
    int lacking = 0;
    boolean mayGoBack = s.processes.length < nodes + faults;
    for (int p = 0; p < s.processes.length; p++) {
      mayGoBack |= s.is(p, Field.SNAPSHOT);
      lacking |= s.is(p, Field.HAS_MESSAGE) || s.is(p, Field.GONE) ? 0 : 1 << s.node(p);
    }
    return s.savers != 0
        && ((lacking & s.savers) == s.savers || (!mayGoBack && Integer.bitCount(lacking) < 2));
  }

  private boolean hasLostTheMessage(State s) {
    for (int p = 0; p < s.processes.length && s.savers != 0; p++) {
      for (int q = 0; q < p; q++) {
        if (!s.is(p, Field.HAS_MESSAGE) && !s.is(q, Field.HAS_MESSAGE)) {
          int successor = successorBeside(s, p, q);
          if (serveTogether(s, p, q) || (successor >= 0 && !s.is(successor, Field.HAS_MESSAGE))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** The process of the fourth node that can lead these two, or -1. */
  private int successorBeside(State s, int p, int q) {
    if (s.swap == SWAPPING && s.node(p) != s.node(q)) {
      for (int d = 0; d < s.processes.length; d++) {
        if (s.node(d) == FOURTH && hearEachOther(s, d, p) && hearEachOther(s, d, q)) {
          return d;
        }
      }
    }
    return -1;
  }

  /** During a swap the third cannot vote by itself, but the swap can be called off at any time. */
  private boolean serveTogether(State s, int p, int q) {
    return s.node(p) != FOURTH && s.node(q) != FOURTH && hearEachOther(s, p, q);
  }

  private boolean hearEachOther(State s, int p, int q) {
    return s.areLinked(p, q) && listensTo(s, p, q) && listensTo(s, q, p);
  }

  private boolean listensTo(State s, int p, int q) {
    return s.is(p, Field.TRUSTED)
        && holds(
            Rule.NODE_THAT_IS_OUT_IS_IGNORED,
            s.node(q) != THIRD || !shutsOut(s, p) || s.is(p, Field.RELEASED));
  }

  private static boolean shutsOut(State s, int p) {
    return s.get(p, Field.STAGE) == OUT || s.get(p, Field.STAGE) == RETURNED;
  }

  /** Clears what no later step can read, so that states which differ only in that are one. */
  private static State reduced(State state) {
    State s = state.copy(state.processes.length);
    for (int p = 0; p < s.processes.length; p++) {
      int stage = s.get(p, Field.STAGE);
      s.processes[p] &=
          ~((s.is(p, Field.TRUSTED)
                  ? maskOf(
                      Field.WAS_WITNESSED,
                      Field.REPORTER,
                      Field.REPORTED_MESSAGE,
                      Field.REPORTED_RUN)
                  : 0)
              | (stage != NONE ? maskOf(Field.MAY_SHUT_OUT, Field.COULD_SHUT_OUT) : 0)
              | (stage != OUT ? maskOf(Field.SHUT_OUT_BY, Field.WITNESSED, Field.WAS_WITNESSED) : 0)
              | (stage == ENDED ? maskOf(Field.RELEASED, Field.SEEN_STARTS) : 0)
              | (stage > OUT ? maskOf(Field.START_RECORDED) : 0));
    }
    return s;
  }

  private static long maskOf(Field... fields) {
    long mask = 0;
    for (Field field : fields) {
      mask |= ((1L << field.bits) - 1) << SHIFTS[field.ordinal()];
    }
    return mask;
  }

  private void forEachStep(State s, BiConsumer<Step, State> visitor) {
    BiConsumer<Step, State> out = (step, next) -> visitor.accept(step, reduced(next));
    if (s.record != ENDED && scope.hasAbsences()) {
      State next = s.copy(s.processes.length);
      next.record = s.record == NONE ? OUT : ENDED;
      out.accept(
          new Step(s.record == NONE ? "C is recorded as out" : "C's return is recorded", 0, 0),
          next);
    }
    for (int p = 0; p < s.processes.length; p++) {
      withFaults(s, p, out);
      if (s.is(p, Field.STOPPED) && leftOut == Rule.STOPPED_NODE_KEEPS_NO_MARK) {
        out.accept(new Step("%s starts clean", p, p), s.with(p, Field.STOPPED, 0));
      }
      if (s.runs(p) && s.node(p) < THIRD && scope.hasAbsences()) {
        withController(s, p, out);
      }
      for (int q = 0; q < s.processes.length && s.runs(p); q++) {
        if (s.runs(q) && s.node(p) != s.node(q)) {
          withPeer(s, p, q, out);
        }
      }
    }
  }

  private void withFaults(State s, int p, BiConsumer<Step, State> out) {
    int n = s.processes.length;
    // A and B are alike, so the first fault need not be tried on B.
    if (n < nodes + faults
        && !s.is(p, Field.GONE)
        && !(n == nodes && p == 1)
        && (victims.charAt(n - nodes) == '?' || victims.charAt(n - nodes) == 'A' + s.node(p))) {
      State copied = startOnDiskOf(s, p);
      boolean mixes = isMixed || !scope.hasAbsences();
      if (!isMixed) {
        out.accept(new Step("%s reboots as %s", p, n), end(copied, p));
      }
      if ((s.cloned & ~(isMixed ? 0 : 1 << s.node(p)) & ~(mixes ? ROLLBACK : 0)) == 0) {
        State next = copied.copy(n + 1);
        next.cloned |= 1 << s.node(p);
        out.accept(new Step("%s is cloned as %s", p, n), next);
      }
      if (s.cloned == 0 || (s.cloned == ROLLBACK ? !isMixed : mixes)) {
        State next = copied.with(n, Field.GONE).with(n, Field.SNAPSHOT);
        next.cloned |= ROLLBACK;
        out.accept(new Step("%s has snapshot %s taken", p, n), next);
      }
    }
    if (s.is(p, Field.SNAPSHOT)) {
      State next = s.with(p, Field.GONE, 0).with(p, Field.SNAPSHOT, 0);
      for (int q = 0; q < n; q++) {
        next = s.node(q) == s.node(p) && !s.is(q, Field.GONE) ? end(next, q) : next;
      }
      out.accept(new Step("%s is restored", p, p), next);
    }
  }

  private State end(State s, int p) {
    State next = s.copy(s.processes.length);
    next.processes[p] = 0;
    // A report can outlive its sender.
    int runs = scope == Scope.NO_WITNESS ? s.get(p, Field.RUNS) : 0;
    return next.with(p, Field.NODE, s.node(p)).with(p, Field.RUNS, runs).with(p, Field.GONE);
  }

  /** A run that trusted nothing leaves the disk saying what it said before. */
  private State startOnDiskOf(State s, int p) {
    int n = s.processes.length;
    State next = s.copy(n + 1);
    next.processes[n] = s.processes[p];
    if (holds(Rule.DISK_SHOWS_THAT_THE_REPLICA_WAS_TRUSTED, s.is(p, Field.TRUSTED))) {
      next = next.with(n, Field.WAS_WITNESSED, s.is(p, Field.WITNESSED) ? 1 : 0);
    }
    if (isMixed && s.node(p) != THIRD) {
      next = next.with(n, Field.REMEMBERS_SINCE, UNRECORDED);
    }
    return next.with(n, Field.RUNS, s.get(p, Field.RUNS) | 1 << n)
        .with(n, Field.PARENT, s.is(p, Field.TRUSTED) ? p + 1 : 0)
        .with(n, Field.AT_PARENTS_MARK, s.get(p, Field.STOPPED))
        .with(n, Field.COULD_TELL, s.get(p, Field.MAY_TELL))
        .with(n, Field.COULD_SHUT_OUT, s.get(p, Field.MAY_SHUT_OUT))
        .with(n, Field.TRUSTED, 0)
        .with(n, Field.REPORTER, 0)
        .with(n, Field.STOPPED, 0)
        .with(n, Field.MAY_TELL, 0)
        .with(n, Field.MAY_SHUT_OUT, 0)
        .with(n, Field.START_RECORDED, 0);
  }

  /** The metadata may be stale, except when it first shows the process's own start. */
  private void withController(State s, int p, BiConsumer<Step, State> out) {
    if (s.record != NONE
        && s.get(p, Field.STAGE) == NONE
        && holds(Rule.ABSENCE_FROM_BEFORE_THE_START_IS_NOT_JOINED, s.is(p, Field.MAY_SHUT_OUT))) {
      out.accept(
          new Step("%s shuts C out", p, p),
          s.with(p, Field.STAGE, OUT).with(p, Field.SHUT_OUT_BY, isMixed ? p + 1 : 1));
    }
    int shift = 4 * s.node(p);
    State current =
        s.record == ENDED
            ? s.with(p, Field.STAGE, ENDED)
            : s.with(p, Field.SEEN_STARTS, s.recorded);
    if (!holds(
        Rule.ORIGINAL_THAT_FINDS_A_CLONE_GIVES_UP,
        s.descendsFrom(p, s.starts >> shift & 15)
            || (!shutsOut(s, p) && (!isMixed || s.get(p, Field.REMEMBERS_SINCE) == UNRECORDED)))) {
      return;
    }
    out.accept(new Step("%s gets the metadata", p, p), current);
    // A record of a start that allows nothing could only make others give up.
    if (p >= nodes
        && !s.is(p, Field.START_RECORDED)
        && (s.record == NONE
            || (isMixed && s.record == OUT && s.get(p, Field.REMEMBERS_SINCE) == UNRECORDED)
            || (s.get(p, Field.STAGE) == OUT && !s.is(p, Field.TRUSTED)))) {
      State next =
          (leftOut == Rule.CONTROLLER_KNOWS_OF_NO_RETURN ? s : current)
              .with(p, Field.START_RECORDED);
      if (s.get(p, Field.REMEMBERS_SINCE) == UNRECORDED) {
        next = next.with(p, Field.REMEMBERS_SINCE, s.record == NONE ? 0 : p + 1);
      }
      next.recorded |= s.record == NONE || !isMixed ? 0 : 1 << (p - nodes);
      next.starts =
          s.record == NONE && !isMixed ? 0 : (s.starts & ~(15 << shift)) | (p + 1) << shift;
      out.accept(
          new Step("%s has its start recorded", p, p),
          s.record == NONE ? next.with(p, Field.MAY_SHUT_OUT) : next);
    }
  }

  private void withPeer(State s, int p, int q, BiConsumer<Step, State> out) {
    boolean linked = s.areLinked(p, q);
    if (s.is(p, Field.PARENT)
        && s.get(q, Field.HOLDS) == s.get(p, Field.PARENT)
        && holds(Rule.HOLDER_NOTES_WHOM_IT_TELLS, linked)
        && holds(Rule.HOLDER_HAS_NOT_GONE_BACK, s.is(q, Field.MAY_TELL))
        && holds(Rule.DISK_MUST_REACH_THE_MARK, s.is(p, Field.AT_PARENTS_MARK))) {
      out.accept(
          new Step("%s is told its mark by %s", p, q),
          s.with(p, Field.TRUSTED)
              .with(p, Field.MAY_TELL, s.get(p, Field.MAY_TELL) | s.get(p, Field.COULD_TELL))
              .with(
                  p,
                  Field.MAY_SHUT_OUT,
                  s.get(p, Field.MAY_SHUT_OUT) | s.get(p, Field.COULD_SHUT_OUT)));
    }
    int successor = successorBeside(s, p, q);
    if (s.savers == 0 && successor >= 0) {
      State next = save(s, p, q);
      // The third's vote counts only together with its successor's.
      boolean isShared = s.node(p) == THIRD || s.node(q) == THIRD;
      out.accept(
          new Step("D saves the message with %s and %s", p, q),
          isShared ? next.with(successor, Field.HAS_MESSAGE) : next);
    }
    if (!linked) {
      out.accept(new Step("%s meets %s", p, q), meet(s, p, q));
      return;
    }
    // A stop matters only to a later start, which can as well be made at once.
    if (s.is(p, Field.TRUSTED) && scope.hasStopMarks()) {
      State stopped = leaveMark(s, p, q);
      withFaults(
          stopped,
          p,
          (step, next) ->
              out.accept(new Step("after leaving its mark, " + step.what, p, step.other), next));
      if (leftOut == Rule.DISK_MUST_REACH_THE_MARK) {
        out.accept(new Step("%s leaves its mark with %s", p, q), stopped);
      }
    }
    if (scope == Scope.MOVES && serveTogether(s, p, q)) {
      withSwap(s, p, q, out);
    }
    if (s.node(p) < THIRD && s.node(q) < THIRD) {
      withOtherReplica(s, p, q, out);
    }
    if (s.savers == 0 && serveTogether(s, p, q)) {
      out.accept(new Step("%s and %s save the message", p, q), save(s, p, q));
    }
    if (scope == Scope.NO_WITNESS && !s.is(p, Field.TRUSTED)) {
      withReport(s, p, q, out);
    }
    for (int r = 0; r < q; r++) {
      if (s.areLinked(p, r) && Math.max(s.node(p), Math.max(s.node(q), s.node(r))) < FOURTH) {
        withBothPeers(s, p, q, r, out);
      }
    }
  }

  private void withSwap(State s, int p, int q, BiConsumer<Step, State> out) {
    State level = catchUp(catchUp(s, p, q), q, p);
    if (s.swap == SWAPPING) {
      level.swap = CALLED_OFF;
      out.accept(new Step("%s and %s call the swap off", p, q), level);
    }
    for (int d = 0; d < s.processes.length && s.swap == NONE; d++) {
      if (s.node(d) == FOURTH && s.areLinked(p, d)) {
        State next = introduce(catchUp(level, d, p), d, p);
        if (leftOut != Rule.LEADER_PASSES_ON_ITS_FOLLOWERS_MEETINGS) {
          next = introduce(next, d, q);
        }
        next.swap = SWAPPING;
        out.accept(new Step("%s lets %s share the vote of C", p, d), next);
      }
    }
  }

  /** The code keeps the newcomer's own mark as well, and so refuses more. */
  private State introduce(State s, int newcomer, int voter) {
    State next = s;
    for (int node = 0; node < FOURTH; node++) {
      int named = node == s.node(voter) ? 0 : s.get(voter, MET.get(node));
      if (!holds(
          Rule.NEWCOMER_IS_TOLD_OF_THE_VOTERS_RUNS,
          s.descendsFrom(s.get(newcomer, MET.get(node)) - 1, named))) {
        next = next.with(newcomer, MET.get(node), named);
      }
    }
    return next;
  }

  /** During a swap a comparison also takes the successor's report, though that is no witness. */
  private void compare(State s, int p, Step step, State compared, BiConsumer<Step, State> out) {
    if (holds(Rule.SUCCESSOR_REPORTS_TOO, s.swap != SWAPPING)) {
      out.accept(step, compared);
      return;
    }
    for (int d = 0; d < s.processes.length; d++) {
      if (s.node(d) == FOURTH && s.areLinked(p, d) && s.is(d, Field.TRUSTED)) {
        out.accept(step, catchUp(compared, p, d));
      }
    }
  }

  private void withReport(State s, int p, int q, BiConsumer<Step, State> out) {
    int third = 3 - s.node(p) - s.node(q);
    int named = s.get(q, MET.get(third));
    if (holds(
        Rule.EACH_REPORT_FOLLOWS_BOTH_MEETINGS, s.areLinked(p, s.get(p, MET.get(third)) - 1))) {
      out.accept(
          new Step("%s has the report of %s", p, q),
          s.with(p, Field.REPORTER, q + 1)
              .with(p, Field.REPORTED_MESSAGE, s.get(q, Field.HAS_MESSAGE))
              .with(p, Field.REPORTED_RUN, named));
    }
    int earlier = s.get(p, Field.REPORTER) - 1;
    if (earlier >= 0
        && s.node(earlier) == third
        && holds(Rule.EACH_REPORT_FOLLOWS_BOTH_MEETINGS, s.get(p, MET.get(third)) == earlier + 1)
        && holds(
            Rule.REPORTERS_AGREE_ON_EACH_OTHERS_RUNS,
            s.descendsFrom(q, s.get(p, Field.REPORTED_RUN)) && s.descendsFrom(earlier, named))) {
      State next = s.is(p, Field.REPORTED_MESSAGE) ? s.with(p, Field.HAS_MESSAGE) : s;
      out.accept(new Step("%s has the report of %s too", p, q), catchUp(next, p, q));
    }
  }

  /** Unless p has seen the start of q, it may have a clone that q was a witness for, and forgot. */
  private boolean canHaveNoCloneForgottenBy(State s, int p, int q) {
    int since = s.get(q, Field.REMEMBERS_SINCE);
    return !isMixed
        || !shutsOut(s, p)
        || since == 0
        || (s.get(p, Field.SEEN_STARTS) >> (since - 1 - nodes) & 1) != 0;
  }

  private boolean reportCounts(State s, int from, int to) {
    return holds(
            Rule.REPORTER_THAT_SHUTS_OUT_HAS_SEEN_THE_START, canHaveNoCloneForgottenBy(s, from, to))
        && holds(
            Rule.RETURN_IS_SAVED_BEFORE_THE_REPORT,
            s.node(to) != THIRD || s.get(from, Field.STAGE) != OUT);
  }

  private static State meet(State s, int p, int q) {
    return s.descendsFrom(p, s.get(q, MET.get(s.node(p))))
            && s.descendsFrom(q, s.get(p, MET.get(s.node(q))))
        ? s.with(p, MET.get(s.node(q)), q + 1).with(q, MET.get(s.node(p)), p + 1)
        : s;
  }

  private static State leaveMark(State s, int p, int holder) {
    return s.with(p, Field.STOPPED).with(holder, Field.HOLDS, p + 1).with(holder, Field.MAY_TELL);
  }

  private static State save(State s, int p, int q) {
    State next = s.with(p, Field.HAS_MESSAGE).with(q, Field.HAS_MESSAGE);
    next.savers = 1 << s.node(p) | 1 << s.node(q);
    return next;
  }

  private static State catchUp(State s, int p, int from) {
    return s.with(p, Field.TRUSTED)
        .with(p, Field.HAS_MESSAGE, s.get(p, Field.HAS_MESSAGE) | s.get(from, Field.HAS_MESSAGE));
  }

  private void withOtherReplica(State s, int p, int q, BiConsumer<Step, State> out) {
    int own = s.get(p, Field.STAGE);
    int theirs = s.get(q, Field.STAGE);
    if (own == OUT) {
      out.accept(new Step("%s hears of a return", p, p), s.with(p, Field.STAGE, RETURNED));
    }
    if (own == OUT && theirs == OUT) {
      State next = s.with(p, Field.WITNESSED, s.get(q, Field.SHUT_OUT_BY));
      out.accept(
          new Step("%s notes that %s shuts C out", p, q),
          next.equals(s) ? s : next.with(p, Field.WAS_WITNESSED, 0));
    }
    if (own == RETURNED
        && holds(Rule.RETURN_NEEDS_THE_CONTROLLER_OR_BOTH, theirs == RETURNED)
        && holds(
            Rule.WORD_OF_A_RETURN_COUNTS_ONCE_THE_START_IS_SEEN,
            canHaveNoCloneForgottenBy(s, p, q))) {
      out.accept(new Step("%s counts C again", p, p), s.with(p, Field.RELEASED));
    }
    if (own == OUT
        && !s.is(p, Field.TRUSTED)
        && s.is(p, Field.START_RECORDED)
        && holds(Rule.DISK_SHOWS_THAT_BOTH_IGNORED_IT, s.is(p, Field.WAS_WITNESSED))
        && holds(
            Rule.WITNESS_IS_THE_ONE_THAT_THE_DISK_NAMES,
            !isMixed || s.get(p, Field.WITNESSED) == s.get(q, Field.SHUT_OUT_BY))
        && holds(Rule.WITNESS_IS_NOT_IN_DOUBT, s.is(q, Field.TRUSTED))
        && holds(Rule.WITNESS_KNOWS_OF_NO_RETURN, theirs == OUT)
        && reportCounts(s, q, p)) {
      compare(
          s, p, new Step("%s compares its log with that of %s alone", p, q), catchUp(s, p, q), out);
    }
  }

  private void withBothPeers(State s, int p, int q, int r, BiConsumer<Step, State> out) {
    if (!s.is(p, Field.TRUSTED)
        && scope != Scope.NO_WITNESS
        && reportCounts(s, q, p)
        && reportCounts(s, r, p)
        && s.descendsFrom(q, s.get(r, MET.get(s.node(q))))
        && s.descendsFrom(r, s.get(q, MET.get(s.node(r))))) {
      State next = catchUp(catchUp(s, p, q), p, r);
      compare(
          s,
          p,
          new Step("%s compares its log with both others", p, p),
          s.get(p, Field.STAGE) == OUT ? next.with(p, Field.STAGE, RETURNED) : next,
          out);
    } else if (s.is(p, Field.TRUSTED) && leftOut == Rule.MARK_HAS_ONE_HOLDER) {
      out.accept(
          new Step("%s stops, and leaves its mark with both", p, p),
          leaveMark(leaveMark(s, p, q), p, r));
    }
    if (s.savers == 0 && serveTogether(s, p, q) && serveTogether(s, p, r)) {
      out.accept(new Step("%s saves the message on the other two disks", p, p), save(s, q, r));
    }
  }
}
