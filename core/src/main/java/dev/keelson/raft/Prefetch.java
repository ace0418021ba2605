package dev.keelson.raft;

public final class Prefetch {
  public static final boolean ON = Boolean.getBoolean("x.prefetch");
}
