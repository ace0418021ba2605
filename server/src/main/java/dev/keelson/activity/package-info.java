/**
 * What is busy, and who is connected. Each node measures its own streams and clients, and a survey
 * puts the question to all nodes. It belongs to the control loop, and nothing here is stored.
 */
@NullMarked
package dev.keelson.activity;

import org.jspecify.annotations.NullMarked;
