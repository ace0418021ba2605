package dev.keelson.partition.state;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a batch must pass for a leader to store it, as {@link GateCommand}s have set it.
 *
 * @param spreads 1, and then each number of partitions over which keys have been spread
 * @param admitsSince the last {@link GateCommand.AdmitSince}, or 0
 * @param sealedAt the last {@link GateCommand.Seal}, or 0
 */
public record Gates(List<Integer> spreads, long admitsSince, Fences fences, long sealedAt) {
  static final Gates OPEN = new Gates(List.of(1), 0, Fences.NONE, 0);

  public int spread() {
    return spreads.getLast();
  }

  Gates after(GateCommand command) {
    return switch (command) {
      case GateCommand.KeysSpread(int partitions) -> spreadOver(spreads, partitions);
      case GateCommand.AdmitSince(long version) -> new Gates(spreads, version, fences, sealedAt);
      case GateCommand.RaiseFence(long fence) -> with(fences.with(fence));
      case GateCommand.Seal(long hiddenAt) -> new Gates(spreads, admitsSince, fences, hiddenAt);
    };
  }

  Gates with(Fences raised) {
    return new Gates(spreads, admitsSince, raised, sealedAt);
  }

  Gates spreadOver(List<Integer> earlier, int last) {
    List<Integer> all = Stream.concat(earlier.stream(), Stream.of(last)).distinct().toList();
    return new Gates(all, admitsSince, fences, sealedAt);
  }
}
