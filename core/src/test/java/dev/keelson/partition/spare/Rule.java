package dev.keelson.partition.spare;

import static dev.keelson.partition.spare.Scope.Extra.ABSENCE;
import static dev.keelson.partition.spare.Scope.Extra.DELETIONS;
import static dev.keelson.partition.spare.Scope.Extra.RACKS;
import static dev.keelson.partition.spare.Scope.Extra.RECOVERIES;
import static dev.keelson.partition.spare.Scope.Extra.TRIM;

/** The rules for spares, each with a scope in which leaving it out breaks a promise. */
enum Rule {
  MAJORITY_HAS_WHAT_A_SPARE_LACKS(Scope.of("s", 3, 1)),
  LEADER_COUNTS_ONLY_ITS_DISK(Scope.of("s", 3, 1)),
  REPORTS_END_WITH_A_REBOOT(Scope.of("s", 4, 2).withRollback()),
  HISTORY_IS_CHECKED_AT_THE_VOTE(Scope.of("sw", 4, 1).withWipe()),
  HISTORY_IS_CHECKED_AT_EVERY_CHANGE(Scope.of("s", 4, 1)),
  ONE_SPARE_HOLDS_NO_HISTORY_FOR_ANOTHER(Scope.of("ss", 5, 1)),
  MEMBERSHIP_SAYS_WHO_IS_A_SPARE(Scope.of("s", 5, 2)),
  SPARE_STAYS_ONE_UNTIL_IT_IS_WHOLE(Scope.of("s", 4, 1)),
  SWAP_COMMITS_ON_THE_OLD_MAJORITY(Scope.of("s", 3, 2)),
  MEMORY_IS_NO_DISK(Scope.of("s", 3, 1)),
  NO_RACK_GETS_A_MAJORITY(Scope.of("s", 4, 2, RACKS)),

  SPARE_SENDS_NO_SNAPSHOT(Scope.of("s", 4, 3)),
  SPARE_SERVES_NO_READER(Scope.of("s", 4, 2)),
  SPARE_DROPS_ONLY_WHAT_IS_TRIMMED(Scope.of("s", 3, 1)),
  START_OF_A_SPARE_IS_NO_TRIM(Scope.of("s", 3, 1)),

  SPARE_VOTES_BY_ITS_LOG(Scope.of("s", 4, 2)),
  SPARE_CAN_BE_ELECTED(Scope.of("s", 3, 1)),
  SPARE_HANDS_OVER_WITHOUT_A_COMMIT(Scope.of("s", 3, 1)),
  TRIM_MAKES_A_SPARE_WHOLE_WITHOUT_A_COMMIT(Scope.of("s", 3, 1, TRIM)),

  END_OF_A_SPARE_COUNTS_AFTER_A_REBOOT(Scope.of("s", 4, 2).withRollback()),
  TERM_OF_A_SPARE_COUNTS_AFTER_A_REBOOT(Scope.of("s", 4, 2).withRollback()),
  SPARE_MADE_IN_AN_ABSENCE_SHUTS_IT_OUT(Scope.of("s", 4, 2, ABSENCE).withRollback()),
  METADATA_NAMES_EVERY_SPARE(Scope.of("s", 4, 2).withRollback()),
  SPARE_THAT_WENT_BACK_KEEPS_ITS_START(Scope.of("s", 4, 1).withRollback()),
  LOG_IS_DELETED_ONLY_AFTER_THE_COMMIT(Scope.of("s", 5, 1, DELETIONS)),
  THREE_LOGS_KEEP_WHAT_A_VOTING_SPARE_LACKS(Scope.of("s", 4, 1, DELETIONS).withWipe()),

  RECOVERY_GOES_ON_FROM_THE_BEST_LOG(Scope.of("s", 3, 1, RECOVERIES)),
  RECOVERY_TAKES_NO_SPARE_FOR_A_WHOLE_LOG(Scope.of("s", 3, 1, RECOVERIES)),
  RECOVERY_KEEPS_WHAT_ONLY_A_SPARE_HAS(Scope.of("s", 3, 1, RECOVERIES)),
  RECOVERY_KEEPS_WHAT_ONLY_A_LEARNER_HAS(Scope.of("s", 3, 1, RECOVERIES));

  @SuppressWarnings("ImmutableEnumChecker") // A record, with a set that cannot change.
  final Scope scope;

  Rule(Scope scope) {
    this.scope = scope;
  }
}
