package dev.keelson.http.network;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;

/** JSON as the API speaks it. Input is read strictly: a misspelt field must not pass unnoticed. */
public final class Json {
  public static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .build();

  private Json() {}

  public static byte[] write(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** An empty body counts as an empty object. */
  public static <T> T read(byte[] body, Class<T> type) {
    try {
      T value = body.length == 0 ? MAPPER.readValue("{}", type) : MAPPER.readValue(body, type);
      if (value == null) {
        throw Problem.badRequest("The body must be a JSON object.");
      }
      return value;
    } catch (UnrecognizedPropertyException e) {
      throw Problem.badRequest(
          "There is no field '%s'. The fields are %s."
              .formatted(e.getPropertyName(), e.getKnownPropertyIds()));
    } catch (JsonMappingException e) {
      String field = e.getPath().isEmpty() ? null : e.getPath().getLast().getFieldName();
      throw Problem.badRequest(
          (field == null ? "The body" : "The field '" + field + "'")
              + " is not of the form that /openapi.yaml describes.");
    } catch (IOException e) {
      throw Problem.badRequest("The body is not valid JSON.");
    }
  }
}
