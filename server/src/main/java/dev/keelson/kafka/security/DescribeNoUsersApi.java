package dev.keelson.kafka.security;

import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Says that a cluster without security has no passwords. {@code kafka-configs} asks for them
 * whenever it describes users' quotas, and fails if the API is missing.
 */
public record DescribeNoUsersApi() implements Api<DescribeUserScramCredentialsRequestData> {
  @Override
  public Signature<DescribeUserScramCredentialsRequestData> signature() {
    return new Signature<>(
        ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS,
        0,
        0,
        DescribeUserScramCredentialsRequestData::new);
  }

  @Override
  public void handle(Call call, DescribeUserScramCredentialsRequestData request) {
    call.reply(new DescribeUserScramCredentialsResponseData());
  }
}
