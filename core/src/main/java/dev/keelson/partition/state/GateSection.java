package dev.keelson.partition.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A partition's {@link Gates}. They take effect as soon as their command is in the log. */
final class GateSection implements Section {
  private static final int SPREAD = 5;
  private static final int ADMITS_SINCE = 6;
  private static final int FENCES = 20;
  private static final int EARLIER_SPREADS = 21;
  private static final int SEAL = 30;

  private Gates committed = Gates.OPEN;
  private Gates inLog = Gates.OPEN;

  Gates committed() {
    return committed;
  }

  Gates inLog() {
    return inLog;
  }

  @Override
  public @Nullable Change changeBy(PartitionCommand command, long index) {
    return command instanceof GateCommand own
        ? new Change(() -> inLog = inLog.after(own), () -> apply(own))
        : null;
  }

  private void apply(GateCommand command) {
    committed = committed.after(command);
  }

  void unseal() {
    apply(new GateCommand.Seal(0));
    inLog = inLog.after(new GateCommand.Seal(0));
  }

  @Override
  public void dropUncommitted() {
    inLog = committed;
  }

  @Override
  public void describe(SnapshotFields fields) {
    List<Integer> spreads = committed.spreads();
    fields.tagged(
        SPREAD,
        committed.spread(),
        1,
        (last, out) -> out.number(last),
        in -> apply(new GateCommand.KeysSpread(in.integer())));
    fields.ignorable(
        EARLIER_SPREADS,
        spreads.subList(0, Math.max(1, spreads.size() - 1)),
        Gates.OPEN.spreads(),
        (earlier, out) -> out.list(earlier, out::number),
        in -> committed = committed.spreadOver(in.list(in::integer), committed.spread()));
    fields.tagged(
        ADMITS_SINCE,
        committed.admitsSince(),
        0L,
        (version, out) -> out.number(version),
        in -> apply(new GateCommand.AdmitSince(in.number())));
    fields.tagged(
        FENCES,
        committed.fences(),
        Fences.NONE,
        Fences::write,
        in -> committed = committed.with(Fences.read(in)));
    fields.tagged(
        SEAL,
        committed.sealedAt(),
        0L,
        (version, out) -> out.number(version),
        in -> apply(new GateCommand.Seal(in.number())));
  }
}
