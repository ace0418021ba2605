package dev.keelson.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every connected device looks its account up again when this version changes, and only then. */
class AccountsVersionTest {
  private final Metadata metadata = new Metadata(1, 0, 0);

  AccountsVersionTest() {
    metadata.apply(7, List.of());
  }

  @Test
  void aSnapshotWithNoAccountsHasItsOwnVersion() {
    assertThat(metadata.accountsVersion()).isEqualTo(7);
  }

  @Test
  void recordingANodeAsOutLeavesTheVersion() {
    metadata.apply(8, List.of(ValueFamily.OUT.put(2, 8L)));

    assertThat(metadata.accountsVersion()).isEqualTo(7);
  }

  @Test
  void eachChangeOfAPasswordRuleFleetOrRevocationRaisesTheVersion() {
    for (ValueFamily<?> family :
        List.of(
            ValueFamily.PASSWORDS,
            ValueFamily.ACCESS_RULES,
            ValueFamily.FLEETS,
            ValueFamily.REVOCATIONS)) {
      String key = family.key("a");
      for (Change change :
          List.of(new Change.ValuePut(key, ByteBuffer.allocate(0)), new Change.ValueDeleted(key))) {
        metadata.apply(metadata.version() + 1, List.of(change));

        assertThat(metadata.accountsVersion()).isEqualTo(metadata.version());
      }
    }
  }
}
