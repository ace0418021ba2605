package dev.keelson.kafka.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.security.SignIn;
import dev.keelson.security.SimSignIn;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SaslExchangeTest {
  private final Simulation cluster = Simulation.ofNodes(1).withStream("scans");
  private final SimNode node = cluster.node(1);
  private final SignIn signIn = SimSignIn.on(node);

  @Test
  void scramsGuessesArePacedThoughAllHadTheirChallengesBeforehand() {
    List<SaslExchange> exchanges =
        Stream.generate(
                () -> requireNonNull(SaslExchange.by("SCRAM-SHA-256", signIn, "203.0.113.7")))
            .limit(25)
            .toList();
    exchanges.forEach(each -> assertThat(answer(each, "n,,n=admin,r=abc")).isEmpty());

    assertThat(exchanges.stream().map(each -> answer(each, "c=biws,r=abc,p=AAAA").orElseThrow()))
        .filteredOn(SignIn.Refused.class::isInstance)
        .hasSize(20);
  }

  private Optional<SignIn.Finding> answer(SaslExchange exchange, String message) {
    var findings = new ArrayList<Optional<SignIn.Finding>>();
    SaslExchange.Reply reply = (_, finding) -> findings.add(Optional.ofNullable(finding));
    node.loop().execute(() -> exchange.answer(message.getBytes(UTF_8), reply));
    cluster.await("an answer", () -> !findings.isEmpty());
    return findings.getFirst();
  }
}
