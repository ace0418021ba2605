package dev.keelson.http.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.http.SimHttp;
import dev.keelson.partition.Transaction;
import dev.keelson.sim.Simulation;
import dev.keelson.transaction.TransactionReply;
import dev.keelson.transaction.TransactionRequest;
import java.util.ArrayList;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionRoutesTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimHttp http = new SimHttp(cluster);

  @ParameterizedTest
  @CsvSource({
    "commit, NONE, 204",
    "abort, NONE, 204",
    "commit, INVALID_TXN_STATE, 409",
    "abort, TRANSACTIONAL_ID_NOT_FOUND, 404",
    "commit, NOT_COORDINATOR, 504"
  })
  void theOperatorsDecisionGoesToTheCoordinator(String verb, Errors answer, int status) {
    var transaction = Transaction.firstOf(77, 3);
    var asked = new ArrayList<TransactionRequest>();
    http.coordinator =
        (request, done) -> {
          asked.add(request);
          done.accept(TransactionReply.of(answer));
        };

    assertThat(post(transaction.name() + "/" + verb)).isEqualTo(status);
    assertThat(asked)
        .containsExactly(new TransactionRequest.Resolve(transaction, verb.equals("commit")));
  }

  @Test
  void aTransactionalIdIsNotTakenForATransactionsName() {
    assertThat(post("billing-1/abort")).isEqualTo(400);
  }

  private int post(String path) {
    return http.connect(cluster.node(1)).call("POST /v1/transactions/" + path, "").status();
  }
}
