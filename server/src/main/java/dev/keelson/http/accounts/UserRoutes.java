package dev.keelson.http.accounts;

import static dev.keelson.http.accounts.AccountChanges.itemsOf;
import static dev.keelson.http.accounts.AccountChanges.require;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.keelson.access.Accounts;
import dev.keelson.access.Credential;
import dev.keelson.access.StoredAccounts;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.http.etag.EntityTag;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Json;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Request;
import dev.keelson.http.network.Route;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.jspecify.annotations.Nullable;

/** Shows and changes users, and the rules of users and devices. */
public final class UserRoutes {
  record User(String name, boolean administrator, List<String> mechanisms) {}

  record Password(@Nullable String password, @Nullable List<String> mechanisms) {}

  /**
   * One of Kafka's ACLs, with its words in lower case.
   *
   * @param fault why a stored rule does not do what it seems to. A request's is ignored.
   */
  public record Rule(
      @Nullable String user,
      @Nullable String permission,
      @Nullable String operation,
      @Nullable String type,
      @Nullable String name,
      boolean prefix,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String fault) {

    public static Rule of(AclBinding rule) {
      return new Rule(
          StoredAccounts.userOf(rule),
          wordFor(rule.entry().permissionType()),
          wordFor(rule.entry().operation()),
          wordFor(rule.pattern().resourceType()),
          rule.pattern().name(),
          rule.pattern().patternType() == PatternType.PREFIXED,
          StoredAccounts.fault(rule));
    }

    AclBinding binding() {
      ResourceType resource =
          parse("type", requireNonNullElse(type, "topic"), ResourceType.values());
      String resourceName =
          name == null && resource == ResourceType.CLUSTER ? Resource.CLUSTER_NAME : name;
      if (user == null || operation == null || resourceName == null) {
        throw Problem.badRequest("A rule has a user, an operation and a name.");
      }
      require(StoredAccounts.isHolder(user), StoredAccounts.HOLDER_RULE);
      return new AclBinding(
          new ResourcePattern(
              resource, resourceName, prefix ? PatternType.PREFIXED : PatternType.LITERAL),
          new AccessControlEntry(
              "User:" + user,
              "*",
              parse("operation", operation, AclOperation.values()),
              parse(
                  "permission",
                  requireNonNullElse(permission, "allow"),
                  AclPermissionType.values())));
    }

    /** The first two constants of each are UNKNOWN and ANY, which no rule has. */
    private static <E extends Enum<E>> E parse(String field, String word, E[] constants) {
      List<String> words = Arrays.stream(constants).skip(2).map(Rule::wordFor).toList();
      int index = words.indexOf(word.toLowerCase(Locale.ROOT));
      require(index >= 0, "A rule's %s is one of %s.".formatted(field, words));
      return constants[2 + index];
    }

    private static String wordFor(Enum<?> constant) {
      return constant.name().toLowerCase(Locale.ROOT);
    }
  }

  record Edits(@Nullable List<Rule> add, @Nullable List<Rule> remove) {}

  private final AccountChanges changes;

  /** {@code accounts} is null on a node that asks nobody to sign in. */
  public UserRoutes(Cluster cluster, @Nullable Accounts accounts) {
    changes = new AccountChanges(cluster, accounts);
  }

  public List<Route> routes() {
    return List.of(
        changes.reading("GET /v1/users", this::users),
        changes.changing("PUT /v1/users/*", this::setPassword),
        changes.changing("DELETE /v1/users/*", this::delete),
        changes.reading("GET /v1/rules", this::rules),
        changes.changing("PATCH /v1/rules", this::changeRules));
  }

  private Map<String, @Nullable Object> users(Request request) {
    Accounts accounts = changes.accounts();
    return Listing.page(
        request,
        "users",
        accounts.users(),
        name ->
            new User(
                name,
                accounts.isAdministrator(name),
                mechanismsOf(name).map(ScramMechanism::mechanismName).toList()));
  }

  private Stream<ScramMechanism> mechanismsOf(String user) {
    return changes.accounts().readCredentials(user).stream().map(Credential::mechanism);
  }

  private Map<String, @Nullable Object> rules(Request request) {
    return Listing.page(
        request,
        "rules",
        ValueFamily.ACCESS_RULES.names(changes.cluster().metadata()),
        name -> Rule.of(StoredAccounts.rule(ValueFamily.ACCESS_RULES.key(name))));
  }

  private void setPassword(Exchange exchange) {
    String user = userOf(exchange);
    if (EntityTag.isGivenIn(exchange.request())) {
      setPassword(exchange, user);
      return;
    }
    exchange.requireConfirmation(
        () -> {
          if (mechanismsOf(user).findAny().isPresent()) {
            changes.requireIfMatch(exchange, "Replacing a password", "/v1/users");
          }
          setPassword(exchange, user);
        });
  }

  private void setPassword(Exchange exchange, String user) {
    changes.overtakeEarlier(
        exchange,
        user,
        () ->
            exchange.offLoop(
                () -> commandsFor(user, Json.read(exchange.body().bytes(), Password.class)),
                commands -> changes.carryOut(exchange, commands)));
  }

  /** Each mechanism that the user has gets the new password, so that the old one ends. */
  private List<Command> commandsFor(String user, Password wanted) {
    String password = requireNonNullElse(wanted.password(), "");
    require(!password.isEmpty(), "Give a password.");
    var mechanisms = EnumSet.noneOf(ScramMechanism.class);
    mechanismsOf(user).forEach(mechanisms::add);
    for (String name : itemsOf(wanted.mechanisms()).toList()) {
      require(
          ScramMechanism.isScram(name),
          "The mechanisms are " + ScramMechanism.mechanismNames() + ".");
      mechanisms.add(ScramMechanism.forMechanismName(name));
    }
    if (mechanisms.isEmpty()) {
      mechanisms.add(ScramMechanism.SCRAM_SHA_256);
    }
    return mechanisms.stream()
        .map(each -> StoredAccounts.put(user, Credential.ofPassword(each, password)))
        .toList();
  }

  private void delete(Exchange exchange) {
    String user = userOf(exchange);
    if (changes.accounts().isAdministrator(user)) {
      throw new Problem(
          Problem.Kind.CONFLICT,
          "The administrator cannot be deleted. Change the password instead.");
    }
    changes.requireIfMatch(exchange, "Deleting a user", "/v1/users");
    Supplier<List<Command>> plan =
        () ->
            Stream.concat(
                    mechanismsOf(user).map(each -> StoredAccounts.delete(user, each)),
                    StoredAccounts.deleteRulesFrom(user + "/", changes.cluster().metadata()))
                .toList();
    changes.overtakeEarlier(
        exchange,
        user,
        () -> exchange.offLoop(plan, commands -> changes.carryOut(exchange, commands)));
  }

  private void changeRules(Exchange exchange) {
    exchange.offLoop(
        () -> {
          Edits edits = Json.read(exchange.body().bytes(), Edits.class);
          return Stream.concat(
                  itemsOf(edits.add()).map(Rule::binding).map(UserRoutes::put),
                  itemsOf(edits.remove()).map(Rule::binding).map(StoredAccounts::delete))
              .toList();
        },
        commands ->
            changes.edit(exchange, commands, "Granting a right, or removing a rule,", "/v1/rules"));
  }

  private static Command put(AclBinding rule) {
    String fault = StoredAccounts.fault(rule);
    if (fault != null) {
      throw Problem.badRequest(fault);
    }
    return StoredAccounts.put(rule);
  }

  private static String userOf(Exchange exchange) {
    require(StoredAccounts.isUserName(exchange.request().name()), StoredAccounts.USER_NAME_RULE);
    return exchange.request().name();
  }
}
