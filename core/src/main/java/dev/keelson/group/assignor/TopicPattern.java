package dev.keelson.group.assignor;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/**
 * Compiles a subscription's regular expression. As in Kafka the syntax is RE2's, which matches in
 * linear time. RE2/J puts no bound on compiling, though, so this class does. Matching can still
 * take seconds, or overflow the stack, so no loop may do it.
 */
public final class TopicPattern {
  private static final int MAX_CHARS = 2000;
  private static final int MAX_EXPANDED_CHARS = 20_000;

  // RE2/J's compiler recurses into each group, and twice for each optional repetition. These keep
  // it well within a thread's stack. No topic's name is long enough to need more repetitions.
  private static final int MAX_GROUPS = 200;
  private static final int MAX_REPETITIONS = 255;

  /** A counted repetition such as <code>{2,8}</code>, with the character before it. */
  private static final java.util.regex.Pattern REPETITION =
      java.util.regex.Pattern.compile("(?s)(?<=(.))\\{(?:\\d+,)?(\\d+),?}");

  /**
   * Topics have ASCII names, so no subscription needs these. Folding the case of some other letters
   * sends RE2/J into an endless loop.
   */
  private static final java.util.regex.Pattern BEYOND_ASCII =
      java.util.regex.Pattern.compile("[^\\x00-\\x7f]|\\\\x\\{|\\\\[pP]");

  private static final long WEIGHT_BYTES = 64 << 10;
  private static final long WEIGHT_BYTES_PER_CHAR = 128;

  private TopicPattern() {}

  /**
   * What a request is charged for its expression. Compiling even a short one can take half a
   * millisecond, and the longest takes four.
   */
  public static long weightBytes(@Nullable String regex) {
    return regex == null || regex.isEmpty()
        ? 0
        : WEIGHT_BYTES + WEIGHT_BYTES_PER_CHAR * regex.length();
  }

  /** Throws {@link IllegalArgumentException}, with a message for the client, if it is refused. */
  public static Pattern compile(String regex) {
    if (regex.length() > MAX_CHARS || expandedChars(regex) > MAX_EXPANDED_CHARS) {
      throw new IllegalArgumentException(
          "The regular expression is too large. It may have 2,000 characters, and fewer if it has"
              + " counted repetitions.");
    }
    if (regex.chars().filter(c -> c == '(').count() > MAX_GROUPS
        || REPETITION
            .matcher(regex)
            .results()
            .anyMatch(found -> Double.parseDouble(found.group(2)) > MAX_REPETITIONS)) {
      throw new IllegalArgumentException(
          "A regular expression may have 200 groups, and may count to 255 in a repetition.");
    }
    if (BEYOND_ASCII.matcher(regex).find()) {
      throw new IllegalArgumentException(
          "Topics have ASCII names. Write the regular expression in ASCII, without \\p or \\x{}.");
    }
    try {
      return Pattern.compile(regex);
    } catch (PatternSyntaxException e) {
      throw new IllegalArgumentException(
          "'" + regex + "' is not a regular expression in RE2's syntax: " + e.getDescription(), e);
    }
  }

  /**
   * An upper bound on the length with every counted repetition written out. Only a repetition that
   * follows a group, or the end of a quotation, can contain another, so only those multiply.
   */
  private static double expandedChars(String regex) {
    double nested = 1;
    double plain = 1;
    for (var found = REPETITION.matcher(regex); found.find(); ) {
      double count = Math.max(1, Double.parseDouble(found.group(2)));
      if (found.group(1).equals(")") || found.group(1).equals("E")) {
        nested *= count;
      } else {
        plain = Math.max(plain, count);
      }
    }
    return regex.length() * nested * plain;
  }
}
