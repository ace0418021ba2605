package dev.keelson.activity;

import dev.keelson.activity.ClientRow.State;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.Comparator;
import java.util.List;

/**
 * Which clients are wanted.
 *
 * @param text a part of their name or address, or with {@code isExact} their whole name
 * @param byRate the busiest come first, and not the first names
 * @param after the page begins beyond this
 */
public record ClientSearch(
    String text,
    boolean isExact,
    List<State> states,
    boolean byRate,
    ClientRow.Key after,
    int limit) {
  public static final int MAX_LIMIT = 200;

  /** For all that have this name. */
  public static ClientSearch named(String name, State... states) {
    return new ClientSearch(name, true, List.of(states), false, ClientRow.Key.FIRST, MAX_LIMIT);
  }

  /** It runs for each of a million rows, so it joins no strings unless it must. */
  boolean matches(ClientRow row) {
    ClientRow.Key key = row.key();
    if (!states.contains(row.state())) {
      return false;
    } else if (isExact) {
      return text.startsWith(key.user())
          && text.endsWith(key.clientId())
          && text.equals(key.name());
    }
    return key.user().contains(text)
        || key.clientId().contains(text)
        || key.address().contains(text)
        || (text.indexOf('/') >= 0 && key.name().contains(text));
  }

  Comparator<ClientRow> order() {
    Comparator<ClientRow> byName = Comparator.comparing(ClientRow::key);
    return byRate
        ? Comparator.<ClientRow>comparingDouble(row -> -row.rates().bytes()).thenComparing(byName)
        : byName;
  }

  Encoder write(Encoder out) {
    out.text(text).flag(isExact).list(states, out::constant).flag(byRate);
    return after.write(out).number(limit).end();
  }

  static ClientSearch read(Decoder in) {
    return in.end(
        new ClientSearch(
            in.text(),
            in.flag(),
            in.list(() -> in.constant(State.values())),
            in.flag(),
            ClientRow.Key.read(in),
            Math.clamp(in.number(), 1, MAX_LIMIT)));
  }
}
