package dev.keelson.cluster;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.stream.Assignment.Seat;
import dev.keelson.stream.Hosting;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Answers the stream layer's questions, and takes its news of finished moves to the controller. */
final class StreamDirectory implements Hosting.Directory {
  private static final long REPORT_GAP_NANOS = Nanos.millis(20);

  private final Cluster cluster;
  private final Gossip gossip;
  private final Registration registration;
  private final ControllerClient client;
  private final Paced report;
  private final Set<Request.Arrival> arrivals = new LinkedHashSet<>();
  private boolean reporting;

  StreamDirectory(
      Loop loop,
      Cluster cluster,
      Gossip gossip,
      ControllerClient client,
      Registration registration) {
    this.registration = registration;
    this.gossip = gossip;
    this.cluster = cluster;
    this.client = client;
    report = new Paced(loop, REPORT_GAP_NANOS, this::report);
  }

  @Override
  public boolean isAfterStart(long version) {
    return registration.isAfterFirstAnswer(version);
  }

  @Override
  public boolean hasCaughtUpWith(int node) {
    return cluster.isChecked() || gossip.hasCaughtUpWith(node);
  }

  @Override
  public boolean isUp(int node) {
    return cluster.isUp(node);
  }

  @Override
  public List<Integer> replicasOf(long stream) {
    Placement placement = cluster.metadata().placement(stream);
    return placement == null ? List.of() : placement.replicas();
  }

  @Override
  public int leaderOf(long stream) {
    Placement placement = cluster.metadata().placement(stream);
    Leader leader = cluster.leaderOf(stream);
    if (placement == null || leader == null) {
      return -1;
    }
    if (cluster.isUp(leader.node()) && placement.seatOf(leader.node()) != null) {
      return leader.node();
    }
    for (Seat seat : placement.seats()) {
      if (cluster.isUp(seat.node())) {
        // This node's own replica has been asked already. The leader may only be out of its sight.
        boolean isOwn = seat.node() == cluster.self() && placement.seatOf(leader.node()) != null;
        return isOwn ? leader.node() : seat.node();
      }
    }
    return placement.preferredLeader();
  }

  @Override
  public void settled(long stream, long version) {
    arrivals.add(new Request.Arrival(stream, version));
    report.ask();
  }

  /** A report that fails is not kept, as the stream's leader repeats it. */
  private void report() {
    if (!reporting && !arrivals.isEmpty()) {
      reporting = true;
      var request = new Request.Settled(List.copyOf(arrivals));
      arrivals.clear();
      client.send(
          request,
          _ -> {
            reporting = false;
            report.ask();
          });
    }
  }
}
