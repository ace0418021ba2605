package dev.keelson.http.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.keelson.http.network.Json;
import dev.keelson.http.network.Problem;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads the batch form, {@code {"messages":[{"value":"..."}, ...]}}. It goes token by token, so
 * that a body of millions of empty objects is refused before it has become millions of objects.
 */
final class BatchBodyParser {
  private static final int MAX_MESSAGES = 10_000;

  private BatchBodyParser() {}

  static List<SimpleRecord> parse(byte[] body, long nowMillis) {
    try (JsonParser json = Json.MAPPER.createParser(Json.textOf(body))) {
      expect(json.nextToken() == JsonToken.START_OBJECT && "messages".equals(json.nextFieldName()));
      expect(json.nextToken() == JsonToken.START_ARRAY);
      var messages = new ArrayList<SimpleRecord>();
      while (json.nextToken() == JsonToken.START_OBJECT) {
        if (messages.size() == MAX_MESSAGES) {
          throw new Problem(
              Problem.Kind.TOO_LARGE, "A batch has " + MAX_MESSAGES + " messages at most.");
        }
        messages.add(message(json, nowMillis));
      }
      expect(json.currentToken() == JsonToken.END_ARRAY && !messages.isEmpty());
      expect(json.nextToken() == JsonToken.END_OBJECT && json.nextToken() == null);
      return messages;
    } catch (IOException e) {
      throw Problem.badRequest(
          "The body is not valid JSON in UTF-8, or has a field that is not Base64.");
    }
  }

  private static SimpleRecord message(JsonParser json, long nowMillis) throws IOException {
    long timestamp = nowMillis;
    byte[] key = null;
    byte[] value = null;
    boolean isTombstone = false;
    for (String field; (field = json.nextFieldName()) != null; ) {
      JsonToken token = json.nextToken();
      switch (field) {
        case "key", "keyBase64" -> key = bytes(json, field, key);
        case "value", "valueBase64" -> {
          if (token == JsonToken.VALUE_NULL) {
            isTombstone = true;
          } else {
            value = bytes(json, field, value);
          }
        }
        case "timestamp" -> {
          if (token != JsonToken.VALUE_NUMBER_INT || json.getLongValue() < 0) {
            throw Problem.badRequest("A timestamp is a number of milliseconds since 1970.");
          }
          timestamp = json.getLongValue();
        }
        default ->
            throw Problem.badRequest(
                "A message has no field '%.100s'. /openapi.yaml lists those that it has."
                    .formatted(field));
      }
    }
    if (isTombstone ? key == null || value != null : value == null) {
      throw Problem.badRequest(
          "Each message needs a value or a valueBase64. Only one with a key may have a null value, which deletes that key.");
    }
    return new SimpleRecord(timestamp, key, value);
  }

  private static byte[] bytes(JsonParser json, String field, byte @Nullable [] earlier)
      throws IOException {
    if (json.currentToken() != JsonToken.VALUE_STRING || earlier != null) {
      throw Problem.badRequest("Give " + field + " as a string, once and in one form.");
    }
    return field.endsWith("Base64") ? json.getBinaryValue() : utf8(field, json.getText());
  }

  private static byte[] utf8(String field, String text) {
    if (text.codePoints().anyMatch(each -> Character.getType(each) == Character.SURROGATE)) {
      throw Problem.badRequest(
          "A %s has half of a surrogate pair, which is not text. Use %sBase64."
              .formatted(field, field));
    }
    return text.getBytes(UTF_8);
  }

  private static void expect(boolean holds) {
    if (!holds) {
      throw Problem.badRequest(
          "A batch looks like {\"messages\":[{\"value\":\"...\"}]}, with one message or more.");
    }
  }
}
