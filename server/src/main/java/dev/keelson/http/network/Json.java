package dev.keelson.http.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.Arrays;

/** JSON as the API speaks it. Input is read strictly: a misspelt field must not pass unnoticed. */
public final class Json {
  private static final byte[] BYTE_ORDER_MARK = "\ufeff".getBytes(UTF_8);

  private static final String NOT_JSON = "The body is not valid JSON, with each field only once.";

  /** By default Jackson keeps the names of the fields that it has read, which clients choose. */
  public static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build())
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

  /** Where the JSON begins, after any byte order mark. */
  public static int startOf(byte[] body) {
    int markBytes = BYTE_ORDER_MARK.length;
    boolean isMarked =
        Arrays.equals(body, 0, Math.min(markBytes, body.length), BYTE_ORDER_MARK, 0, markBytes);
    return isMarked ? markBytes : 0;
  }

  /** Fails on bytes that are not UTF-8, some of which Jackson would read as other characters. */
  public static Reader textOf(byte[] body) {
    var bytes = new ByteArrayInputStream(body, startOf(body), body.length);
    return new InputStreamReader(bytes, UTF_8.newDecoder());
  }

  /** An empty body counts as an empty object. */
  public static <T> T read(byte[] body, Class<T> type) {
    try {
      ObjectReader reader =
          MAPPER.readerFor(type).with(StreamReadFeature.STRICT_DUPLICATE_DETECTION);
      T value = body.length == 0 ? reader.readValue("{}") : reader.readValue(textOf(body));
      if (value == null) {
        throw Problem.badRequest("The body must be a JSON object.");
      }
      return value;
    } catch (UnrecognizedPropertyException e) {
      throw Problem.badRequest(
          "There is no field '%.100s'. The fields are %s."
              .formatted(e.getPropertyName(), e.getKnownPropertyIds()));
    } catch (JsonMappingException e) {
      if (e.getCause() instanceof JsonParseException) {
        throw Problem.badRequest(NOT_JSON);
      }
      String field = e.getPath().isEmpty() ? null : e.getPath().getLast().getFieldName();
      throw Problem.badRequest(
          (field == null ? "The body" : "The field '" + field + "'")
              + " is not of the form that /openapi.yaml describes.");
    } catch (IOException e) {
      throw Problem.badRequest(NOT_JSON);
    }
  }
}
