package dev.keelson.command;

import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;

/**
 * The one reader of a settings file, for every command and for the launcher. The syntax is that of
 * {@link Properties}, which would make quotes and a comment part of a value. A line that its author
 * probably meant otherwise is refused, since a node that starts on another folder has no data.
 */
public final class SettingsFile {
  private record Mistake(Pattern pattern, String advice) {
    Mistake(String pattern, String advice) {
      this(Pattern.compile(pattern), advice);
    }
  }

  private static final List<Mistake> MISTAKES =
      List.of(
          new Mistake("[\\p{Cc}\\p{Cf}&&[^\\t]]", "an invisible character. Save it as plain UTF-8"),
          new Mistake("^[\\[;/]", "no setting. Write name=value, or begin a comment with #"),
          new Mistake("(?<!\\\\)#|\\h//", "a comment after its value. Move it, or write \\# for #"),
          new Mistake(
              "^[\\w-]+[\\h=:]++.*[^,]\\h[\\w-]+\\h*=",
              "two settings. Give each a line of its own"),
          new Mistake("(?<!\\\\);", "a semicolon. Divide a list by commas, or write \\; for ;"),
          new Mistake("^[\\w-]+[\\h=:]+[\"'`\\p{Pi}\\p{Pf}„]", "quotes. Leave them out"),
          new Mistake("(?<!\\\\)\\$[{(\\w]", "a variable. Write its value, or \\$ for $"),
          new Mistake(
              "\\\\(?![ :=#;$]|u\\p{XDigit}{4}|$)|[^,=\\h]\\h*\\\\$",
              "a backslash. Write / in a path, and continue a line only after a comma"));

  private SettingsFile() {}

  /** Prints one setting of a file, for bin/keelson, which must size the heap of a node's JVM. */
  public static void main(String[] fileAndName) {
    try {
      System.out.println(read(Path.of(fileAndName[0])).getOrDefault(fileAndName[1], ""));
    } catch (CommandFailure e) {
      System.err.println("keelson: " + e.getMessage() + ".");
      System.exit(2);
    }
  }

  static Map<String, String> read(Path path) {
    try {
      return parse(path, Files.readString(path).replace("\uFEFF", "").lines().toList());
    } catch (CharacterCodingException e) {
      throw new CommandFailure(path + " is not UTF-8 text. Save it as UTF-8", e);
    } catch (IOException e) {
      throw new CommandFailure("cannot read the settings in " + path, e);
    }
  }

  /** Also strips the no-break spaces that come with text from a web page. */
  static String trim(String text) {
    return text.replaceAll("^[\\h\\v]+|[\\h\\v]+$", "");
  }

  private static Map<String, String> parse(Path path, List<String> lines) throws IOException {
    var settings = new LinkedHashMap<String, String>();
    var entry = new StringBuilder();
    for (int i = 0; i < lines.size(); i++) {
      String line = trim(lines.get(i));
      String subject = "line %d of %s has ".formatted(i + 1, path);
      if (line.startsWith("#") || line.startsWith("!")) {
        continue;
      }
      for (Mistake mistake : MISTAKES) {
        if (mistake.pattern.matcher(line).find()) {
          throw new CommandFailure(subject + mistake.advice);
        }
      }
      entry.append(line).append('\n');
      if (line.endsWith("\\") && i + 1 < lines.size()) {
        continue;
      }
      var parsed = new Properties();
      parsed.load(new StringReader(entry.toString()));
      entry.setLength(0);
      for (String name : parsed.stringPropertyNames()) {
        String value = trim(parsed.getProperty(name));
        String earlier = settings.put(trim(name), value);
        if (earlier != null && !earlier.equals(value)) {
          throw new CommandFailure(subject + "a second value for '" + name + "'. Keep one");
        }
      }
    }
    return settings;
  }
}
