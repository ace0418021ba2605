package dev.keelson.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.security.Keyring;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.acl.AclBinding;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "user",
    description = "Manage who may sign in to a secured cluster, and what they may do.")
final class UserCommand {
  /** A password to set: from a file, or else made up and printed. */
  static final class NewPassword {
    @Option(
        names = "--new-password-file",
        paramLabel = "FILE",
        description = "Holds the password to set. Otherwise one is made up, and printed once.")
    @Nullable Path file;

    void set(UserAdmin admin, String user, List<ScramMechanism> mechanisms, PrintWriter out) {
      String password = file == null ? Keyring.newPassword() : AccessOptions.readPassword(file);
      admin.setPassword(user, mechanisms, password);
      if (file == null) {
        out.println(password);
      }
    }
  }

  @Spec CommandSpec spec = CommandSpec.create();

  @Command(name = "add", description = "Add a user, who may do only what is granted.")
  void add(
      @Parameters(paramLabel = "NAME") String user,
      @Option(names = "--sha-512", description = "For clients that use SCRAM-SHA-512, not -256.")
          boolean sha512,
      @Mixin NewPassword password,
      @Mixin Grants grants,
      @Mixin UserAdmin admin) {
    try (admin) {
      if (!admin.mechanismsOf(user).isEmpty()) {
        throw new CommandFailure(
            user + " exists. Use `keelson user password` or `keelson user grant`.");
      }
      var mechanism = sha512 ? ScramMechanism.SCRAM_SHA_512 : ScramMechanism.SCRAM_SHA_256;
      admin.grant(grants.rulesFor(user));
      password.set(admin, user, List.of(mechanism), out());
    }
  }

  @Command(
      name = "password",
      description = "Change a password, and end the sessions that used the old one.")
  void password(
      @Parameters(paramLabel = "NAME") String user,
      @Mixin NewPassword password,
      @Mixin UserAdmin admin) {
    try (admin) {
      password.set(admin, user, existing(admin, user), out());
    }
  }

  @Command(name = "grant", description = "Let a user do more. The name * stands for every user.")
  void grant(
      @Parameters(paramLabel = "NAME") String user, @Mixin Grants grants, @Mixin UserAdmin admin) {
    try (admin) {
      admin.grant(chosen(grants, user));
    }
  }

  @Command(name = "revoke", description = "Take back what was granted.")
  void revoke(
      @Parameters(paramLabel = "NAME") String user, @Mixin Grants grants, @Mixin UserAdmin admin) {
    try (admin) {
      var absent = new ArrayList<>(chosen(grants, user));
      absent.removeAll(admin.revoke(absent));
      if (!absent.isEmpty()) {
        throw new CommandFailure(
            "%s had no rule '%s'. See `keelson user list`."
                .formatted(user, Grants.describe(absent.getFirst())));
      }
    }
  }

  @Command(
      name = "delete",
      description = "Delete a user and the user's rules, and end their sessions.")
  void delete(@Parameters(paramLabel = "NAME") String user, @Mixin UserAdmin admin) {
    try (admin) {
      var rules = admin.rules(user);
      admin.deletePassword(user, existing(admin, user));
      admin.revoke(rules);
    }
  }

  @Command(name = "list", description = "List the users and their rules.")
  void list(
      @Option(names = "--json", description = "Print JSON.") boolean json, @Mixin UserAdmin admin)
      throws IOException {
    var rulesByUser = new TreeMap<String, List<String>>();
    try (admin) {
      admin.users().forEach(user -> rulesByUser.put(user, new ArrayList<>()));
      for (AclBinding rule : admin.rules(null)) {
        String user = rule.entry().principal().substring(Grants.principal("").length());
        rulesByUser.computeIfAbsent(user, _ -> new ArrayList<>()).add(Grants.describe(rule));
      }
    }
    rulesByUser.values().forEach(rules -> rules.sort(null));
    if (json) {
      out().println(new ObjectMapper().writeValueAsString(rulesByUser));
    } else {
      rulesByUser.forEach(
          (user, rules) -> out().printf("%-20s %s%n", user, String.join(", ", rules)));
    }
  }

  private static List<ScramMechanism> existing(UserAdmin admin, String user) {
    List<ScramMechanism> mechanisms = admin.mechanismsOf(user);
    if (mechanisms.isEmpty()) {
      throw new CommandFailure("there is no user " + user + ". See `keelson user list`.");
    }
    return mechanisms;
  }

  private static List<AclBinding> chosen(Grants grants, String user) {
    List<AclBinding> rules = grants.rulesFor(user);
    if (rules.isEmpty()) {
      throw new CommandFailure("say what, with --write, --read, --manage, --group or --monitor.");
    }
    return rules;
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }
}
