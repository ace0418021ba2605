/** The routes that say what is busy and who is connected. They run on the control loop. */
@NullMarked
package dev.keelson.http.activity;

import org.jspecify.annotations.NullMarked;
