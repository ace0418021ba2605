package dev.keelson.record;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.record.decode.RecordReader;
import java.io.IOException;
import java.util.ArrayList;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class ContentDigestTest {
  @Test
  void sameByteInAnotherFieldGivesAnotherDigest() throws IOException {
    byte[] none = {};
    byte[] one = {'a'};
    var batch =
        RecordBatches.build(
            new SimpleRecord(1, one, none),
            new SimpleRecord(1, one, (byte[]) null),
            new SimpleRecord(1, none, one),
            new SimpleRecord(1, (byte[]) null, one),
            new SimpleRecord(1, none, none, new Header[] {new RecordHeader("a", none)}),
            new SimpleRecord(1, none, none, new Header[] {new RecordHeader("", one)}));
    var digests = new ArrayList<Long>();

    try (var records = RecordReader.ofStored(batch)) {
      while (records.next()) {
        digests.add(records.contentDigest());
      }
    }

    assertThat(digests).hasSize(6).doesNotHaveDuplicates();
  }
}
