package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FirstOrderTest {
  private static final int PAGE_MESSAGES = 3;

  private final List<ObjectNode> stored = new ArrayList<>();

  @Test
  void messagesOfTwoNodesThatTookTurnsAreGivenInTheirFirstOrder() throws Exception {
    add(4, 20, "e", "f");
    add(4, 10, "a", "b");
    add(5, 22, "g", "h", "i", "j");
    add(4, 12, "c", "d");

    assertThat(read(stored.size())).isEqualTo("abcdefghij");
  }

  @Test
  void whatALaterLeaderWroteComesAfterTheTailThatItReplaced() throws Exception {
    add(5, 10, "c");
    add(4, 10, "a", "b");

    assertThat(read(stored.size())).isEqualTo("abc");
  }

  @Test
  void messagesWithNoFirstPlaceStayInFront() throws Exception {
    add(0, 0, "a", "b", "c", "d");
    stored.forEach(message -> message.remove(FirstOrder.FIELD));
    add(4, 20, "f");
    add(4, 10, "e");

    assertThat(read(stored.size())).isEqualTo("abcdef");
  }

  @Test
  void messagesThatArriveMeanwhileAreLeftOut() throws Exception {
    add(4, 20, "b");
    add(4, 10, "a", "too late");

    assertThat(read(2)).isEqualTo("ab");
  }

  private void add(int epoch, long firstOffset, String... values) {
    for (int i = 0; i < values.length; i++) {
      ObjectNode message = JsonNodeFactory.instance.objectNode();
      message.putObject(FirstOrder.FIELD).put("epoch", epoch).put("offset", firstOffset + i);
      stored.add(message.put("offset", stored.size()).put("value", values[i]));
    }
  }

  private JsonNode pageFrom(long offset) {
    int end = Math.min(stored.size(), (int) offset + PAGE_MESSAGES);
    ObjectNode page = JsonNodeFactory.instance.objectNode().put("next", end);
    ArrayNode messages = page.putArray("messages");
    stored.subList((int) offset, end).forEach(messages::add);
    return page;
  }

  private String read(long endOffset) throws Exception {
    var values = new StringBuilder();
    for (var order = new FirstOrder(this::pageFrom, 0, endOffset); order.hasMore(); ) {
      order.next().forEach(message -> values.append(message.path("value").asText()));
    }
    return values.toString();
  }
}
