package dev.keelson.partition.spare;

import java.util.function.Supplier;

/** Is given each state that one step leads to, with the words for that step. */
@FunctionalInterface
interface Step {
  void to(Partition next, Supplier<String> words);
}
