package dev.keelson.status;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.keelson.partition.WaitingPartitions;
import dev.keelson.peer.health.DiskReport.Fitness;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.TreeMap;

/**
 * A node's answer to a query for status, and its wire format.
 *
 * @param latencies the histogram behind the node's {@link Traffic}. Histograms of several nodes can
 *     be added up, which quantiles cannot.
 * @param divergence says which replicas on the node disagree with their leaders; empty if none do
 */
record NodeReport(NodeStatus status, DurationHistogram latencies, String divergence) {
  ByteBuffer encode() {
    int eventBytes = status.events().stream().mapToInt(event -> 25 + event.kind().length()).sum();
    WaitingPartitions waiting = status.waiting();
    int nodeBytes = 12 * status.lagByFollower().size() + 4 * waiting.slowNodes().size();
    byte[] finding = divergence.getBytes(US_ASCII);
    var out = ByteBuffer.allocate(2 + finding.length + 290 + nodeBytes + eventBytes);
    NodeStatus.Disk disk = status.disk();
    out.putInt(status.node()).put((byte) disk.fitness().ordinal());
    out.putDouble(disk.latencyMillis()).putDouble(disk.pendingMillis()).putLong(disk.freeBytes());
    out.putInt(status.leads()).putInt(status.follows());
    out.putInt(status.leaderless()).putInt(status.underReplicated());
    out.putInt(waiting.slowed()).putInt(waiting.stuck()).putInt(waiting.needRecovery());
    out.putInt(waiting.slowNodes().size());
    waiting.slowNodes().forEach(out::putInt);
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
    NodeStatus.Certificate certificate = status.certificate();
    out.put((byte) (certificate == null ? 0 : 1));
    if (certificate != null) {
      out.putLong(certificate.expiryMillis()).putLong(certificate.leftMillis());
      out.put((byte) (certificate.reloadRefused() ? 1 : 0));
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
    var waiting = new WaitingPartitions(in.getInt(), in.getInt(), new ArrayList<>(), in.getInt());
    for (int left = in.getInt(); left > 0; left--) {
      waiting.slowNodes().add(in.getInt());
    }
    boolean leadsController = in.get() != 0;
    var lag = new TreeMap<Integer, Long>();
    for (int left = in.getInt(); left > 0; left--) {
      lag.put(in.getInt(), in.getLong());
    }
    DurationHistogram latencies = DurationHistogram.readFrom(in);
    Traffic traffic = Traffic.of(in.getLong(), in.getLong(), in.getLong(), latencies);
    var events = new ArrayList<Event>();
    for (int left = in.getInt(); left > 0; left--) {
      var name = new byte[in.get()];
      in.get(name);
      String kind = new String(name, US_ASCII);
      events.add(new Event(kind, node, in.getInt(), in.getInt(), in.getLong(), in.getLong()));
    }
    NodeStatus.Certificate certificate =
        in.get() == 0
            ? null
            : new NodeStatus.Certificate(in.getLong(), in.getLong(), in.get() != 0);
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
            waiting,
            leadsController,
            lag,
            traffic,
            events,
            certificate),
        latencies,
        new String(finding, US_ASCII));
  }
}
