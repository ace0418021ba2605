package dev.keelson.bench.result;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;

/** The JSON mapper for jobs and results, both between processes and in files. */
public final class ResultJson {
  public static final ObjectMapper MAPPER =
      JsonMapper.builder().visibility(PropertyAccessor.FIELD, Visibility.ANY).build();

  private ResultJson() {}
}
