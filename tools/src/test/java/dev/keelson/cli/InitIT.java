package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class InitIT {
  @TempDir Path secrets;

  @Test
  void onlyTheAdministratorFoundsASecuredClusterAndMayAskAgain() throws IOException {
    Ran.keelson("secure", "--out", secrets.toString(), "127.0.0.1").output();
    Path wrong = Files.writeString(secrets.resolve("wrong.password"), "guess");
    var plan =
        LocalCluster.ofNodes(2).flags("--security", secrets.resolve("nodes/127.0.0.1").toString());
    try (var cluster = plan.build()) {
      cluster.nodes().forEach(LocalNode::startWithoutFounding);
      LocalNode second = cluster.node(2);
      second.awaitLog("keelson init --server " + second.http());

      assertThat(init(second, "--password-file", wrong.toString()).err()).contains("wrong");
      assertThat(cluster.logs()).doesNotContain("is ready");

      assertThat(init(second).output()).contains("Founded");
      cluster.nodes().forEach(node -> node.awaitLog("is ready"));
      assertThat(init(cluster.node(1)).output()).contains("exists already");
    }
  }

  private Ran init(LocalNode node, String... more) {
    var words = new ArrayList<>(List.of("init", "--server", node.http().toString()));
    words.addAll(List.of("--config", secrets.resolve("admin.conf").toString()));
    words.addAll(List.of(more));
    return Ran.keelson(words.toArray(String[]::new));
  }
}
