package dev.keelson.cluster;

import dev.keelson.cluster.metadata.Verdict;
import java.util.List;

/** What became of a command. */
public sealed interface CommandResult {
  /** One verdict for each item, in order. This node's metadata already shows the outcome. */
  record Decided(List<Verdict> verdicts) implements CommandResult {
    /** The verdict on a command that has one item. */
    public Verdict verdict() {
      return verdicts.getFirst();
    }
  }

  /** Certainly not carried out: no controller took it in time. */
  record Unavailable() implements CommandResult {}

  /** It may or may not be carried out, now or later. */
  record Unknown() implements CommandResult {}
}
