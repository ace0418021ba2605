package dev.keelson.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.http.network.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** A response, as a test sees it. */
record Answer(int status, String head, String body) {
  /** Reads the head of a response; {@code body} follows it. */
  static Answer of(String head, String body) {
    return new Answer(Integer.parseInt(head.split(" ", 3)[1]), head, body);
  }

  JsonNode json() {
    try {
      return Json.MAPPER.readTree(body);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  String text(String pointer) {
    return json().at(pointer).asText();
  }

  /** Of a page of messages. */
  List<String> values() {
    return json().path("messages").valueStream().map(each -> each.path("value").asText()).toList();
  }
}
