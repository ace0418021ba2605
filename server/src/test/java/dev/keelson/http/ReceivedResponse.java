package dev.keelson.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.http.network.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** A response, as a test sees it. */
public record ReceivedResponse(int status, String head, String body) {
  /** Reads the head of a response; {@code body} follows it. */
  static ReceivedResponse of(String head, String body) {
    return new ReceivedResponse(Integer.parseInt(head.split(" ", 3)[1]), head, body);
  }

  public JsonNode json() {
    try {
      return Json.MAPPER.readTree(body);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public String text(String pointer) {
    return json().at(pointer).asText();
  }

  /** The values of the messages, if the body is a page of them. */
  public List<String> values() {
    return json().path("messages").valueStream().map(each -> each.path("value").asText()).toList();
  }
}
