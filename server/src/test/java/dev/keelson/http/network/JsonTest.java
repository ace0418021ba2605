package dev.keelson.http.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import org.junit.jupiter.api.Test;

class JsonTest {
  @Test
  void nameOfAFieldIsNotKeptOnceItsBodyHasBeenRead() throws IOException {
    String body = "{\"" + "x".repeat(1_000) + "\":1}";

    assertThat(firstName(body)).isEqualTo(firstName(body)).isNotSameAs(firstName(body));
  }

  private static String firstName(String body) throws IOException {
    try (var json = Json.MAPPER.createParser(new StringReader(body))) {
      json.nextToken();
      return json.nextFieldName();
    }
  }
}
