/**
 * Keeps the audit log. Everything here runs on the control loop.
 *
 * <p>A record begins as a value in the metadata ({@code RecentRecords}), which {@code
 * AuditRecorder} adds to the delta that makes the change. So one cannot be committed without the
 * other. The controller's {@code AuditArchiver} later moves the oldest records to an internal
 * topic. On every node, {@code NodeAuditLog} sends the listeners' reports to the controller, and
 * reads from both places.
 */
@NullMarked
package dev.keelson.cluster.audit;

import org.jspecify.annotations.NullMarked;
