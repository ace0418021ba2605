/**
 * The tags by which a request names the version that it was made against. Any loop may use them.
 */
@NullMarked
package dev.keelson.http.etag;

import org.jspecify.annotations.NullMarked;
