package dev.keelson.cluster.member;

import dev.keelson.cluster.controller.ControllerRequest;
import dev.keelson.cluster.controller.ControllerRequest.ForgottenSlot;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The slots that a recovery of the controller has handed back to this node, after it may have
 * deleted their replicas. An empty replica must not vote under the old one's member id, so the node
 * leaves them unfilled, and asks the controller for new ones. It does the same with the slot of a
 * replica that has diverged.
 */
final class ForgottenSlots {
  private static final String NOTE = "cluster.forgottenSlots";
  private static final int SLOTS_PER_REQUEST = 1_000;

  private final Store store;
  private final Set<ForgottenSlot> slots = new LinkedHashSet<>();

  ForgottenSlots(Store store) {
    this.store = store;
    byte[] note = store.note(NOTE);
    if (note != null) {
      var in = new Decoder(ByteBuffer.wrap(note));
      slots.addAll(in.end(in.list(() -> new ForgottenSlot(in.number(), in.number()))));
    }
  }

  /** Must come before the checkpoint that has the slots, so that this is durable no later. */
  void addAll(List<ForgottenSlot> added) {
    if (slots.addAll(added)) {
      save();
    }
  }

  boolean contains(long partitionId, long generation) {
    return slots.contains(new ForgottenSlot(partitionId, generation));
  }

  void retain(Predicate<ForgottenSlot> isStillGiven) {
    if (slots.removeIf(isStillGiven.negate())) {
      save();
    }
  }

  /** Asks for new slots in the place of those that are still wanted. */
  Optional<ControllerRequest> request(int self, Predicate<ForgottenSlot> isWanted) {
    List<ForgottenSlot> wanted = slots.stream().filter(isWanted).limit(SLOTS_PER_REQUEST).toList();
    return wanted.isEmpty()
        ? Optional.empty()
        : Optional.of(new ControllerRequest.RenewSlots(self, wanted));
  }

  private void save() {
    var out = new Encoder();
    out.list(slots, slot -> out.number(slot.partitionId()).number(slot.generation()));
    store.putNote(NOTE, out.end().toArray(), () -> {});
  }
}
