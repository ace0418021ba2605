package dev.keelson.security;

import dev.keelson.access.StoredAccounts;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Slows a run of wrong passwords for one user from one public address. The right password must wait
 * too, or a guesser would learn from the wait. So that no stranger can lock a user out, nothing is
 * slowed at an address that they are likely to share: a private one, as a proxy has, or one from
 * which that user has signed in. Any loop may call.
 */
final class GuessPace {
  private static final long NANOS_PER_GUESS = Nanos.seconds(1);
  private static final int GUESSES_AT_ONCE = 20;
  private static final int MAX_SOURCES = 4_096;

  private final Loop control;

  /** When each source's wrong passwords will have been paid for. */
  private final Map<String, Long> paidAtNanos = new ConcurrentHashMap<>();

  private final Set<String> proven = ConcurrentHashMap.newKeySet();

  GuessPace(Loop control) {
    this.control = control;
  }

  /** Whether a password from there may be judged now. */
  boolean allows(String name, String address) {
    String source = paidAtNanos.isEmpty() ? null : sourceOf(name, address);
    Long paidAt = source == null || proven.contains(source) ? null : paidAtNanos.get(source);
    return paidAt == null
        || paidAt - control.loops().nanos() <= (GUESSES_AT_ONCE - 1) * NANOS_PER_GUESS;
  }

  void onWrong(String name, String address) {
    String source = sourceOf(name, address);
    if (source != null && (paidAtNanos.size() < MAX_SOURCES || paidAtNanos.containsKey(source))) {
      long nowNanos = control.loops().nanos();
      paidAtNanos.merge(
          source,
          nowNanos + NANOS_PER_GUESS,
          (paidAt, _) -> Math.max(paidAt, nowNanos) + NANOS_PER_GUESS);
    }
  }

  void onRight(String name, String address) {
    String source = proven.size() < MAX_SOURCES ? sourceOf(name, address) : null;
    if (source != null) {
      proven.add(source);
    }
  }

  void forgetPaid() {
    long nowNanos = control.loops().nanos();
    paidAtNanos.values().removeIf(paidAt -> paidAt <= nowNanos);
  }

  /** Null unless the address is public. One machine can have all of an IPv6 network. */
  private static @Nullable String sourceOf(String name, String address) {
    InetAddress from;
    try {
      from = InetAddress.ofLiteral(address);
    } catch (IllegalArgumentException notAnAddress) {
      return null;
    }
    byte[] bytes = from.getAddress();
    boolean isInternal =
        from instanceof Inet6Address
            ? (bytes[0] & 0xfe) == 0xfc // RFC 4193
            : bytes[0] == 100 && (bytes[1] & 0xc0) == 64; // RFC 6598
    if (isInternal
        || from.isLoopbackAddress()
        || from.isSiteLocalAddress()
        || from.isLinkLocalAddress()) {
      return null;
    }
    String network = HexFormat.of().formatHex(Arrays.copyOf(bytes, 8));
    return StoredAccounts.isUserName(name) ? network + name : network;
  }
}
