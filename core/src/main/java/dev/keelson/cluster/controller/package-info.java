/**
 * The controller, which is the only writer of the metadata, and the client through which every node
 * reaches it. The controller is whichever node leads the controller partition. Runs on the control
 * loop.
 *
 * <p>A {@code Controller} lasts for one leadership, and owns the queue of requests. {@code
 * ControllerLogic} decides them, {@code ReplicaMover} adds reassignments, and {@code ControllerLog}
 * commits the result. {@code ControllerClient} owns this node's unanswered requests.
 */
@NullMarked
package dev.keelson.cluster.controller;

import org.jspecify.annotations.NullMarked;
