package dev.keelson.demo;

import dev.keelson.http.status.ClusterStatus;
import dev.keelson.http.status.ClusterStatus.NodeView;
import java.util.Comparator;
import java.util.List;

/** What the nodes say of themselves at one moment. Lists are in the order of their ids, from 1. */
record Glance(List<Double> fsyncMillis, List<Integer> leads) {
  static Glance of(ClusterStatus status) {
    var nodes = status.nodes().stream().sorted(Comparator.comparingInt(NodeView::id)).toList();
    return new Glance(
        nodes.stream().map(n -> n.disk() == null ? Double.NaN : n.disk().latencyMillis()).toList(),
        nodes.stream().map(NodeView::leads).toList());
  }
}
