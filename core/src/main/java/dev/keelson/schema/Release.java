package dev.keelson.schema;

import java.util.regex.Pattern;

/**
 * The program that a node runs, and what that program can speak and read.
 *
 * @param version for people, such as 0.6.0. No decision rests on it.
 * @param wireVersions two nodes use the highest that both have, on the link between them
 * @param featureLevels the node runs only in a cluster whose level is among these
 */
public record Release(String version, Range wireVersions, Range featureLevels) {
  /** docs/formats.md says when to add a version. */
  public static final Range WIRE_VERSIONS = new Range(7, 8);

  private static final int FIRST_WIRE_VERSION_THAT_MIGRATES = 8;
  private static final Pattern VERSION = Pattern.compile("[ -~]{1,64}");

  /** All that this build can do. */
  public static Release ofThisBuild(String version) {
    return new Release(version, WIRE_VERSIONS, Feature.LEVELS);
  }

  /** Whether it migrates older folders to {@link Feature#BASE_LEVEL}, and does not run below. */
  public boolean migrates() {
    return wireVersions.max() >= FIRST_WIRE_VERSION_THAT_MIGRATES;
  }

  /** The same, but with no feature level above {@code level}. */
  public Release limitedTo(int level) {
    var levels = new Range(featureLevels.min(), Math.min(featureLevels.max(), level));
    return new Release(version, wireVersions, levels);
  }

  public Encoder write(Encoder out) {
    out.text(version).number(wireVersions.min()).number(wireVersions.max());
    return out.number(featureLevels.min()).number(featureLevels.max()).end();
  }

  public static Release read(Decoder in) {
    var release = new Release(in.text(), readRange(in), readRange(in));
    Decoder.require(VERSION.matcher(release.version).matches(), "a release has no proper name");
    return in.end(release);
  }

  private static Range readRange(Decoder in) {
    return new Range(in.integer(), in.integer());
  }
}
