package dev.keelson.cli.access;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.access.StoredAccounts;
import dev.keelson.cli.common.AccessOptions;
import dev.keelson.cli.common.Confirmation;
import dev.keelson.cli.common.Output;
import dev.keelson.cli.common.TextTable;
import dev.keelson.command.CommandFailure;
import dev.keelson.security.setup.Keyring;
import dev.keelson.status.Words;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.acl.AclBinding;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "user",
    description = "Manage who may sign in to a secured cluster, and what they may do.")
public final class UserCommand {
  /** A password to set: from a file, or else generated and printed. */
  static final class NewPassword {
    @Option(
        names = "--new-password-file",
        paramLabel = "FILE",
        description = "Holds the password to set. Otherwise one is made up, and printed once.")
    @Nullable Path file;

    String choose() {
      return file == null ? Keyring.newPassword() : AccessOptions.readPassword(file);
    }

    /** A generated password is printed on its own, so that a script can capture it. */
    void printIfMadeUp(Output output, String user, String password) {
      if (file == null) {
        output.print(about(user).put("password", password), password);
        if (output.hasFailed()) {
          throw new CommandFailure("the new password could not be printed.");
        }
      }
    }

    void confirm(Output output, String user) {
      if (file != null) {
        output.print(about(user), "Set the password of " + user + ".");
      }
    }
  }

  @Command(name = "add", description = "Add a user, who may do only what is granted.")
  void add(
      @Parameters(paramLabel = "NAME", description = "The user.") String user,
      // This lets a client that is set up for SCRAM-SHA-512 sign in. It is off since one mechanism
      // is enough for other clients. Turn it on only for such a client. The gain was not measured.
      // No journal entry is about this switch; the nearest is journal/security-sign-in.md.
      @Option(names = "--sha-512", description = "For clients that use SCRAM-SHA-512, not -256.")
          boolean sha512,
      @Mixin NewPassword password,
      @Mixin Grants grants,
      @Mixin Confirmation confirmation,
      @Mixin UserAdmin admin) {
    if (!StoredAccounts.isUserName(user)) {
      throw new CommandFailure(StoredAccounts.USER_NAME_RULE);
    }
    try (admin) {
      if (!admin.mechanismsOf(user).isEmpty()) {
        throw new CommandFailure(
            user + " exists. Use `keelson user password` or `keelson user grant`.");
      }
      var earlier = new ArrayList<>(admin.rules(user));
      earlier.removeAll(grants.validRulesFor(user));
      if (!earlier.isEmpty()) {
        confirmation.requireFor(
            "give %s the rules that this name has already, such as '%s'"
                .formatted(user, Grants.describe(earlier.getFirst())));
      }
      var mechanism = sha512 ? ScramMechanism.SCRAM_SHA_512 : ScramMechanism.SCRAM_SHA_256;
      String chosen = password.choose();
      admin.grant(grants.rulesFor(user));
      admin.setPassword(user, List.of(mechanism), chosen);
      password.printIfMadeUp(admin, user, chosen);
      password.confirm(admin, user);
    }
  }

  @Command(
      name = "password",
      description = "Change a password, and end the sessions that used the old one.")
  void password(
      @Parameters(paramLabel = "NAME", description = "The user.") String user,
      @Mixin NewPassword password,
      @Mixin UserAdmin admin) {
    try (admin) {
      List<ScramMechanism> mechanisms = existing(admin, user);
      String chosen = password.choose();
      // The change may be made though its answer never comes, and nobody else knows the password.
      password.printIfMadeUp(admin, user, chosen);
      try {
        admin.setPassword(user, mechanisms, chosen);
      } catch (CommandFailure failure) {
        throw UserAdmin.isPending(failure)
            ? failure
            : new CommandFailure(
                failure.getMessage() + " The new password may have been set: keep both.", failure);
      }
      password.confirm(admin, user);
    }
  }

  @Command(name = "grant", description = "Let a user do more. The name * stands for every user.")
  void grant(
      @Parameters(paramLabel = "NAME", description = "The user.") String user,
      @Mixin Grants grants,
      @Mixin UserAdmin admin) {
    try (admin) {
      admin.grant(chosen(grants.validRulesFor(user)));
      admin.print(about(user), "Granted to " + user + ".");
    }
  }

  @Command(name = "revoke", description = "Take back what was granted.")
  void revoke(
      @Parameters(paramLabel = "NAME", description = "The user.") String user,
      @Mixin Grants grants,
      @Mixin UserAdmin admin) {
    try (admin) {
      var absent = new ArrayList<>(chosen(grants.rulesFor(user)));
      absent.removeAll(admin.revoke(absent));
      if (!absent.isEmpty()) {
        throw new CommandFailure(
            "%s had no rule '%s'. See `keelson user list`."
                .formatted(user, Grants.describe(absent.getFirst())));
      }
      admin.print(about(user), "Revoked from " + user + ".");
    }
  }

  @Command(
      name = "delete",
      description = "Delete a user and the user's rules, and end their sessions.")
  void delete(
      @Parameters(paramLabel = "NAME", description = "The user.") String user,
      @Mixin Confirmation confirmation,
      @Mixin UserAdmin admin) {
    try (admin) {
      if (admin.mechanismsOf(user).isEmpty()) {
        admin.confirmRevocations(user);
      }
      var rules = admin.rules(user);
      // An earlier attempt may have deleted only the password.
      List<ScramMechanism> mechanisms =
          rules.isEmpty() || !StoredAccounts.isUserName(user)
              ? existing(admin, user)
              : admin.mechanismsOf(user);
      confirmation.require("the user " + user + ", with " + Words.count(rules.size(), "rule"));
      admin.deletePassword(user, mechanisms);
      admin.revokeAll(user);
      admin.print(about(user), "Deleted " + user + ".");
    }
  }

  @Command(name = "list", description = "List the users and their rules.")
  void list(@Mixin UserAdmin admin) {
    var rulesByUser = new TreeMap<String, List<String>>();
    try (admin) {
      admin.users().forEach(user -> rulesByUser.put(user, new ArrayList<>()));
      for (AclBinding rule : admin.rules(null)) {
        String user = rule.entry().principal().substring(Grants.principal("").length());
        rulesByUser.computeIfAbsent(user, _ -> new ArrayList<>()).add(Grants.describe(rule));
      }
    }
    rulesByUser.values().forEach(rules -> rules.sort(null));
    var table = new TextTable("USER", "RULES");
    rulesByUser.forEach((user, rules) -> table.add(user, String.join(", ", rules)));
    admin.print(new ObjectMapper().valueToTree(rulesByUser), table.toString());
  }

  private static List<ScramMechanism> existing(UserAdmin admin, String user) {
    List<ScramMechanism> mechanisms = admin.mechanismsOf(user);
    if (mechanisms.isEmpty()) {
      throw new CommandFailure("there is no user " + user + ". See `keelson user list`.");
    }
    return mechanisms;
  }

  private static List<AclBinding> chosen(List<AclBinding> rules) {
    if (rules.isEmpty()) {
      throw new CommandFailure("say what, with --write, --read, --manage, --group or --monitor.");
    }
    return rules;
  }

  private static ObjectNode about(String user) {
    return JsonNodeFactory.instance.objectNode().put("user", user);
  }
}
