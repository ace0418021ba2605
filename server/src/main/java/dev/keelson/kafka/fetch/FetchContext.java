package dev.keelson.kafka.fetch;

import dev.keelson.kafka.budget.ResponseBudget;
import dev.keelson.kafka.routing.MetadataWaiters;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.loop.HeapAccount;
import dev.keelson.loop.Loop;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The collaborators that all fetch sessions on a node have in common. They are bundled so that each
 * of up to 250,000 cursors keeps a single reference.
 *
 * @param heap the budget that sessions' cursors are charged to
 */
record FetchContext(
    Loop loop,
    Routing routing,
    MetadataWaiters metadataWaiters,
    ResponseBudget responseBudget,
    HeapAccount.Share heap,
    Supplier<BorrowedBatches> borrowedByLane,
    Supplier<RandomGenerator> randomByLane,
    ResponsePace pace) {
  BorrowedBatches borrowed() {
    return borrowedByLane.get();
  }

  RandomGenerator random() {
    return randomByLane.get();
  }
}
