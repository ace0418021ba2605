/**
 * Balances load by traffic: it changes partitions' preferred leaders and, where that is not enough,
 * their replicas. Runs on the control loop.
 *
 * <p>Every few seconds the controller asks all nodes what their leaders have served ({@code
 * LoadSurvey}, {@code LoadReport}). {@code LoadTable} averages the answers, and charges them to the
 * nodes that the partitions are assigned to. {@code TrafficBalancer} decides when a node is to be
 * relieved, and {@code NodeLoads} finds the move that does it. Nothing here is stored, so a new
 * controller starts by measuring again.
 */
@NullMarked
package dev.keelson.cluster.balance;

import org.jspecify.annotations.NullMarked;
