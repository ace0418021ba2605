package dev.keelson.partition.spare;

/**
 * A membership in the model. Each set has a bit for each member. During a swap the two differ, and
 * a majority is one of both.
 */
record Voters(int before, int after) {
  static final Voters FIRST = of(0b111);

  static Voters of(int members) {
    return new Voters(members, members);
  }

  int all() {
    return before | after;
  }

  boolean contains(int member) {
    return (all() >> member & 1) != 0;
  }

  boolean isSwapping() {
    return before != after;
  }

  boolean isMajority(int members) {
    return isMajorityOf(before, members) && isMajorityOf(after, members);
  }

  static boolean isMajorityOf(int voters, int members) {
    return 2 * Integer.bitCount(voters & members) > Integer.bitCount(voters);
  }
}
