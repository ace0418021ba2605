/**
 * The deterministic simulator: the production nodes on a simulated clock, network and disk. A whole
 * cluster runs on the calling thread, and its seed decides everything that happens.
 *
 * <ul>
 *   <li>A story starts from {@code Simulation}, and acts on its {@code SimNode}s.
 *   <li>{@code Scheduler}, {@code SimLoop}, {@code SimNetwork} and {@code store.SimDisk} stand in
 *       for the machines.
 *   <li>{@code WatchedStore} and {@code WatchedLog} report what each node writes. {@code
 *       DurabilityChecker} holds a restart to that, {@code PartitionHistory} holds it to Raft's
 *       rules, and {@code ResponseChecker} holds what clients are told to it. Each check names its
 *       {@code Invariant}.
 *   <li>A {@code SeededRun} draws a {@code RunSettings}, lets a {@code SimWorkload}, an {@code
 *       SimAdmin} and a {@code Nemesis} loose, and then demands an {@code FinalChecks}.
 *   <li>All along, {@code Liveness} works out from the {@code FaultsInForce} which partitions have
 *       a healthy {@code HealthyMajority}, and requires those to save what is published.
 * </ul>
 */
@NullMarked
package dev.keelson.sim;

import org.jspecify.annotations.NullMarked;
