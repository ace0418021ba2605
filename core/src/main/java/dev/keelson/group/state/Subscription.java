package dev.keelson.group.state;

import java.util.List;

/**
 * What a member asks the coordinator to assign to it. A string that it has not set is empty.
 *
 * @param regex in RE2's syntax. The topics that match it are read as well as {@code topics}.
 * @param assignor the name of the assignor that it prefers
 */
public record Subscription(List<String> topics, String regex, String assignor, String rack) {
  public static final Subscription NONE = new Subscription(List.of(), "", "", "");

  private static final int STRING_BYTES = 48;

  public int weightBytes() {
    int bytes = GroupRecord.OVERHEAD_BYTES + 2 * (regex.length() + rack.length());
    for (String topic : topics) {
      bytes += STRING_BYTES + 2 * topic.length();
    }
    return bytes;
  }
}
