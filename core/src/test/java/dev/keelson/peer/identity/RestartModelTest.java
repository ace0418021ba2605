package dev.keelson.peer.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.keelson.peer.identity.RestartModel.Rule;
import dev.keelson.peer.identity.RestartModel.Scope;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("long")
class RestartModelTest {
  @ParameterizedTest
  @CsvSource({"NO_WITNESS, ??", "STOP_MARKS, ??", "ABSENCES, ??", "BOTH, ?", "MOVES, ?"})
  void noRebootsRollbacksOrClonesLoseASavedMessage(Scope scope, String victims) {
    assertThat(new RestartModel(scope, victims, null).search().loss()).isEmpty();
  }

  // These cover the largest scopes. They are off since they take some minutes and 4 GB. Run
  // bin/search-models after any change to the rules. See journal/witnesses.md.
  @ParameterizedTest
  @EnumSource(names = {"BOTH", "CLONE_AND_ROLLBACK", "MOVES"})
  @EnabledIfSystemProperty(named = "model.deep", matches = "true")
  void noTwoFaultsLoseASavedMessageInTheLargestScopes(Scope scope) {
    assertThat(new RestartModel(scope, "??", null).search().loss()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void savedMessageIsLostIfAnyOneRuleIsLeftOut(Rule rule) {
    assumeTrue(rule.scope != Scope.CLONE_AND_ROLLBACK || Boolean.getBoolean("model.deep"));
    RestartModel.Result result = new RestartModel(rule.scope, rule.victims, rule).search();

    System.out.println(rule + ": " + String.join("; ", result.loss()));
    assertThat(result.loss()).isNotEmpty();
  }
}
