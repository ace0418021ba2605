/**
 * The deterministic simulator: the production nodes on a simulated clock, network and disk. A whole
 * cluster runs on the calling thread, and its seed decides everything that happens.
 *
 * <ul>
 *   <li>A scripted test starts from {@code Simulation}, and acts on its {@code SimNode}s.
 *   <li>{@code Scheduler}, {@code SimLoop}, the {@code network} package and {@code
 *       store.disk.SimDisk} stand in for the machines.
 *   <li>In {@code checks}, {@code WatchedStore} and {@code WatchedLog} record what each node
 *       writes. {@code DurabilityChecker} checks each restart against that record, {@code
 *       PartitionHistory} checks the record against Raft's rules, and {@code ResponseChecker}
 *       checks what clients are told. Each check names its {@code Invariant}.
 *   <li>A {@code SeededRun} draws its {@code RunSettings}, runs the {@code clients} while the
 *       {@code Nemesis} in {@code faults} breaks things, and ends with the {@code FinalChecks}.
 *   <li>All along, {@code Liveness} works out from the {@code FaultsInForce} which partitions have
 *       a {@code HealthyMajority}, and requires those to save what is published.
 * </ul>
 */
@NullMarked
package dev.keelson.sim;

import org.jspecify.annotations.NullMarked;
