package dev.keelson.mqtt.deliver;

import dev.keelson.cluster.Cluster;
import dev.keelson.door.GrowthBarrier;
import dev.keelson.loop.Loops;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.mqtt.feed.Feeds;
import dev.keelson.mqtt.state.MqttState;
import dev.keelson.mqtt.state.SettledMetadata;
import dev.keelson.mqtt.topic.KnownRules;
import dev.keelson.mqtt.topic.TopicMap;
import dev.keelson.partition.Partitions;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What all of a node's subscribers read from.
 *
 * @param memory for their subscriptions and cursors
 * @param wideSubscribers how many have a filter that any stream can match
 */
public record Sources(
    Loops loops,
    Cluster cluster,
    SettledMetadata settled,
    Partitions partitions,
    GrowthBarrier barrier,
    TopicMap topics,
    KnownRules rules,
    Feeds feeds,
    MovedKeySearch movedKeys,
    PageRoom pageRoom,
    MqttState state,
    MemoryAccount.Share memory,
    AtomicInteger wideSubscribers) {}
