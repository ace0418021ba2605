package dev.keelson.http.accounts;

import static dev.keelson.http.accounts.AccountChanges.itemsOf;
import static dev.keelson.http.accounts.AccountChanges.require;
import static java.util.Objects.requireNonNull;

import dev.keelson.access.Accounts;
import dev.keelson.access.Fleet;
import dev.keelson.access.Revocation;
import dev.keelson.access.StoredAccounts;
import dev.keelson.cluster.AccountKeys;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Json;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Request;
import dev.keelson.http.network.Route;
import dev.keelson.security.Issuers;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Shows and changes fleets, and the revocations of their devices. */
public final class FleetRoutes {
  record Edits(@Nullable List<RevocationForm> add, @Nullable List<RevocationForm> remove) {}

  private final AccountChanges changes;

  /** {@code accounts} is null on a node that asks nobody to sign in. */
  public FleetRoutes(Cluster cluster, @Nullable Accounts accounts) {
    changes = new AccountChanges(cluster, accounts);
  }

  public List<Route> routes() {
    return List.of(
        changes.reading("GET /v1/fleets", this::fleets),
        changes.changing("PUT /v1/fleets/*", this::put),
        changes.changing("DELETE /v1/fleets/*", this::delete),
        changes.reading("GET /v1/revocations", this::revocations),
        changes.changing("PATCH /v1/revocations", this::changeRevocations));
  }

  private Map<String, @Nullable Object> fleets(Request request) {
    Map<String, Fleet> all = changes.accounts().fleets();
    return Listing.page(
        request,
        "fleets",
        List.copyOf(all.keySet()),
        name -> FleetForm.of(name, requireNonNull(all.get(name))));
  }

  private Map<String, @Nullable Object> revocations(Request request) {
    return Listing.page(
        request,
        "revocations",
        ValueFamily.REVOCATIONS.names(changes.cluster().metadata()),
        name ->
            RevocationForm.of(
                Revocation.at(ValueFamily.REVOCATIONS.key(name)), changes.accounts().fleets()));
  }

  private void put(Exchange exchange) {
    String name = nameOf(exchange);
    exchange.offLoop(
        () -> Json.read(exchange.body().bytes(), FleetForm.class).fleet(),
        fleet -> exchange.requireConfirmation(() -> putConfirmed(exchange, name, fleet)));
  }

  private void putConfirmed(Exchange exchange, String name, Fleet fleet) {
    for (var other : changes.accounts().fleets().entrySet()) {
      if (!other.getKey().equals(name) && Issuers.overlap(other.getValue(), fleet)) {
        throw new Problem(
            Problem.Kind.CONFLICT,
            "The fleet %s has that authority, or that issuer and audience. A device has one fleet."
                .formatted(other.getKey()));
      }
    }
    if (changes.accounts().fleets().containsKey(name)) {
      changes.requireIfMatch(exchange, "Replacing a fleet's authorities and keys", "/v1/fleets");
    }
    changes.carryOut(exchange, List.of(fleet.put(name)));
  }

  /** Its revocations stay, so that a fleet which is added again lets no stolen device back in. */
  private void delete(Exchange exchange) {
    String name = nameOf(exchange);
    changes.requireIfMatch(exchange, "Deleting a fleet", "/v1/fleets");
    Supplier<List<Command>> plan =
        () ->
            Stream.concat(
                    Stream.of(Fleet.delete(name)),
                    StoredAccounts.deleteRulesFrom(
                        AccountKeys.device(name, ""), changes.cluster().metadata()))
                .toList();
    changes.overtakeEarlier(
        exchange,
        AccountKeys.anyDevice(name),
        () -> exchange.offLoop(plan, commands -> changes.carryOut(exchange, commands)));
  }

  private void changeRevocations(Exchange exchange) {
    exchange.requireConfirmation(
        () ->
            exchange.offLoop(
                () -> commandsFor(Json.read(exchange.body().bytes(), Edits.class)),
                commands ->
                    changes.edit(
                        exchange, commands, "Taking a revocation back", "/v1/revocations")));
  }

  private List<Command> commandsFor(Edits edits) {
    return Stream.concat(
            itemsOf(edits.add()).flatMap(this::revoke),
            itemsOf(edits.remove()).flatMap(RevocationForm::revocations).map(Revocation::delete))
        .toList();
  }

  /** A misspelt fleet must not pass for a device that is shut out. */
  private Stream<Command> revoke(RevocationForm form) {
    Stream<Revocation> revocations = form.revocations();
    Fleet fleet = changes.accounts().fleets().get(form.fleet());
    require(fleet != null, "There is no fleet " + form.fleet() + ".");
    form.requireTimeToSuit(requireNonNull(fleet));
    return revocations.map(Revocation::put);
  }

  private static String nameOf(Exchange exchange) {
    require(Fleet.isName(exchange.request().name()), Fleet.NAME_RULE);
    return exchange.request().name();
  }
}
