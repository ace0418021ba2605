package dev.keelson.kafka.audit;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.Message;
import org.jspecify.annotations.Nullable;

/**
 * Finds names and errors in any of Kafka's generated messages. Only the fields that are listed here
 * are ever copied, because others may hold secrets: a password's hash, or the value of a setting.
 */
final class MessageFields {
  record Failure(String names, Errors error) {}

  private static final Set<String> NAMES =
      Set.of(
          "name",
          "topic",
          "topicName",
          "topicNames",
          "resourceName",
          "resourceNameFilter",
          "principal",
          "principalFilter",
          "user",
          "groupId",
          "groupsNames",
          "entityName",
          "feature");

  /** A request may have thousands of parts, and costs its sender nothing if they are refused. */
  private static final int MAX_FOUND = 20;

  private static final int MAX_NAME_CHARS = 255;

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          List<Field> fields =
              Arrays.stream(type.getDeclaredFields())
                  .filter(field -> !Modifier.isStatic(field.getModifiers()))
                  // A new topic's answer lists dozens of settings, none of which has an error.
                  .filter(field -> !field.getName().equals("configs"))
                  .filter(
                      field ->
                          NAMES.contains(field.getName())
                              || field.getName().equals("errorCode")
                              || field.getName().equals("validateOnly")
                              || Iterable.class.isAssignableFrom(field.getType()))
                  .toList();
          fields.forEach(field -> field.setAccessible(true));
          return fields;
        }
      };

  private MessageFields() {}

  /** Whether a request asks only to be validated. */
  static boolean isTrial(@Nullable Object request) {
    return request != null
        && FIELDS.get(request.getClass()).stream()
            .anyMatch(field -> read(field, request) instanceof Boolean isSet && isSet);
  }

  /** The first few names in a request. */
  static String namesIn(@Nullable Object request) {
    var names = new LinkedHashSet<String>();
    int[] visited = {0};
    walk(
        request,
        List.of(),
        (path, _) -> {
          names.addAll(path);
          return names.size() < MAX_FOUND && ++visited[0] < 10 * MAX_FOUND;
        });
    return String.join(" ", names);
  }

  /** The first few different failures in a response. */
  static List<Failure> failuresIn(Message response) {
    var failures = new LinkedHashSet<Failure>();
    walk(
        response,
        List.of(),
        (path, error) -> {
          if (error != null && error != Errors.NONE) {
            failures.add(new Failure(String.join(" ", path), error));
          }
          return failures.size() < MAX_FOUND;
        });
    return List.copyOf(failures);
  }

  static boolean hasError(Message response, Predicate<Errors> isSought) {
    return !walk(response, List.of(), (_, error) -> error == null || !isSought.test(error));
  }

  /** The first few names in a response that come with no error. */
  static String successesIn(Message response) {
    var names = new LinkedHashSet<String>();
    walk(
        response,
        List.of(),
        (path, error) -> {
          if (error == Errors.NONE) {
            names.addAll(path);
          }
          return names.size() < MAX_FOUND;
        });
    return String.join(" ", names);
  }

  /**
   * Shows {@code visitor} each structure's error, if it has that field, with its names and those of
   * the structures around it. Stops, and returns false, when the visitor does.
   */
  private static boolean walk(
      @Nullable Object structure,
      List<String> outerNames,
      BiPredicate<List<String>, @Nullable Errors> visitor) {
    if (!(structure instanceof Message)) {
      return true;
    }
    var names = new ArrayList<>(outerNames);
    var lists = new ArrayList<Iterable<?>>();
    Errors error = null;
    for (Field field : FIELDS.get(structure.getClass())) {
      boolean isName = NAMES.contains(field.getName());
      switch (read(field, structure)) {
        case Short code -> error = Errors.forCode(code);
        case String name -> names.add(shortened(name));
        case List<?> many when isName ->
            many.stream().limit(MAX_FOUND).forEach(name -> names.add(shortened("" + name)));
        case Iterable<?> list -> lists.add(list);
        case null, default -> {}
      }
    }
    names.remove("");
    if (!visitor.test(names, error)) {
      return false;
    }
    for (Iterable<?> list : lists) {
      for (Object inner : list) {
        if (!walk(inner, names, visitor)) {
          return false;
        }
      }
    }
    return true;
  }

  private static String shortened(String name) {
    return name.substring(0, Math.min(name.length(), MAX_NAME_CHARS));
  }

  private static @Nullable Object read(Field field, Object structure) {
    try {
      return field.get(structure);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }
}
