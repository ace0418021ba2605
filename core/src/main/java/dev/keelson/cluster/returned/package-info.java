/**
 * Gives back the messages that replicas have set aside. All of it runs on the control loop, and
 * reads only the headers of batches.
 *
 * <p>On the node that has the files, {@code SetAsideSender} finds what the stream lacks. On the
 * leader of the returned stream's partition, {@code ReturnedWriter} saves what no other node has
 * sent. It keeps its place in the partition's {@code Ledger}, in the metadata. {@code
 * RetainedSender} gives MQTT's state the retained messages that it has lost.
 */
@NullMarked
package dev.keelson.cluster.returned;

import org.jspecify.annotations.NullMarked;
