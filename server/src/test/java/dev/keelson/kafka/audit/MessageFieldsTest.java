package dev.keelson.kafka.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class MessageFieldsTest {
  @Test
  void theValueOfASettingIsNeverCopied() {
    var resource = new AlterConfigsRequestData.AlterConfigsResource().setResourceName("scans");
    resource
        .configs()
        .add(new AlterConfigsRequestData.AlterableConfig().setName("password").setValue("hunter2"));
    var request = new AlterConfigsRequestData();
    request.resources().add(resource);

    assertThat(MessageFields.namesIn(request)).isEqualTo("scans");
  }

  @Test
  void aLongRequestIsCutShort() {
    List<String> names = IntStream.range(0, 10_000).mapToObj(i -> "g" + i).toList();

    assertThat(MessageFields.namesIn(new DeleteGroupsRequestData().setGroupsNames(names)))
        .startsWith("g0 g1 ")
        .endsWith(" g19");
  }

  @Test
  void eachPartOfAResponseKeepsItsOwnOutcome() {
    var response = new DeleteGroupsResponseData();
    response.results().add(new DeletableGroupResult().setGroupId("gone"));
    response
        .results()
        .add(
            new DeletableGroupResult()
                .setGroupId("busy")
                .setErrorCode(Errors.NON_EMPTY_GROUP.code()));

    assertThat(MessageFields.successesIn(response)).isEqualTo("gone");
    assertThat(MessageFields.failuresIn(response))
        .containsExactly(new MessageFields.Failure("busy", Errors.NON_EMPTY_GROUP));
  }

  @Test
  void aTrialIsToldFromAChange() {
    assertThat(MessageFields.isTrial(new CreatePartitionsRequestData().setValidateOnly(true)))
        .isTrue();
    assertThat(MessageFields.isTrial(new CreatePartitionsRequestData())).isFalse();
    assertThat(MessageFields.isTrial(new DeleteGroupsRequestData())).isFalse();
  }
}
