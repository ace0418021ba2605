package dev.keelson.loop;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Switches for trials, read from a file while the node runs. */
public final class X {
  public static volatile int spacing = 1000, nowake, ramp, mv = 16, guest, threads, planned = 78, warm, pace = 10, reading = 1000;

  private X() {}

  static {
    String file = System.getProperty("x.knobs");
    if (file != null) {
      Thread.ofPlatform().daemon().start(() -> {
        while (true) {
          try {
            Map<String, Integer> m = new HashMap<>();
            for (String s : (System.getProperty("x.base", "") + "," + Files.readString(Path.of(file)).trim()).split(",")) {
              if (!s.isEmpty()) {
                m.put(s.split("=")[0], s.contains("=") ? Integer.parseInt(s.split("=")[1]) : 1);
              }
            }
            spacing = m.getOrDefault("sp", 1000);
            nowake = m.getOrDefault("nw", 0);
            mv = m.getOrDefault("mv", 16);
            guest = m.getOrDefault("g", 0);
            threads = m.getOrDefault("th", 0);
            planned = m.getOrDefault("pl", 78);
            ramp = m.getOrDefault("r", 0);
            warm = m.getOrDefault("w", 0);
            pace = m.getOrDefault("pace", 10);
            reading = m.getOrDefault("rd", 1000);
            Thread.sleep(40);
          } catch (Exception e) {
            return;
          }
        }
      });
    }
  }
}
