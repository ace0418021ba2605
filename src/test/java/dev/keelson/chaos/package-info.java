/**
 * The chaos test: real node processes, stock clients and random faults. Clients write down what
 * they sent and were told, each on a thread of its own, and the record is then held against the
 * promises. It knows a node only as a client or an operator does.
 */
@NullMarked
package dev.keelson.chaos;

import org.jspecify.annotations.NullMarked;
