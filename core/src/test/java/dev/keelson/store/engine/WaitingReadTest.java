package dev.keelson.store.engine;

import static dev.keelson.store.engine.StoreRig.entry;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Priority;
import dev.keelson.store.StoredLog.Read;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The log changes while other reads hold all the memory that reads may have. */
class WaitingReadTest {
  private final StoreRig rig = new StoreRig(1);
  private final StoredLog log = rig.newLog(1);
  private final List<Read> answers = new ArrayList<>();

  WaitingReadTest() {
    rig.save(log, 20);
  }

  @Test
  void searchByTimeThatFindsNothingBringsNoLaterEntry() {
    log.append(entry(21, 1));
    rig.sync();

    holdAllMemory();
    log.findByTime(1_000, 0, answers::add);
    log.commit(21);
    rig.runMillis(100);

    assertThat(answers).containsExactly(new Read.Entries(40, List.of()));
  }

  @Test
  void readFromBeforeARecoverysCutBringsNothingFromAfterIt() {
    log.setAsideAfter(
        19,
        9,
        0,
        cut -> {
          holdAllMemory();
          log.readFromOffset(38, 1, Priority.BACKGROUND, answers::add);
          cut.apply(() -> {});
          log.append(entry(20, 2));
          log.commit(20);
        });
    rig.runMillis(100);

    assertThat(answers).containsExactly(new Read.Gone());
  }

  private void holdAllMemory() {
    assertThat(log.cached(20)).isNotNull();
    for (int bytes = 0; bytes < 4 << 20; bytes += 200) {
      log.readFromIndex(20, 1, Priority.BACKGROUND, _ -> {});
    }
  }
}
