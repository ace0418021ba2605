package dev.keelson.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.local.LocalCluster;
import java.nio.file.Path;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
  @Test
  @Timeout(300)
  void slowsADiskLosesNothingAndDrawsIt(@TempDir Path folder) throws Exception {
    Path plot = folder.resolve("demo.svg");
    String launcher = LocalCluster.launcher().toString();

    Process demo =
        new ProcessBuilder(launcher, "demo", "--brief", "--rate=200", "--plot=" + plot)
            .redirectErrorStream(true)
            .start();
    String screen = new String(demo.getInputStream().readAllBytes(), UTF_8);

    assertThat(demo.waitFor()).as(screen).isZero();
    assertThat(screen).containsSubsequence("the busiest leader", "is well", "Nothing was lost");
    var svg = DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(plot.toFile());
    assertThat(svg.getDocumentElement().getTextContent()).contains("Streams led");
  }
}
