package dev.keelson.door;

import dev.keelson.quota.LargePublishPacer;
import dev.keelson.quota.QuotaMeter;

/**
 * What the front door keeps for one connection, of any protocol. The listener charges {@code quota}
 * and asks {@code pacer} before it reads a request's messages, and makes its client wait in its
 * protocol's own way.
 */
public record ClientSession(
    FrontDoor door,
    QuotaMeter quota,
    LargePublishPacer.Client pacer,
    Confirmations confirmations,
    LastProducer lastProducer,
    ConnectedClient client) {}
