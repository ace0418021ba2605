package dev.keelson.cli.access;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.access.Fleet;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.cli.common.Confirmation;
import dev.keelson.cli.common.TextTable;
import dev.keelson.cluster.AccountKeys;
import dev.keelson.command.CommandFailure;
import dev.keelson.http.accounts.UserRoutes;
import dev.keelson.http.client.ApiClient;
import dev.keelson.status.Words;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "fleet",
    description = "Let devices sign in by certificate or token, and shut stolen ones out.")
public final class FleetCommand {
  private static final String FLEET = "The fleet.";

  /** Its tag holds for every change of accounts. */
  private static final String FEW_FLEETS = "/v1/fleets?limit=1";

  /** So many of the longest revocations fit in a request. */
  private static final int REVOCATIONS_AT_ONCE = 128;

  /** Who issues a fleet's certificates and tokens. */
  static final class Trust {
    @Option(
        names = "--authority",
        paramLabel = "FILE",
        description = "The certificates, in PEM, of the authorities that sign the devices'.")
    @Nullable Path authority;

    @Option(
        names = "--name-from",
        paramLabel = "FIELD",
        description = "Where a certificate names its device: cn (the default), dns, uri or email.")
    @Nullable String nameFrom;

    @Option(names = "--issuer", paramLabel = "ISS", description = "The iss of the devices' tokens.")
    @Nullable String issuer;

    @Option(names = "--audience", paramLabel = "AUD", description = "The aud that they must have.")
    @Nullable String audience;

    @Option(
        names = "--token-keys",
        paramLabel = "FILE|URL",
        description =
            "The public keys that sign them: in PEM, as a JWK set, or the address of one.")
    @Nullable String keys;

    @Option(
        names = "--name-claim",
        paramLabel = "CLAIM",
        description = "Where a token names its device (default: sub).")
    @Nullable String nameClaim;

    /** Sets what was given, and leaves the rest. */
    ObjectNode over(ObjectNode fleet) {
      var given = new HashMap<String, @Nullable String>();
      given.put("authorities", authority == null ? null : TextFile.read(authority));
      given.put("nameFrom", nameFrom);
      given.put("issuer", issuer);
      given.put("audience", audience);
      given.put("keys", keys == null || keys.contains("://") ? keys : TextFile.read(Path.of(keys)));
      given.put("nameClaim", nameClaim);
      given.values().removeIf(Objects::isNull);
      given.forEach(fleet::put);
      return fleet;
    }
  }

  /** Which certificates and tokens. */
  static final class Credentials {
    @Parameters(paramLabel = "NAME", description = FLEET)
    String fleet = "";

    @Mixin DeviceList devices = new DeviceList();

    @Option(
        names = "--serial",
        paramLabel = "HEX",
        description = "Only the certificate with this serial number.")
    @Nullable String serial;

    @Option(names = "--token-id", paramLabel = "JTI", description = "Only the token with this jti.")
    @Nullable String tokenId;

    @Option(
        names = "--issued-before",
        paramLabel = "TIME",
        description =
            "Only tokens issued before a time like 2027-01-05T09:30:00Z, or 'now'. Not for a fleet with certificates.")
    @Nullable String issuedBefore;

    @Option(
        names = "--starts-before",
        paramLabel = "TIME",
        description =
            "Only certificates whose validity starts before that time, and the fleet's tokens that were issued before it.")
    @Nullable String startsBefore;

    private static @Nullable String timeOf(@Nullable String given) {
      return "now".equals(given) ? Instant.now().toString() : given;
    }

    List<ObjectNode> revocations() {
      ObjectNode shared = JsonNodeFactory.instance.objectNode().put("fleet", fleet);
      shared.put("serial", serial).put("tokenId", tokenId);
      shared.put("issuedBefore", timeOf(issuedBefore)).put("startsBefore", timeOf(startsBefore));
      // A node of an earlier release refuses a field that it does not know, even a null one.
      shared.removeNulls();
      List<String> names = devices.names();
      return names.isEmpty()
          ? List.of(shared)
          : names.stream().map(name -> shared.deepCopy().put("device", name)).toList();
    }
  }

  @Command(name = "add", description = "Add a fleet, whose devices may do only what is granted.")
  void add(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "NAME", description = FLEET) String name,
      @Mixin Trust trust,
      @Mixin Grants grants)
      throws IOException {
    ApiClient client = api.client();
    if (find(client, name).isPresent()) {
      throw new CommandFailure(
          "%s exists. Use `keelson fleet update`, or `keelson user grant '%s'`."
              .formatted(name, AccountKeys.anyDevice(name)));
    }
    if (!Fleet.isName(name)) {
      throw new CommandFailure(Fleet.NAME_RULE);
    }
    List<UserRoutes.Rule> rules =
        grants.validRulesFor(AccountKeys.anyDevice(name)).stream()
            .map(UserRoutes.Rule::of)
            .toList();
    client.send("PUT", pathOf(name), trust.over(JsonNodeFactory.instance.objectNode()));
    report(
        api,
        name,
        client.change("PATCH", "/v1/rules", client.tagOf("/v1/rules"), Map.of("add", rules)),
        "Added " + name + ".");
  }

  @Command(
      name = "update",
      description =
          "Replace some of a fleet's authorities and keys. Devices that rest on one that goes are shut out.")
  void update(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "NAME", description = FLEET) String name,
      @Mixin Trust trust)
      throws IOException {
    ApiClient client = api.client();
    JsonNode etag = client.tagOf(FEW_FLEETS);
    report(
        api,
        name,
        client.change("PUT", pathOf(name), etag, trust.over(existing(client, name))),
        "Updated " + name + ".");
  }

  @Command(name = "delete", description = "Delete a fleet and its rules, and shut its devices out.")
  void delete(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "NAME", description = FLEET) String name,
      @Mixin Confirmation confirmation)
      throws IOException {
    ApiClient client = api.client();
    JsonNode etag = client.tagOf(FEW_FLEETS);
    boolean exists = find(client, name).isPresent();
    confirmation.require("the fleet " + name + ", and shut all its devices out");
    // It is sent either way, since an earlier attempt may have left rules, or be pending.
    requireHeld(client.change("DELETE", pathOf(name), etag, null));
    if (!exists) {
      throw noSuchFleet(name);
    }
    api.print(JsonNodeFactory.instance.objectNode().put("fleet", name), "Deleted " + name + ".");
  }

  @Command(name = "list", description = "List the fleets. `keelson user list` has their rules.")
  void list(@Mixin ApiOptions api) throws IOException {
    ArrayNode fleets = all(api.client(), "fleets", "");
    var table = new TextTable("FLEET", "CERTIFICATES FROM", "TOKENS FROM");
    for (JsonNode fleet : fleets) {
      String subjects = String.join("; ", fleet.findValuesAsText("subject"));
      table.add(
          fleet.path("name").asText(),
          subjects.isEmpty() ? "-" : subjects,
          fleet.path("issuer").asText("-"));
    }
    api.print(fleets, table.toString());
  }

  @Command(name = "revoke", description = "Shut devices out, and close their connections.")
  void revoke(
      @Mixin ApiOptions api, @Mixin Credentials credentials, @Mixin Confirmation confirmation)
      throws IOException {
    List<ObjectNode> revocations = credentials.revocations();
    boolean isByTime = credentials.issuedBefore != null || credentials.startsBefore != null;
    if (isByTime && !revocations.getFirst().has("device")) {
      confirmation.requireFor(
          "shut out every device of "
              + credentials.fleet
              + " that has no newer certificate or token");
    }
    report(
        api,
        credentials.fleet,
        patch(api.client(), "add", revocations),
        "Added " + Words.count(revocations.size(), "revocation") + ".");
  }

  @Command(name = "reinstate", description = "Take back revocations, named as they were made.")
  void reinstate(@Mixin ApiOptions api, @Mixin Credentials credentials) throws IOException {
    ApiClient client = api.client();
    int before = countRevocations(client, credentials.fleet);
    JsonNode answer = requireHeld(patch(client, "remove", credentials.revocations()));
    int removed = before - countRevocations(client, credentials.fleet);
    if (removed <= 0) {
      throw new CommandFailure("there is no such revocation. See `keelson fleet revocations`.");
    }
    report(api, credentials.fleet, answer, "Removed " + Words.count(removed, "revocation") + ".");
  }

  @Command(name = "revocations", description = "List the revocations.")
  void revocations(@Mixin ApiOptions api) throws IOException {
    ArrayNode revocations = all(api.client(), "revocations", "");
    var table =
        new TextTable("FLEET", "DEVICE", "SERIAL", "TOKEN ID", "ISSUED BEFORE", "STARTS BEFORE");
    for (JsonNode each : revocations) {
      table.add(
          Stream.of("fleet", "device", "serial", "tokenId", "issuedBefore", "startsBefore")
              .map(field -> each.path(field).asText("-"))
              .toArray());
    }
    api.print(revocations, table.toString());
  }

  /** Returns the last answer, which says whether the earlier changes hold too. */
  private static JsonNode patch(ApiClient client, String field, List<ObjectNode> revocations)
      throws IOException {
    JsonNode answer = JsonNodeFactory.instance.objectNode();
    for (var some :
        revocations.stream().gather(Gatherers.windowFixed(REVOCATIONS_AT_ONCE)).toList()) {
      // A device must be shut out whatever else has changed.
      JsonNode etag = field.equals("add") ? MissingNode.getInstance() : client.tagOf(FEW_FLEETS);
      answer = client.change("PATCH", "/v1/revocations", etag, Map.of(field, some));
    }
    return answer;
  }

  private static int countRevocations(ApiClient client, String fleet) throws IOException {
    return client
        .get("/v1/revocations?limit=1&prefix=" + ApiClient.escape(AccountKeys.device(fleet, "")))
        .path("total")
        .asInt();
  }

  private static void report(ApiOptions api, String fleet, JsonNode answer, String text) {
    requireHeld(answer);
    api.print(JsonNodeFactory.instance.objectNode().put("fleet", fleet), text);
  }

  private static JsonNode requireHeld(JsonNode answer) {
    if (answer.has("pendingOn")) {
      throw new CommandFailure(answer.path("detail").asText());
    }
    return answer;
  }

  private static ObjectNode existing(ApiClient client, String name) throws IOException {
    return (ObjectNode) find(client, name).orElseThrow(() -> noSuchFleet(name));
  }

  private static CommandFailure noSuchFleet(String name) {
    return new CommandFailure("there is no fleet " + name + ". See `keelson fleet list`.");
  }

  private static Optional<JsonNode> find(ApiClient client, String name) throws IOException {
    return all(client, "fleets", name)
        .valueStream()
        .filter(fleet -> fleet.path("name").asText().equals(name))
        .findFirst();
  }

  private static ArrayNode all(ApiClient client, String collection, String prefix)
      throws IOException {
    ArrayNode rows = JsonNodeFactory.instance.arrayNode();
    client
        .pages("/v1/" + collection, prefix)
        .forEach(page -> page.path(collection).forEach(rows::add));
    return rows;
  }

  private static String pathOf(String name) {
    return "/v1/fleets/" + ApiClient.escape(name);
  }
}
