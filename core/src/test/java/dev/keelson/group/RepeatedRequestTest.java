package dev.keelson.group;

import static dev.keelson.group.GroupCluster.GROUP;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.SimNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A coordinator makes a change and dies, and the node that was asked sends the request again. */
class RepeatedRequestTest {
  private final GroupCluster rig = new GroupCluster();
  private final SimNode first = rig.coordinator();
  private final SimNode via = rig.otherNodes().getFirst();

  @Test
  void deletionThatWasCarriedOutIsNotToldThatThereWasNoGroup() {
    rig.await(new ScriptedConsumer(rig, via).commit(5));

    assertThat(loseTheAnswerTo(this::delete)).isEqualTo(Errors.REQUEST_TIMED_OUT);
    assertThat(rig.describe().groupState()).isEqualTo("Dead");
  }

  @Test
  void memberThatWasRemovedIsNotCalledUnknown() {
    var member = new ScriptedConsumer(rig, via);
    member.instance = "truck-1";
    rig.form(member);

    assertThat(loseTheAnswerTo(this::removeMember)).isEqualTo(Errors.REQUEST_TIMED_OUT);
    assertThat(rig.describe().members()).isEmpty();
  }

  @Test
  void commitThatWasSavedIsNotRefusedForGood() {
    var member = new ScriptedConsumer(rig, via);
    member.instance = "truck-1";
    rig.form(member);

    Errors error =
        loseTheAnswerTo(
            () -> {
              var commit = member.commit(7);
              var _ = removeMember();
              return commit;
            });

    assertThat(error).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(rig.await(rig.consumer().fetch(0))).isEqualTo(7);
  }

  @Test
  void refusalStandsIfTheOldCoordinatorTurnedTheRequestAway() {
    assertThat(rig.await(delete())).isEqualTo(Errors.GROUP_ID_NOT_FOUND);
    first.disk().freeze();
    var writer = rig.consumer();
    rig.await(writer.commit(5));
    rig.cluster.runFor(seconds(3));
    assertThat(rig.coordinator()).isNotEqualTo(first);
    rig.form(rig.consumer());

    assertThat(rig.await(delete())).isEqualTo(Errors.NON_EMPTY_GROUP);
  }

  @Test
  void refusalStandsIfTheOldCoordinatorWasKnownToBeDown() {
    assertThat(rig.await(delete())).isEqualTo(Errors.GROUP_ID_NOT_FOUND);
    first.crash();
    rig.cluster.runFor(seconds(3));

    assertThat(rig.await(delete())).isEqualTo(Errors.GROUP_ID_NOT_FOUND);
  }

  /** The followers save the change slowly, and the coordinator dies before it hears of that. */
  private Errors loseTheAnswerTo(Supplier<CompletableFuture<Errors>> request) {
    List<SimNode> followers = rig.otherNodes();
    followers.forEach(node -> node.disk().freeze());
    var answer = request.get();
    rig.cluster.runFor(millis(5));
    first.crash();
    followers.forEach(node -> node.disk().thaw());
    return rig.await(answer);
  }

  private CompletableFuture<Errors> delete() {
    var request = new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP));
    return rig.call(via, request, 2, RepeatedRequestTest::notDeleted)
        .thenApply(response -> Errors.forCode(response.results().find(GROUP).errorCode()));
  }

  private static DeleteGroupsResponseData notDeleted(Errors error) {
    var response = new DeleteGroupsResponseData();
    response.results().add(new DeletableGroupResult().setGroupId(GROUP).setErrorCode(error.code()));
    return response;
  }

  private CompletableFuture<Errors> removeMember() {
    var member = new MemberIdentity().setGroupInstanceId("truck-1");
    var request = new LeaveGroupRequestData().setGroupId(GROUP).setMembers(List.of(member));
    return rig.call(via, request, 3, e -> new LeaveGroupResponseData().setErrorCode(e.code()))
        .thenApply(
            response ->
                Errors.forCode(
                    response.members().isEmpty()
                        ? response.errorCode()
                        : response.members().getFirst().errorCode()));
  }
}
