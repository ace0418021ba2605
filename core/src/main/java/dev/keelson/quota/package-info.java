/**
 * Holds each user to the quotas in the metadata, over Kafka and HTTP together. {@code Quotas} has
 * an {@code Allowance} for each user who is limited, which any loop may charge. A connection's
 * {@code QuotaMeter} charges it, and says how long that connection must then wait. With or without
 * quotas, {@code LargePublishPacer} keeps large publishes from delaying many small ones.
 */
@NullMarked
package dev.keelson.quota;

import org.jspecify.annotations.NullMarked;
