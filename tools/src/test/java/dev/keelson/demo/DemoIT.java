package dev.keelson.demo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.Ran;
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

    String screen =
        Ran.program("", launcher, "demo", "--brief", "--rate=200", "--plot=" + plot).output();

    assertThat(screen).containsSubsequence("the busiest leader", "is well", "Nothing was lost");
    assertThat(screen).as("the slow disk").containsPattern(" [12]\\.\\d+ s ");
    var svg = DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(plot.toFile());
    assertThat(svg.getDocumentElement().getTextContent()).contains("Partitions led");
  }
}
