package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.command.ServerCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.Model.CommandSpec;

/** What can be checked of the container's files without root. bin/check-image runs them. */
class ContainerTest {
  @TempDir Path root;

  @Test
  void theTightestLimitOfAGroupAndItsParentsCounts() throws IOException {
    write("proc/self/cgroup", "0::/pod/node");
    write("sys/fs/cgroup/pod/memory.max", "1073741824");
    write("sys/fs/cgroup/pod/cpu.max", "max 100000");
    write("sys/fs/cgroup/pod/node/memory.max", "2147483648");
    write("sys/fs/cgroup/pod/node/cpu.max", "250000 100000");

    assertThat(limits()).isEqualTo("3 cores, 1024 MiB");
  }

  @Test
  void underVersionOneAContainerSeesItsOwnGroupAtTheTop() throws IOException {
    write("proc/self/cgroup", "5:memory:/docker/ab\n4:cpuset:/\n3:cpu,cpuacct:/docker/ab\n0::/");
    write("sys/fs/cgroup/memory/memory.limit_in_bytes", "1073741824");
    write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "50000");
    write("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000");

    assertThat(limits()).isEqualTo("1 cores, 1024 MiB");
  }

  @Test
  void withNoLimitTheMachinesCoresCount() throws IOException {
    assertThat(limits()).isEqualTo("32 cores, no MiB");

    write("proc/self/cgroup", "5:memory:/\n3:cpu:/\n0::/");
    write("sys/fs/cgroup/memory.max", "max");
    write("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712");
    write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1");
    write("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000");

    assertThat(limits()).isEqualTo("32 cores, no MiB");
  }

  /** A node ignores a variable that it does not know. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "deploy/image/pom.xml",
        "deploy/compose/compose.yaml",
        "deploy/kubernetes/keelson.yaml"
      })
  void everyVariableIsAnOptionOfTheServer(String file) throws IOException {
    var server = CommandSpec.forAnnotatedObject(new ServerCommand());
    var options =
        Pattern.compile("KEELSON_(\\w+)")
            .matcher(Files.readString(Path.of(file)))
            .results()
            .map(name -> "--" + name.group(1).toLowerCase(Locale.ROOT).replace('_', '-'));

    assertThat(options).isNotEmpty().isSubsetOf(server.optionsMap().keySet());
  }

  private String limits() {
    String script =
        """
        set -euo pipefail; nproc() { echo 32; }; source bin/find-limits
        find_limits "$0"; echo "$cores cores, ${limit_mib:-no} MiB"
        """;
    return Ran.program("", "bash", "-c", script, root.toString()).output().strip();
  }

  private void write(String file, String text) throws IOException {
    Files.createDirectories(root.resolve(file).getParent());
    Files.writeString(root.resolve(file), text + "\n");
  }
}
