/**
 * What several commands share: the options for reaching a cluster and signing in, numbers with
 * units, and output as text or JSON. Runs on the main thread.
 */
@NullMarked
package dev.keelson.cli.common;

import org.jspecify.annotations.NullMarked;
