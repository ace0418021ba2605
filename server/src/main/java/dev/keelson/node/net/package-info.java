/**
 * The real event loop and a node's sockets: {@code ClientPorts} for Kafka and HTTP, and {@code
 * TcpNetwork} between nodes. It owns the limits that hold whatever the protocol: how many
 * connections there are, what they may hold before and after signing in, and the shares of {@code
 * Memory} that those come from.
 *
 * <p>{@code EventLoop} is the control loop, and {@code ShardThreads} runs the shards. A {@code
 * PeerSocket} is read by one loop, and written by any. The rest runs on the control loop. TLS
 * handshakes and DNS look-ups have threads of their own.
 */
@NullMarked
package dev.keelson.node.net;

import org.jspecify.annotations.NullMarked;
