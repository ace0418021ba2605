package dev.keelson.kafka.configs;

import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import java.util.ArrayList;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.AlterConfigsResponseData.AlterConfigsResourceResponse;
import org.apache.kafka.common.protocol.ApiKeys;

/** Replaces all of a topic's settings. Older clients have only this call. */
public record AlterConfigsApi(ConfigEditor editor) implements Api<AlterConfigsRequestData> {
  @Override
  public Signature<AlterConfigsRequestData> signature() {
    return new Signature<>(ApiKeys.ALTER_CONFIGS, 0, 2, AlterConfigsRequestData::new);
  }

  @Override
  public void handle(Call call, AlterConfigsRequestData request) {
    var response = new AlterConfigsResponseData();
    var targets = new ArrayList<ConfigEditor.Target>();
    for (var asked : request.resources()) {
      var answer =
          new AlterConfigsResourceResponse()
              .setResourceType(asked.resourceType())
              .setResourceName(asked.resourceName())
              .setErrorMessage(null);
      response.responses().add(answer);
      targets.add(
          new ConfigEditor.Target(
              asked.resourceType(),
              asked.resourceName(),
              asked.configs().stream()
                  .filter(config -> config.value() != null)
                  .map(
                      config ->
                          new ConfigEditor.Edit(config.name(), OpType.SET.id(), config.value()))
                  .toList(),
              refusal -> answer.setErrorCode(refusal.code()).setErrorMessage(refusal.message())));
    }
    editor.carryOut(
        call,
        new ConfigEditor.Order(targets, /* resetsOthers= */ true, request.validateOnly()),
        response);
  }
}
