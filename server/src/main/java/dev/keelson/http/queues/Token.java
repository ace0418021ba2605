package dev.keelson.http.queues;

import dev.keelson.http.network.Problem;
import dev.keelson.partition.window.Holder;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names one delivery of one job. It works at any node. {@code holder} is random for each take. */
record Token(long partitionId, long holder, long offset) implements Comparable<Token> {
  private static final Pattern FORM = Pattern.compile("(\\d{1,18})-(\\d{1,18})-([0-9a-f]{1,16})");
  private static final Comparator<Token> ORDER =
      Comparator.comparingLong(Token::partitionId)
          .thenComparingLong(Token::holder)
          .thenComparingLong(Token::offset);

  static Token parse(String text) {
    Matcher parts = FORM.matcher(text.strip());
    if (!parts.matches()) {
      throw Problem.badRequest(
          "'%.100s' is not a token. Give the one that came with the job. Nothing was changed."
              .formatted(text));
    }
    return new Token(
        Long.parseLong(parts.group(1)),
        Long.parseUnsignedLong(parts.group(3), 16),
        Long.parseLong(parts.group(2)));
  }

  Holder asHolder() {
    return new Holder(holder, Holder.ANY_NODE);
  }

  /** Whether both came from one partition in one take. */
  boolean goesWith(Token other) {
    return partitionId == other.partitionId && holder == other.holder;
  }

  String text() {
    return partitionId + "-" + offset + "-" + Long.toHexString(holder);
  }

  @Override
  public int compareTo(Token other) {
    return ORDER.compare(this, other);
  }
}
