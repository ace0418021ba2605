package dev.keelson.cluster.controller;

import dev.keelson.cluster.AccountKeys;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.MetadataUpdate;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.cluster.placement.PlacementModel;
import dev.keelson.cluster.placement.Placer;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.schema.Feature;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** A controller with no log or network: each delta is encoded, decoded and applied at once. */
public final class ControllerRig {
  public final MetadataCache cache = new MetadataCache();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Placer placer = new Placer(_ -> true);

  /** Nodes 1 to 3 are the founders, and nodes 1 to {@code registered} have registered. */
  public ControllerRig(int registered) {
    List<ReplicaSlot> slots =
        List.of(new ReplicaSlot(1, 0), new ReplicaSlot(2, 0), new ReplicaSlot(3, 0));
    var first = new Metadata(7, 0, 0);
    first.apply(0, List.of(new Change.Placed(new Placement(0, 0, slots, List.of(), List.of()))));
    first.apply(0, List.of(new Change.FeatureLevel(Feature.LEVELS.max(), Feature.LEVELS.max(), 0)));
    cache.replace(first);
    for (int id = 1; id <= registered; id++) {
      decide(new ControllerRequest.Register(List.of(PlacementModel.node(id, ""))));
    }
  }

  void register(int firstId, int lastId, int maxReplicas) {
    for (int id = firstId; id <= lastId; id++) {
      Node node = PlacementModel.node(id, "");
      decide(
          new ControllerRequest.Register(
              List.of(
                  new Node(
                      id,
                      "",
                      0,
                      node.kafka(),
                      node.http(),
                      node.peer(),
                      maxReplicas,
                      node.release(),
                      node.state()))));
    }
  }

  public ByteBuffer snapshot() {
    return MetadataUpdate.Snapshot.of(metadata()).encode();
  }

  public Metadata metadata() {
    return cache.metadata();
  }

  public ControllerRequest.Submit firstSending(Command command) {
    return firstSending(Actor.KEELSON, command);
  }

  private ControllerRequest.Submit firstSending(Actor actor, Command command) {
    return new ControllerRequest.Submit(
        random.nextLong(), cache.version(), false, command, actor, null);
  }

  public List<Verdict> submit(Command command) {
    return submit(Actor.KEELSON, command);
  }

  public List<Verdict> submit(Actor actor, Command command) {
    return ((ControllerReply.Decided) decide(firstSending(actor, command)).getFirst()).verdicts();
  }

  /** Decides the requests in one delta. */
  public List<ControllerReply> decide(ControllerRequest... requests) {
    var delta = new MetadataDelta(metadata(), cache.version() + 1);
    var decider =
        new ControllerLogic(
            delta,
            placer,
            (_, _) -> false,
            false,
            AccountKeys.MergeRules.NONE,
            _ -> true,
            _ -> 1,
            random,
            0);
    decider.begin(_ -> true);
    List<ControllerReply> replies =
        Stream.of(requests)
            .map(
                request ->
                    ControllerReply.decode(
                        decider.decide(ControllerRequest.decode(request.encode())).encode()))
            .toList();
    if (!delta.changes().isEmpty()) {
      ByteBuffer bytes =
          new MetadataUpdate.Delta(delta.version(), cache.version(), delta.changes()).encode();
      cache.accept(MetadataUpdate.decode(bytes), bytes);
    }
    if (delta.invalidatesLayouts()) {
      placer.invalidateLayouts();
    }
    return replies;
  }
}
