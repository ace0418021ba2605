package dev.keelson.partition.spare;

import static dev.keelson.partition.spare.Scope.Extra.ABSENCE;
import static dev.keelson.partition.spare.Scope.Extra.DELETIONS;
import static dev.keelson.partition.spare.Scope.Extra.PUBLISHES;
import static dev.keelson.partition.spare.Scope.Extra.RACKS;
import static dev.keelson.partition.spare.Scope.Extra.RECOVERIES;
import static dev.keelson.partition.spare.Scope.Extra.TRIM;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("long")
class SpareModelTest {
  @ParameterizedTest
  @EnumSource
  void aPromiseIsBrokenIfAnyOneRuleIsLeftOut(Rule rule) {
    SpareModel.Result result = new SpareModel(rule.scope, rule).search();

    System.out.println(rule + ": " + String.join("; ", result.story()));
    assertThat(result.story()).isNotEmpty();
  }

  @ParameterizedTest
  @MethodSource("smallScopes")
  void allTheRulesKeepEveryPromise(Scope scope) {
    assertKeepsEveryPromise(scope);
  }

  // These are off since they take some minutes and 8 GB. Run bin/search-models after any change to
  // the rules. See journal/spares-model.md.
  @ParameterizedTest
  @MethodSource("largeScopes")
  @EnabledIfSystemProperty(named = "model.deep", matches = "true")
  void allTheRulesKeepEveryPromiseInTheLargestScopes(Scope scope) {
    assertKeepsEveryPromise(scope);
  }

  private static void assertKeepsEveryPromise(Scope scope) {
    SpareModel.Result result = new SpareModel(scope, null).search();

    System.out.println(scope + ": " + result.states() + " states");
    assertThat(result.story()).isEmpty();
  }

  /** The rules' own scopes are among these, so nothing but the missing rule breaks a promise. */
  static Stream<Scope> smallScopes() {
    return scopesOfRules().filter(scope -> !isLarge(scope));
  }

  static Stream<Scope> largeScopes() {
    return Stream.concat(
        scopesOfRules().filter(SpareModelTest::isLarge),
        Stream.of(
            Scope.of("s", 6, 2, DELETIONS, RECOVERIES),
            Scope.of("s", 5, 3),
            Scope.of("sw", 5, 1, RACKS, DELETIONS),
            Scope.of("s", 5, 2, TRIM),
            Scope.of("s", 5, 2, PUBLISHES),
            Scope.of("s", 5, 2).withWipe(),
            Scope.of("ss", 5, 1, DELETIONS).withWipe(),
            Scope.of("ss", 5, 1).withRollback(),
            Scope.of("sw", 5, 1, RECOVERIES).withWipe(),
            Scope.of("sw", 5, 1, DELETIONS).withWipe(),
            Scope.of("s", 5, 1, ABSENCE, DELETIONS).withRollback()));
  }

  private static Stream<Scope> scopesOfRules() {
    return Arrays.stream(Rule.values()).map(rule -> rule.scope).distinct();
  }

  private static boolean isLarge(Scope scope) {
    return scope.rollbacks() > 0 && !scope.extras().isEmpty();
  }
}
