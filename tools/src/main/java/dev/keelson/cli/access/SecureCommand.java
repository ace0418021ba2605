package dev.keelson.cli.access;

import static java.util.Objects.requireNonNullElse;

import dev.keelson.access.Fleet;
import dev.keelson.access.StoredAccounts;
import dev.keelson.command.CommandFailure;
import dev.keelson.security.setup.Keyring;
import dev.keelson.status.Words;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "secure",
    description = {
      "Make the certificates and the first administrator for a cluster, or certificates for devices.",
      "Run it again, with the same folder, to add a node or renew a certificate."
    })
public final class SecureCommand implements Callable<Integer> {
  /** As long as an authority lasts. */
  private static final int MAX_DAYS = 7_300;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Where they go (default: ${DEFAULT-VALUE}).")
  Path folder = Path.of("keelson-secrets");

  @Option(
      names = "--admin",
      paramLabel = "NAME",
      description = "The administrator (default: admin).")
  @Nullable String administrator;

  @Option(
      names = "--replace-admin",
      description = "Replace the folder's administrator, and forget that user's password.")
  boolean replacesAdministrator;

  @Parameters(
      paramLabel = "HOST",
      arity = "0..*",
      description =
          "Each node's name or address, as clients know it. Join one node's names with commas.")
  List<String> nodes = List.of();

  @Option(
      names = "--fleet",
      paramLabel = "NAME",
      description = "Issue certificates to this fleet's devices, from an authority of its own.")
  @Nullable String fleet;

  @Mixin DeviceList devices = new DeviceList();

  @Option(
      names = "--days",
      paramLabel = "N",
      description = "How long devices' certificates last (default: ${DEFAULT-VALUE}).")
  int days = 1_825;

  // This gives a device a new key. It is off so that a longer list adds only the new devices. Turn
  // it on before certificates expire, or after a theft. See journal/device-identity.md.
  @Option(names = "--renew", description = "Also for devices that have a certificate already.")
  boolean renews;

  @Spec CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    List<String> deviceNames = devices.names();
    if (fleet == null && !deviceNames.isEmpty()) {
      throw new ParameterException(spec.commandLine(), "Name the devices' fleet with --fleet.");
    } else if (fleet == null && nodes.isEmpty()) {
      throw new ParameterException(spec.commandLine(), "Missing required parameter: 'HOST'");
    } else if (fleet != null && !Fleet.isName(fleet)) {
      throw new CommandFailure(Fleet.NAME_RULE);
    } else if (days < 1 || days > MAX_DAYS) {
      throw new CommandFailure("--days is from 1 to " + MAX_DAYS + ".");
    } else if (renews
        && fleet != null
        && !Files.exists(new Keyring(folder).fleetAuthorityFile(fleet))) {
      throw new CommandFailure(
          "%s has no authority for the fleet %s, so there is nothing to renew. Give the fleet's folder with --out."
              .formatted(folder, fleet));
    }
    if (!nodes.isEmpty()) {
      secureNodes();
    }
    if (fleet != null) {
      secureDevices(fleet, deviceNames);
    }
    return 0;
  }

  private void secureDevices(String name, List<String> all)
      throws IOException, GeneralSecurityException {
    var keyring = new Keyring(folder);
    List<String> due =
        all.stream()
            .filter(device -> renews || !Files.exists(keyring.deviceFile(name, device)))
            .toList();
    keyring.issueDevices(name, due, Duration.ofDays(days));
    PrintWriter out = spec.commandLine().getOut();
    out.printf("Issued %s.", Words.count(due.size(), "certificate"));
    if (due.size() < all.size()) {
      out.printf(" Kept %d, which --renew would replace.", all.size() - due.size());
    }
    out.printf(
        """

        Give each device:       %s, and the cluster's ca.pem
        Add the fleet, once:    keelson fleet add %s --authority %s --write STREAM
        Keep authority.key private: whoever has it can make a device.
        """,
        keyring.deviceFile(name, "NAME"), name, keyring.fleetAuthorityFile(name));
  }

  private void secureNodes() throws IOException, GeneralSecurityException {
    String name = requireNonNullElse(administrator, "admin");
    if (!StoredAccounts.isUserName(name)) {
      throw new CommandFailure(StoredAccounts.USER_NAME_RULE);
    }
    List<List<String>> hostsByNode = nodes.stream().map(SecureCommand::hosts).toList();
    PrintWriter out = spec.commandLine().getOut();
    var keyring = new Keyring(folder);
    if (!keyring.exists()) {
      if (replacesAdministrator) {
        throw new CommandFailure(folder + " has no secrets. Give the cluster's folder with --out.");
      }
      keyring.create(name);
      out.printf("Made a certificate authority, and the user %s.%n%n", name);
    } else if (administrator != null && !name.equals(keyring.administrator())) {
      if (!replacesAdministrator) {
        throw new CommandFailure(
            "the administrator is %s. To make it %s, add --replace-admin."
                .formatted(keyring.administrator(), name));
      }
      keyring.appoint(name);
      out.printf("The administrator is %s once every node has restarted.%n%n", name);
    } else if (replacesAdministrator) {
      // A password that the cluster holds for the old name would go on counting.
      throw new CommandFailure("give a new name with --admin.");
    }
    out.println("Copy each folder to its node, and start that with --security FOLDER:");
    for (List<String> hosts : hostsByNode) {
      out.println("  " + keyring.issueNode(hosts));
    }
    out.printf(
        """

        Give every client:      %s
        Act as administrator:   export KEELSON_CONFIG=%s
          with Kafka's tools:   --command-config %s
          in the console:       the password is in %s
        Then add a user:        keelson user add scanner --write 'scans-*'

        Keep the rest private: whoever has ca.key can make a node.
        """,
        keyring.authorityFile(),
        keyring.commandSettings(),
        keyring.kafkaSettings(),
        keyring.passwordFile());
  }

  private static List<String> hosts(String node) {
    List<String> hosts = List.of(node.split(",", -1));
    for (String host : hosts) {
      if (!host.matches("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]*|[0-9A-Fa-f]*(:[0-9A-Fa-f]*){2,7}")) {
        throw new CommandFailure(
            "'" + host + "' is not a host. Give a name or address, and no port.");
      }
    }
    return hosts;
  }
}
