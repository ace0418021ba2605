package dev.keelson.cluster.metadata;

/** A hash that is the same on every node and in every run. */
public final class Hash {
  private Hash() {}

  /** The SplitMix64 finaliser, over two numbers. */
  public static long of(long first, long second) {
    return mix(mix(first + 0x9e3779b97f4a7c15L) + second);
  }

  public static long of(String text) {
    long hash = 0;
    for (int i = 0; i < text.length(); i++) {
      hash = of(hash, text.charAt(i));
    }
    return hash;
  }

  private static long mix(long value) {
    long bits = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
