package dev.keelson.cluster;

import static dev.keelson.cluster.metadata.SettingEdit.reset;
import static dev.keelson.cluster.metadata.SettingEdit.set;
import static dev.keelson.cluster.metadata.TopicSetting.CLEANUP_POLICY;
import static dev.keelson.cluster.metadata.TopicSetting.DELETE_RETENTION_MS;
import static dev.keelson.cluster.metadata.TopicSetting.MAX_MESSAGE_BYTES;
import static dev.keelson.cluster.metadata.TopicSetting.MIN_COMPACTION_LAG_MS;
import static dev.keelson.cluster.metadata.TopicSetting.MIN_INSYNC_REPLICAS;
import static dev.keelson.cluster.metadata.TopicSetting.RETENTION_BYTES;
import static dev.keelson.cluster.metadata.TopicSetting.RETENTION_MS;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.archive.RestoreResult;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.StreamDefaults;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class StreamDefaultsTest {
  private static final long HOUR = Duration.ofHours(1).toMillis();
  private static final long WEEK = Duration.ofDays(7).toMillis();
  private static final long YEAR = Duration.ofDays(365).toMillis();
  private static final SettingEdit[] RESETS =
      Arrays.stream(TopicSetting.values()).map(SettingEdit::reset).toArray(SettingEdit[]::new);

  private Simulation cluster = Simulation.ofNodes(3);

  @Test
  void aNewStreamGetsThemBeneathItsOwnAndNoStreamChangesWithThem() {
    create("old");
    setDefaults(set(RETENTION_MS, HOUR), set(MAX_MESSAGE_BYTES, 500));
    create("own", set(RETENTION_MS, WEEK));
    submit(firstUseOf("used"));
    setDefaults(reset(RETENTION_MS), reset(MAX_MESSAGE_BYTES));
    create("late");

    assertThat(settingsOf("old")).isEqualTo(settingsOf("late")).isEqualTo(TopicSettings.DEFAULT);
    assertThat(settingsOf("own"))
        .isEqualTo(of(set(RETENTION_MS, WEEK), set(MAX_MESSAGE_BYTES, 500)));
    assertThat(settingsOf("used"))
        .isEqualTo(of(set(RETENTION_MS, HOUR), set(MAX_MESSAGE_BYTES, 500)));
  }

  @Test
  void internalAndReturnedStreamsGetNone() {
    setDefaults(set(RETENTION_BYTES, 1), set(CLEANUP_POLICY, "compact"));
    var internal = new TopicSettings(-1, -1, 1 << 20, true);
    var returned = TopicSettings.forReturned(new TopicSettings.Origin(new UUID(1, 2), "scans"));

    submit(
        new Command.CreateTopics(
            List.of(new NewTopic("__own", 1, 3, internal), new NewTopic("back", 1, 3, returned))));

    assertThat(settingsOf("__own")).isEqualTo(internal);
    assertThat(settingsOf("back")).isEqualTo(returned);
  }

  @Test
  void toResetAllSettingsAsKafkasToolsDoChangesNothing() {
    create("old");
    List<List<SettingEdit>> choices =
        List.of(
            List.of(set(RETENTION_MS, HOUR)),
            List.of(set(RETENTION_MS, YEAR), set(RETENTION_BYTES, 1 << 30)),
            List.of(set(CLEANUP_POLICY, "compact"), set(MIN_COMPACTION_LAG_MS, HOUR)));
    for (List<SettingEdit> defaults : choices) {
      String name = "new" + choices.indexOf(defaults);
      setDefaults(RESETS);
      submit(new Command.AlterStreamDefaults(defaults));
      create(name);

      alter(name, RESETS);
      alter("old", RESETS);

      assertThat(settingsOf(name)).isEqualTo(TopicSettings.DEFAULT.with(defaults));
      assertThat(settingsOf("old")).isEqualTo(TopicSettings.DEFAULT);
    }
  }

  @Test
  void aResetNeverKeepsLessAndTakesNoLaterDefault() {
    SettingEdit[] generous = {
      set(CLEANUP_POLICY, "compact"),
      set(RETENTION_MS, YEAR),
      set(DELETE_RETENTION_MS, WEEK),
      set(MIN_COMPACTION_LAG_MS, HOUR)
    };
    create("generous", generous);
    create("short", set(RETENTION_MS, HOUR), set(RETENTION_BYTES, 1 << 30));
    setDefaults(set(RETENTION_MS, 2 * HOUR), set(RETENTION_BYTES, 1), set(MAX_MESSAGE_BYTES, 5));

    alter("generous", RESETS);
    alter("short", RESETS);

    assertThat(settingsOf("generous")).isEqualTo(of(generous));
    assertThat(settingsOf("short")).isEqualTo(TopicSettings.DEFAULT);
  }

  @Test
  void aResetLeavesARetentionThatAnotherEditBringsIntoUse() {
    create("table", set(CLEANUP_POLICY, "compact"), set(RETENTION_MS, YEAR));

    alter("table", set(CLEANUP_POLICY, "delete"), reset(RETENTION_MS));

    assertThat(settingsOf("table").retentionMillis()).isEqualTo(YEAR);
  }

  @Test
  void aStreamForDeadLettersKeepsAllIfTheirPolicyDoes() {
    setDefaults(set(CLEANUP_POLICY, ""));

    create("letters", set(TopicSetting.ERRORS_DEADLETTERQUEUE_GROUP_ENABLE, true));

    assertThat(settingsOf("letters").deletes()).isFalse();
  }

  @Test
  void aStreamForDeadLettersIsNotCompactedByThem() {
    setDefaults(set(CLEANUP_POLICY, "compact"), set(RETENTION_MS, YEAR));

    create("letters", set(TopicSetting.ERRORS_DEADLETTERQUEUE_GROUP_ENABLE, true));

    assertThat(settingsOf("letters").compacts()).isFalse();
    assertThat(settingsOf("letters").retentionMillis()).isEqualTo(YEAR);
  }

  @Test
  void aResetPolicyStaysCompactThoughAnotherEditKeepsLess() {
    setDefaults(set(CLEANUP_POLICY, "compact"), set(RETENTION_MS, HOUR));
    create("table", set(MIN_COMPACTION_LAG_MS, HOUR));

    alter("table", reset(CLEANUP_POLICY), set(MIN_COMPACTION_LAG_MS, 0));

    assertThat(settingsOf("table"))
        .isEqualTo(
            of(
                set(CLEANUP_POLICY, "compact"),
                set(RETENTION_MS, HOUR),
                set(MIN_COMPACTION_LAG_MS, 0)));
  }

  @Test
  void firstUseMakesADeletedStreamAgainOnlyIfTheDefaultsKeepAsMuch() {
    create("week");
    setDefaults(set(RETENTION_MS, YEAR));
    create("year");
    delete("year");
    assertThat(verdictOn(firstUseOf("year"))).isEqualTo(Verdict.DONE);

    setDefaults(set(RETENTION_MS, HOUR));
    delete("week");
    assertThat(verdictOn(firstUseOf("week"))).isEqualTo(Verdict.NOT_FOUND);
  }

  @Test
  void theControllerRefusesDefaultsThatAUsualStreamCannotHave() {
    var edits = List.of(set(RETENTION_MS, HOUR), set(MIN_INSYNC_REPLICAS, 3));

    assertThat(verdictOn(new Command.AlterStreamDefaults(edits)))
        .isEqualTo(Verdict.INVALID_SETTINGS);
    assertThat(StreamDefaults.in(cluster.metadata())).isEqualTo(TopicSettings.DEFAULT);
  }

  @Test
  void theyOutliveARestartAndARestoreWhichGivesThemToNoStream() {
    cluster = Simulation.setup(3).archive(true).start().withStream("old");
    TopicSettings old = settingsOf("old");
    setDefaults(set(RETENTION_MS, HOUR));
    cluster.nodes().forEach(SimNode::restart);
    cluster.awaitReady();
    cluster.runFor(seconds(90));

    cluster = Simulation.setup(3).startInPlaceOf(cluster);
    assertThat(cluster.restore()).isInstanceOf(RestoreResult.Done.class);
    create("new");

    assertThat(settingsOf("old")).isEqualTo(old);
    assertThat(settingsOf("new").retentionMillis()).isEqualTo(HOUR);
  }

  private static TopicSettings of(SettingEdit... edits) {
    return TopicSettings.DEFAULT.with(List.of(edits));
  }

  private static Command firstUseOf(String name) {
    return new Command.CreateTopics(List.of(NewTopic.onFirstUse(name, 1)));
  }

  private void setDefaults(SettingEdit... edits) {
    submit(new Command.AlterStreamDefaults(List.of(edits)));
  }

  private void create(String name, SettingEdit... edits) {
    submit(new Command.CreateTopics(List.of(new NewTopic(name, 1, 3, of(edits)))));
  }

  private void alter(String name, SettingEdit... edits) {
    submit(new Command.AlterSettings(topic(name).id(), List.of(edits)));
  }

  private void delete(String name) {
    submit(new Command.DeleteTopics(List.of(topic(name).id())));
  }

  private void submit(Command command) {
    assertThat(((CommandResult.Decided) cluster.submit(command)).verdicts())
        .containsOnly(Verdict.DONE);
  }

  private Verdict verdictOn(Command command) {
    return ((CommandResult.Decided) cluster.submit(command)).verdict();
  }

  private TopicSettings settingsOf(String name) {
    return topic(name).settings();
  }

  private Topic topic(String name) {
    return requireNonNull(cluster.metadata().topic(name));
  }
}
