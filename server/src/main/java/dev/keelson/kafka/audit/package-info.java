/**
 * Reports to the audit log what the controller does not record itself: requests that were refused,
 * and changes that need no command. It runs on the control loop, and sees no publish or fetch.
 */
@NullMarked
package dev.keelson.kafka.audit;

import org.jspecify.annotations.NullMarked;
