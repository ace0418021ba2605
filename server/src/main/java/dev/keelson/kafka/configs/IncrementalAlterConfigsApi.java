package dev.keelson.kafka.configs;

import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import java.util.ArrayList;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse;
import org.apache.kafka.common.protocol.ApiKeys;

/** Changes some of a topic's settings. */
public record IncrementalAlterConfigsApi(ConfigEditor editor)
    implements Api<IncrementalAlterConfigsRequestData> {
  @Override
  public Signature<IncrementalAlterConfigsRequestData> signature() {
    return new Signature<>(
        ApiKeys.INCREMENTAL_ALTER_CONFIGS, 0, 1, IncrementalAlterConfigsRequestData::new);
  }

  @Override
  public void handle(Call call, IncrementalAlterConfigsRequestData request) {
    var response = new IncrementalAlterConfigsResponseData();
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
                  .map(
                      config ->
                          new ConfigEditor.Edit(
                              config.name(), config.configOperation(), config.value()))
                  .toList(),
              refusal -> answer.setErrorCode(refusal.code()).setErrorMessage(refusal.message())));
    }
    editor.carryOut(
        call,
        new ConfigEditor.Order(targets, /* resetsOthers= */ false, request.validateOnly()),
        response);
  }
}
