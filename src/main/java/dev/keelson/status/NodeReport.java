package dev.keelson.status;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.keelson.partition.WaitingPartitions;
import dev.keelson.peer.health.DiskReport.Fitness;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.TreeMap;

/**
 * A node's answer to a survey of status.
 *
 * @param latencies those behind its {@link Traffic}: quantiles cannot be added up, but these can
 * @param divergence says which replicas on the node disagree with their leaders; empty if none do
 */
record NodeReport(NodeStatus status, Latencies latencies, String divergence) {
  ByteBuffer encode() {
    int eventBytes = status.events().stream().mapToInt(event -> 25 + event.kind().length()).sum();
    WaitingPartitions holdups = status.holdups();
    int nodeBytes = 12 * status.lagByFollower().size() + 4 * holdups.slowNodes().size();
    byte[] finding = divergence.getBytes(US_ASCII);
    var out = ByteBuffer.allocate(2 + finding.length + 272 + nodeBytes + eventBytes);
    NodeStatus.Disk disk = status.disk();
    out.putInt(status.node()).put((byte) disk.fitness().ordinal());
    out.putDouble(disk.latencyMillis()).putDouble(disk.pendingMillis()).putLong(disk.freeBytes());
    out.putInt(status.leads()).putInt(status.follows());
    out.putInt(status.leaderless()).putInt(status.underReplicated());
    out.putInt(holdups.slowed()).putInt(holdups.stuck()).putInt(holdups.needRecovery());
    out.putInt(holdups.slowNodes().size());
    holdups.slowNodes().forEach(out::putInt);
    out.put((byte) (status.leadsController() ? 1 : 0));
    out.putInt(status.lagByFollower().size());
    status.lagByFollower().forEach((node, lag) -> out.putInt(node).putLong(lag));
    latencies.writeTo(out);
    Traffic traffic = status.traffic();
    out.putLong(traffic.messagesPerSecond()).putLong(traffic.bytesPerSecond());
    out.putLong(traffic.failuresPerSecond());
    out.putInt(status.events().size());
    for (Event event : status.events()) {
      out.put((byte) event.kind().length()).put(event.kind().getBytes(US_ASCII));
      out.putInt(event.other()).putInt(event.count());
      out.putLong(event.ageMillis()).putLong(event.durationMillis());
    }
    return out.putChar((char) finding.length).put(finding).flip();
  }

  static NodeReport decode(ByteBuffer in) {
    int node = in.getInt();
    var disk =
        new NodeStatus.Disk(
            Fitness.values()[in.get()], in.getDouble(), in.getDouble(), in.getLong());
    int leads = in.getInt();
    int follows = in.getInt();
    int leaderless = in.getInt();
    int underReplicated = in.getInt();
    var holdups = new WaitingPartitions(in.getInt(), in.getInt(), new ArrayList<>(), in.getInt());
    for (int left = in.getInt(); left > 0; left--) {
      holdups.slowNodes().add(in.getInt());
    }
    boolean leadsController = in.get() != 0;
    var lag = new TreeMap<Integer, Long>();
    for (int left = in.getInt(); left > 0; left--) {
      lag.put(in.getInt(), in.getLong());
    }
    Latencies latencies = Latencies.readFrom(in);
    Traffic traffic = Traffic.of(in.getLong(), in.getLong(), in.getLong(), latencies);
    var events = new ArrayList<Event>();
    for (int left = in.getInt(); left > 0; left--) {
      var name = new byte[in.get()];
      in.get(name);
      String kind = new String(name, US_ASCII);
      events.add(new Event(kind, node, in.getInt(), in.getInt(), in.getLong(), in.getLong()));
    }
    var finding = new byte[in.getChar()];
    in.get(finding);
    return new NodeReport(
        new NodeStatus(
            node,
            disk,
            leads,
            follows,
            leaderless,
            underReplicated,
            holdups,
            leadsController,
            lag,
            traffic,
            events),
        latencies,
        new String(finding, US_ASCII));
  }
}
