package dev.keelson.cluster.placement;

import dev.keelson.cluster.metadata.Hash;
import dev.keelson.cluster.metadata.Node;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntCounterMap;

/**
 * Chooses the groups of nodes on which partitions are put (Cidon et al., "Copysets", 2013). With
 * three replicas there are as many sets as nodes, each node is in three, and two sets share one
 * node at most. So a node has six peers, whatever the size of the cluster.
 *
 * <p>Racks come before that: every set is spread as well as {@link Racks} says that it can be. So
 * the nodes of a small rack are in more sets than others, and have more peers and more replicas.
 *
 * <p>A design is revised, never drawn afresh: a node that joins takes a place in two sets, and
 * forms a third with the two nodes that it displaced. That is not coded as such. It is where
 * lowering the cost leads, which also copes with racks and with any number of changes at once.
 */
final class CopysetDesign {
  // Each of these outweighs any number of those below it.
  private static final long COST_OF_SHARED_RACK = 1_000_000_000_000L;
  private static final long COST_OF_EACH_SET = 1_000_000;
  private static final long COST_OF_REPEATED_PAIR = 1;

  private static final int SWAPS_TRIED = 32;

  /** A step compares a set with every node. This many comparisons take a few milliseconds. */
  private static final int STEPS_TIMES_NODES_PER_SLICE = 10_000;

  private static final class Member {
    final int id;

    /** A number for its rack. A node with no rack has a number to itself. */
    final int rack;

    /** By the id of each other node, how many sets the two are both in. */
    final Int2IntCounterMap setsWith = new Int2IntCounterMap(0);

    int sets;

    Member(int id, int rack) {
      this.id = id;
      this.rack = rack;
    }
  }

  private static final class Copyset {
    final List<Member> members = new ArrayList<>();

    void add(Member member) {
      count(member, 1);
      members.add(member);
    }

    void remove(Member member) {
      members.remove(member);
      count(member, -1);
    }

    private void count(Member member, int sign) {
      member.sets += sign;
      for (Member other : members) {
        member.setsWith.addAndGet(other.id, sign);
        other.setsWith.addAndGet(member.id, sign);
      }
    }
  }

  private final int replicas;
  private final Racks racks;
  private final List<Member> members = new ArrayList<>();
  private final List<Copyset> sets = new ArrayList<>();
  private long draws;

  /** The work that is left, in order. Each step is about one set, and may add further steps. */
  private final ArrayDeque<Runnable> steps = new ArrayDeque<>();

  private boolean improved;

  private CopysetDesign(List<Node> nodes, int replicas) {
    this.replicas = replicas;
    racks = new Racks(nodes);
    var numbers = new HashMap<String, Integer>();
    for (Node node : nodes) {
      int unused = members.size();
      int rack = node.rack().isEmpty() ? unused : numbers.computeIfAbsent(node.rack(), _ -> unused);
      members.add(new Member(node.id(), rack));
    }
  }

  /**
   * The sets for these nodes, as close to {@code previous} as possible. Empty if there are fewer
   * nodes than replicas.
   */
  static List<List<Integer>> revise(List<List<Integer>> previous, List<Node> nodes, int replicas) {
    CopysetDesign design = begin(previous, nodes, replicas);
    while (!design.isFinished()) {
      design.advance();
    }
    return design.result();
  }

  /** As {@link #revise}, but the work is done a slice at a time, by {@link #advance}. */
  static CopysetDesign begin(List<List<Integer>> previous, List<Node> nodes, int replicas) {
    var design = new CopysetDesign(nodes, replicas);
    if (nodes.size() == replicas) {
      design.members.forEach(design.newSet()::add);
    } else if (nodes.size() > replicas) {
      design.inherit(previous);
      design.sets.forEach(set -> design.steps.add(() -> design.fill(set)));
      design.improve();
    }
    return design;
  }

  void advance() {
    for (int work = 0;
        work < STEPS_TIMES_NODES_PER_SLICE && !isFinished();
        work += members.size()) {
      steps.remove().run();
    }
  }

  boolean isFinished() {
    return steps.isEmpty();
  }

  List<List<Integer>> result() {
    return sets.stream().map(set -> set.members.stream().map(m -> m.id).toList()).toList();
  }

  private void inherit(List<List<Integer>> previous) {
    Map<Integer, Member> byId = new HashMap<>();
    members.forEach(member -> byId.put(member.id, member));
    int wanted = setsWanted();
    previous.stream()
        .map(ids -> ids.stream().filter(byId::containsKey).map(byId::get).toList())
        .sorted(Comparator.comparingInt(survivors -> -survivors.size()))
        .limit(wanted)
        .forEach(survivors -> survivors.forEach(newSet()::add));
    while (sets.size() < wanted) {
      newSet();
    }
  }

  /**
   * The number of sets: enough for each node to be in its share of them, and to give every node of
   * the largest rack a place in one.
   */
  private int setsWanted() {
    int share = replicas <= 3 ? replicas : 2;
    var sizes = new Int2IntCounterMap(0);
    members.forEach(member -> sizes.incrementAndGet(member.rack));
    // How many places the largest rack has in every well-spread set. That is the number of pairs
    // that the set's last member adds, and at least one.
    int surePlaces = Math.max(1, racks.fewestPairs(replicas) - racks.fewestPairs(replicas - 1));
    return Math.max(
        Math.ceilDiv(members.size() * share, replicas), Math.ceilDiv(sizes.maxValue(), surePlaces));
  }

  private Copyset newSet() {
    sets.add(new Copyset());
    return sets.getLast();
  }

  private void fill(Copyset set) {
    while (set.members.size() < replicas) {
      set.add(cheapestFor(set, firstOutside(set)));
    }
  }

  /**
   * Each change lowers the total cost, so this ends. A set that could be spread better has a member
   * whose rack holds at least two more than some rack with a node to spare, and {@link #replace}
   * finds that node. So no such set is left.
   */
  private void improve() {
    improved = false;
    for (Copyset set : sets) {
      steps.add(
          () -> {
            for (Member member : List.copyOf(set.members)) {
              improved |= replace(set, member) || swap(set, member);
            }
          });
    }
    steps.add(
        () -> {
          if (improved) {
            improve();
          } else {
            arrangeInColumns();
          }
        });
  }

  private boolean replace(Copyset set, Member member) {
    set.remove(member);
    Member cheapest = cheapestFor(set, member);
    set.add(cheapest);
    return cheapest != member;
  }

  /** Exchanges members between two sets, which leaves each node in as many sets as before. */
  private boolean swap(Copyset set, Member member) {
    if (pairCost(set, member) == unavoidablePairCost(set, member)) {
      return false;
    }
    int start = draw(sets.size());
    for (int i = 0; i < Math.min(SWAPS_TRIED, sets.size()); i++) {
      Copyset other = sets.get((start + i) % sets.size());
      for (Member otherMember : List.copyOf(other.members)) {
        if (!other.members.contains(member)
            && !set.members.contains(otherMember)
            && swapIfCheaper(set, member, other, otherMember)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean swapIfCheaper(Copyset set, Member member, Copyset other, Member otherMember) {
    long change = exchange(set, member, otherMember) + exchange(other, otherMember, member);
    if (change >= 0) {
      exchange(other, member, otherMember);
      exchange(set, otherMember, member);
    }
    return change < 0;
  }

  /** Returns the change in {@link #pairCost}. */
  private long exchange(Copyset set, Member out, Member in) {
    long before = pairCost(set, out);
    set.remove(out);
    set.add(in);
    return pairCost(set, in) - before;
  }

  private Member firstOutside(Copyset set) {
    int at = draw(members.size());
    while (set.members.contains(members.get(at))) {
      at = (at + 1) % members.size();
    }
    return members.get(at);
  }

  /** Neither {@code incumbent} nor the result is in the set. */
  private Member cheapestFor(Copyset set, Member incumbent) {
    Member best = incumbent;
    long bestCost = loadCost(incumbent) + pairCost(set, incumbent);
    long unavoidable = unavoidablePairCost(set, incumbent);
    int start = draw(members.size());
    for (int i = 0; i < members.size(); i++) {
      Member member = members.get((start + i) % members.size());
      long loadCost = loadCost(member);
      // The cheaper tests come first, since this runs for every node and every place in a set.
      if (loadCost + unavoidable < bestCost
          && loadCost + rackCost(set, member) < bestCost
          && !set.members.contains(member)) {
        long cost = loadCost + pairCost(set, member);
        if (cost < bestCost) {
          best = member;
          bestCost = cost;
        }
      }
    }
    return best;
  }

  private static long loadCost(Member member) {
    return member.sets * COST_OF_EACH_SET;
  }

  /** A lower bound on the {@link #pairCost} of any node that took this member's place. */
  private long unavoidablePairCost(Copyset set, Member member) {
    List<Integer> others = set.members.stream().filter(m -> m != member).map(m -> m.id).toList();
    int pairs = racks.fewestPairs(others.size() + 1) - racks.sharedPairs(others);
    return Math.max(0, pairs) * COST_OF_SHARED_RACK;
  }

  /**
   * The cost of the pairs that the member forms with the set's other members: shared racks, and
   * pairs that other sets have too.
   */
  private static long pairCost(Copyset set, Member member) {
    int here = set.members.contains(member) ? 1 : 0;
    long cost = rackCost(set, member);
    for (Member other : set.members) {
      if (other != member) {
        cost += (member.setsWith.get(other.id) - here) * COST_OF_REPEATED_PAIR;
      }
    }
    return cost;
  }

  private static long rackCost(Copyset set, Member member) {
    long cost = 0;
    for (Member other : set.members) {
      cost += other != member && other.rack == member.rack ? COST_OF_SHARED_RACK : 0;
    }
    return cost;
  }

  /**
   * Orders each set so that a node is first in one of its sets, second in another, and so on. One
   * new partition in every set, all led from the same column, then gives every node one to lead.
   * Each column is a bipartite matching, which exists if all nodes are in equally many sets
   * (König).
   */
  private void arrangeInColumns() {
    IntStream.range(0, replicas - 1).forEach(this::arrange);
  }

  private void arrange(int column) {
    Map<Integer, Integer> setByNode = new HashMap<>();
    boolean[] visited = new boolean[sets.size()];
    IntConsumer matchOne =
        set -> {
          // Sets from which no path led stay visited, until a new match may have opened one.
          if (match(set, column, setByNode, visited)) {
            Arrays.fill(visited, false);
          }
        };
    IntStream.range(0, sets.size()).forEach(set -> steps.add(() -> matchOne.accept(set)));
  }

  private boolean match(int set, int column, Map<Integer, Integer> setByNode, boolean[] visited) {
    visited[set] = true;
    List<Member> row = sets.get(set).members;
    for (boolean displace : new boolean[] {false, true}) {
      for (int at = column; at < replicas; at++) {
        Integer rival = setByNode.get(row.get(at).id);
        if (rival == null
            || (displace && !visited[rival] && match(rival, column, setByNode, visited))) {
          setByNode.put(row.get(at).id, set);
          Collections.swap(row, column, at);
          return true;
        }
      }
    }
    return false;
  }

  /** A pseudo-random number for breaking ties. The same inputs give the same sequence. */
  private int draw(int bound) {
    return Math.floorMod(Hash.of(members.size(), draws++), bound);
  }
}
