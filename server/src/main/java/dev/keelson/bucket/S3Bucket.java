package dev.keelson.bucket;

import static java.util.Objects.requireNonNull;

import dev.keelson.archive.Bucket;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * A bucket of S3, or of a service like it. AWS's SDK finds the credentials, the region and the
 * endpoint where it always does, and has the service check each upload's checksum.
 */
final class S3Bucket implements Bucket {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** An upload has a second longer for each so many bytes. */
  private static final int SLOWEST_BYTES_PER_SECOND = 512 << 10;

  /** The most that one deletion may name. Some services would list more than that. */
  private static final int MAX_KEYS = 1_000;

  private final String name;
  private final String prefix;
  private final AtomicReference<@Nullable S3Client> client = new AtomicReference<>();

  S3Bucket(String name, String prefix) {
    this.name = name;
    this.prefix = prefix;
    // The JDK keeps only five idle connections, and a replay uses dozens.
    System.getProperties().putIfAbsent("http.maxConnections", "64");
  }

  /** It is made on first use, so that nothing about the bucket delays or stops a node's start. */
  private S3Client client() {
    if (client.get() == null) {
      S3ClientBuilder builder =
          S3Client.builder()
              .httpClientBuilder(UrlConnectionHttpClient.builder().socketTimeout(TIMEOUT))
              .overrideConfiguration(all -> all.apiCallTimeout(TIMEOUT));
      // Services other than AWS's seldom have a host name for each bucket, and many know only MD5
      // checksums.
      try (S3Client plain = builder.build()) {
        if (plain.serviceClientConfiguration().endpointOverride().isPresent()) {
          builder
              .forcePathStyle(true)
              .addPlugin(LegacyMd5Plugin.create())
              .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED);
        }
      }
      client.compareAndSet(null, builder.build());
    }
    return requireNonNull(client.get());
  }

  @Override
  public void put(String key, List<byte[]> parts) throws IOException {
    long bytes = parts.stream().mapToLong(part -> part.length).sum();
    ContentStreamProvider content =
        () ->
            new SequenceInputStream(
                Collections.enumeration(parts.stream().map(ByteArrayInputStream::new).toList()));
    Duration timeout = TIMEOUT.plusSeconds(bytes / SLOWEST_BYTES_PER_SECOND);
    var _ =
        call(
            "write",
            key,
            s3 ->
                s3.putObject(
                    put ->
                        put.bucket(name)
                            .key(prefix + key)
                            .contentMD5(md5Of(parts))
                            .overrideConfiguration(one -> one.apiCallTimeout(timeout)),
                    RequestBody.fromContentProvider(content, bytes, "application/octet-stream")));
  }

  private static String md5Of(List<byte[]> parts) {
    try {
      MessageDigest digest = MessageDigest.getInstance("MD5");
      parts.forEach(digest::update);
      return Base64.getEncoder().encodeToString(digest.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public InputStream get(String key, long position, int bytes) throws IOException {
    String range = "bytes=" + position + "-" + (position + bytes - 1);
    InputStream body =
        call(
            "read",
            key,
            s3 -> s3.getObject(get -> get.bucket(name).key(prefix + key).range(range)));
    return new FilterInputStream(body) {
      @Override
      public int read(byte[] into, int from, int length) throws IOException {
        try {
          return body.read(into, from, length);
        } catch (RuntimeException e) {
          throw explained("read", key, e);
        }
      }
    };
  }

  @Override
  public List<String> list(String folder, String after) throws IOException {
    String start = prefix + folder;
    ListObjectsV2Request request =
        ListObjectsV2Request.builder()
            .bucket(name)
            .prefix(start)
            .delimiter("/")
            .maxKeys(MAX_KEYS)
            .startAfter(after.isEmpty() ? null : start + after)
            .build();
    // A page may be empty though more follow, as in a bucket that keeps deleted versions.
    return call(
        "list",
        folder,
        s3 ->
            s3.listObjectsV2Paginator(request).stream()
                .map(page -> namesIn(page, start.length(), after))
                .filter(names -> !names.isEmpty())
                .findFirst()
                .orElse(List.of()));
  }

  private static List<String> namesIn(ListObjectsV2Response page, int from, String after) {
    return Stream.concat(
            page.contents().stream().map(S3Object::key),
            page.commonPrefixes().stream().map(CommonPrefix::prefix))
        .map(key -> key.substring(from))
        .filter(name -> name.compareTo(after) > 0)
        .sorted()
        .toList();
  }

  @Override
  public void delete(List<String> keys) throws IOException {
    for (int from = 0; from < keys.size(); from += MAX_KEYS) {
      deleteAtOnce(keys.subList(from, Math.min(keys.size(), from + MAX_KEYS)));
    }
  }

  private void deleteAtOnce(List<String> keys) throws IOException {
    List<ObjectIdentifier> objects =
        keys.stream().map(key -> ObjectIdentifier.builder().key(prefix + key).build()).toList();
    List<S3Error> errors =
        call(
                "delete",
                keys.getFirst(),
                s3 ->
                    s3.deleteObjects(
                        all ->
                            all.bucket(name).delete(these -> these.objects(objects).quiet(true))))
            .errors();
    if (!errors.isEmpty()) {
      throw new IOException(
          wordsFor("delete", errors.getFirst().code(), errors.getFirst().message()));
    }
  }

  /** The SDK throws more than its own exceptions at a bad setting, and none may stop the node. */
  private <T> T call(String verb, String key, Function<S3Client, T> request) throws IOException {
    try {
      return request.apply(client());
    } catch (RuntimeException e) {
      throw explained(verb, key, e);
    }
  }

  private IOException explained(String verb, String key, RuntimeException failure) {
    String message = String.valueOf(failure.getMessage());
    if (failure instanceof AwsServiceException refusal && refusal.awsErrorDetails() != null) {
      String code = String.valueOf(refusal.awsErrorDetails().errorCode());
      return switch (code) {
        case "NoSuchKey" -> new BadObjectException(key, "missing");
        case "InvalidRange" -> new BadObjectException(key, "damaged");
        case "InvalidObjectState" ->
            new BadObjectException(key, "in a storage class that cannot be read at once");
        // The SDK's own message adds the request's id, so no two nodes' notices would be the same.
        case "AccessDenied" ->
            new IOException(
                wordsFor(verb, code, String.valueOf(refusal.awsErrorDetails().errorMessage())),
                failure);
        default -> new IOException(wordsFor(verb, code, message), failure);
      };
    } else if (failure instanceof ApiCallTimeoutException) {
      return new IOException("it does not answer in time", failure);
    } else if (message.startsWith("Unable to load credentials")) {
      return new IOException(
          "there are no credentials. Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or give the machine a role",
          failure);
    } else if (message.startsWith("Unable to load region")) {
      return new IOException("no region is set. Set AWS_REGION, as to us-east-1", failure);
    }
    return new IOException("it cannot be reached (" + oneLine(message) + ")", failure);
  }

  private String wordsFor(String verb, String code, String message) {
    return switch (String.valueOf(code)) {
      case "NoSuchBucket" ->
          "there is no bucket named " + name + ". Create it, or correct --archive";
      case "InvalidAccessKeyId" -> "the access key is unknown there. Check AWS_ACCESS_KEY_ID";
      case "SignatureDoesNotMatch" -> "the secret key is wrong. Check AWS_SECRET_ACCESS_KEY";
      case "AccessDenied" ->
          "permission to %s objects is denied (%s). A node needs s3:ListBucket, s3:GetObject, s3:PutObject and s3:DeleteObject, and with a KMS key also kms:GenerateDataKey and kms:Decrypt"
              .formatted(verb, oneLine(message));
      case "PermanentRedirect", "AuthorizationHeaderMalformed" ->
          "the bucket is in another region. Check AWS_REGION";
      default -> "a request to %s objects failed (%s)".formatted(verb, oneLine(message));
    };
  }

  private static String oneLine(String message) {
    return "%.400s".formatted(String.valueOf(message).replaceAll("[\\s\\p{Cntrl}]+", " "));
  }
}
