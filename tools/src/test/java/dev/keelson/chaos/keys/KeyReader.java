package dev.keelson.chaos.keys;

import static dev.keelson.chaos.keys.Parcels.oneIn;

import dev.keelson.chaos.ChaosClient;
import dev.keelson.chaos.ChaosCluster;

/** Asks about one key after another, or follows each for a while. */
final class KeyReader extends ChaosClient {
  private final Parcels parcels;
  private final KeyAsker asker;
  private final boolean follows;

  KeyReader(Parcels parcels, KeyAsker asker, boolean follows, ChaosCluster cluster) {
    super(asker.record().stream + (follows ? "-follower" : "-reader"), cluster, asker.history());
    this.parcels = parcels;
    this.asker = asker;
    this.follows = follows;
    if (!follows) {
      history.progressed(name, 0);
    }
  }

  @Override
  protected void step() {
    long beganNanos = history.nanos();
    String key = parcels.anyKey();
    if (follows) {
      asker.follow(key);
    } else if (oneIn(2) ? asker.askLatest(key) : askHistory(key)) {
      history.progressed(name, beganNanos);
    }
    rest(20);
  }

  private boolean askHistory(String key) {
    long fromMillis = oneIn(3) ? parcels.recentMillis() : 0;
    long toMillis = oneIn(3) ? Math.max(fromMillis, parcels.recentMillis()) : Long.MAX_VALUE;
    return asker.askHistory(key, fromMillis, toMillis, oneIn(3) ? 2 : 1_000);
  }

  @Override
  protected void finish() {}
}
