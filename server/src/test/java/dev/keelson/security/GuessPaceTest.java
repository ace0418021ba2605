package dev.keelson.security;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The addresses are only texts that a listener would pass on. Nothing connects to them. */
class GuessPaceTest {
  private static final String STRANGER = "203.0.113.7";

  private final Simulation cluster = Simulation.ofNodes(1).withStream("scans");
  private final SimNode node = cluster.node(1);
  private final SignIn signIn = SimSignIn.on(node);

  @ParameterizedTest
  @CsvSource({"203.0.113.7, 203.0.113.7", "2001:db8::1, 2001:db8::2"})
  void afterARunOfWrongPasswordsNotEvenTheRightOneIsJudgedForAWhile(String from, String next) {
    assertThat(judgedGuesses(from)).isEqualTo(20);
    assertThat(attempt("secret", next)).isInstanceOf(SignIn.NotNow.class);

    cluster.runFor(seconds(3));

    assertThat(judgedGuesses(from)).isEqualTo(3);
    cluster.runFor(seconds(1));
    assertThat(attempt("secret", next)).isInstanceOf(SignIn.Admitted.class);
  }

  @Test
  void aStrangerDoesNotLockAUserOutAtAnotherAddress() {
    judgedGuesses(STRANGER);

    assertThat(attempt("secret", "203.0.113.8")).isInstanceOf(SignIn.Admitted.class);
  }

  @Test
  void norAtAnAddressFromWhichTheUserHasSignedIn() {
    attempt("secret", STRANGER);
    judgedGuesses(STRANGER);

    assertThat(attempt("secret", STRANGER)).isInstanceOf(SignIn.Admitted.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1", "10.0.0.1", "100.64.0.1", "fd00::1"})
  void norBehindAProxyOfTheirs(String proxy) {
    judgedGuesses(proxy);

    assertThat(attempt("secret", proxy)).isInstanceOf(SignIn.Admitted.class);
  }

  private long judgedGuesses(String address) {
    return IntStream.range(0, 25)
        .filter(guess -> attempt("guess " + guess, address) instanceof SignIn.Refused)
        .count();
  }

  private SignIn.Finding attempt(String password, String address) {
    var findings = new ArrayList<SignIn.Finding>();
    node.loop().execute(() -> signIn.bySecret("admin", password, address, findings::add));
    cluster.await("a finding", () -> !findings.isEmpty());
    return findings.getFirst();
  }
}
