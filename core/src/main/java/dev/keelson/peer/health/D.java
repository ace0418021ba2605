package dev.keelson.peer.health;

import java.util.List;

/** Chooses among the designs that are being compared, as in {@code -Dd=stay+calm}. */
public final class D {
  private static final List<String> CHOSEN = List.of(System.getProperty("d", "").split("[+]"));

  private D() {}

  public static boolean is(String design) {
    return CHOSEN.contains(design);
  }
}
