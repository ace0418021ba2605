/** The routes that read by key. They run on their connections' shards. */
@NullMarked
package dev.keelson.http.keys;

import org.jspecify.annotations.NullMarked;
