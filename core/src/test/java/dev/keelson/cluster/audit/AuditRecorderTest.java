package dev.keelson.cluster.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.AuditRecord;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataDelta;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditRecorderTest {
  @Test
  void copyThatIsLostAndRestoredIsMarkedOnce() {
    var delta = new MetadataDelta(new Metadata(7, 1, 0), 1);
    var items = List.of(new AuditRecord.Item("scans", "", AuditRecord.Result.DONE));
    var copy = new AuditRecord(1, 0, new Actor("ann", "", "http, copy", 1), "DeleteTopics", items);

    new AuditRecorder(delta, 1).restore(copy.encode());

    assertThat(delta.changes())
        .map(change -> AuditRecord.decode(((Change.ValuePut) change).value()).actor().protocol())
        .containsExactly("http, copy", "http, copy");
  }
}
