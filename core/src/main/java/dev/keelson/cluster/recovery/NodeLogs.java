package dev.keelson.cluster.recovery;

import dev.keelson.partition.LogSummary;
import dev.keelson.peer.Address;
import dev.keelson.raft.Membership;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One node's answer when a recovery is planned.
 *
 * @param led the partitions whose replica on this node knows of a leader
 * @param leaderless the logs of the node's other replicas
 * @param copiedFrom see {@link dev.keelson.store.CopiedFolder}
 * @param holdsBack see {@link HistoryKeeper}
 * @param recoveryVersion the highest at which the node has heard of a recovery
 * @param unknownLogs the logs that it has of partitions which are newer than its metadata
 * @param newAddresses see {@link MovedNodes#newAddresses}
 */
record NodeLogs(
    int node,
    int incarnation,
    long metadataVersion,
    long highestTerm,
    List<Long> led,
    List<LogSummary> leaderless,
    List<Integer> copiedFrom,
    boolean holdsBack,
    long recoveryVersion,
    List<Long> unknownLogs,
    List<Address> newAddresses) {
  static NodeLogs of(
      int node,
      int incarnation,
      long metadataVersion,
      long highestTerm,
      List<LogSummary> logs,
      List<Integer> copiedFrom,
      boolean holdsBack,
      long recoveryVersion,
      List<Long> unknownLogs,
      List<Address> newAddresses) {
    return new NodeLogs(
        node,
        incarnation,
        metadataVersion,
        highestTerm,
        logs.stream().filter(LogSummary::hasLeader).map(LogSummary::partitionId).toList(),
        logs.stream().filter(log -> !log.hasLeader()).toList(),
        copiedFrom,
        holdsBack,
        recoveryVersion,
        unknownLogs,
        newAddresses);
  }

  ByteBuffer encode() {
    var out =
        new Encoder().number(node).number(incarnation).number(metadataVersion).number(highestTerm);
    out.list(led, out::number).list(leaderless, log -> write(out, log));
    out.ignorable(1, copiedFrom, List.<Integer>of(), all -> out.list(all, out::number));
    out.ignorable(2, holdsBack, false, out::flag);
    out.ignorable(3, recoveryVersion, 0L, out::number);
    out.ignorable(4, unknownLogs, List.<Long>of(), ids -> out.list(ids, out::number));
    out.ignorable(5, newAddresses, List.<Address>of(), all -> out.list(all, at -> at.write(out)));
    return out.end().written();
  }

  static NodeLogs decode(ByteBuffer bytes) {
    var in = new Decoder(bytes);
    return in.end(
        new NodeLogs(
            in.integer(),
            in.integer(),
            in.number(),
            in.number(),
            in.list(in::number),
            in.list(() -> in.end(readLog(in))),
            in.tagged(1, () -> in.list(in::integer), List.of()),
            in.tagged(2, in::flag, false),
            in.tagged(3, in::number, 0L),
            in.tagged(4, () -> in.list(in::number), List.of()),
            in.tagged(5, () -> in.list(() -> Address.read(in)), List.of())));
  }

  private static void write(Encoder out, LogSummary log) {
    out.number(log.partitionId()).number(log.generation()).bits(log.member()).flag(log.complete());
    out.number(log.commitIndex()).number(log.lastIndex()).number(log.lastTerm());
    out.number(log.endOffset()).number(log.savedOffset());
    out.number(log.epoch());
    out.list(log.membership().voters(), out::bits).flag(log.membership().swapping());
    out.ignorable(1, log.membership().version(), 0L, out::number);
    out.ignorable(
        2, log.awaited(), List.<Integer>of(), nodes -> out.list(nodes, node -> out.number(node)));
    out.end();
  }

  private static LogSummary readLog(Decoder in) {
    return new LogSummary(
        in.number(),
        in.number(),
        in.bits(),
        false,
        in.flag(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.integer(),
        readVoters(in),
        in.tagged(2, () -> in.list(in::integer), List.of()));
  }

  private static Membership readVoters(Decoder in) {
    List<Long> voters = in.list(in::bits);
    boolean swapping = in.flag();
    Decoder.require(!swapping || voters.size() >= 2, "a swap takes two voters");
    return new Membership(0, in.tagged(1, in::number, 0L), voters, List.of(), swapping);
  }
}
