package dev.keelson.bucket;

import dev.keelson.archive.Bucket;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Makes sense of {@code --archive}. */
public final class Buckets {
  private static final Pattern S3 = Pattern.compile("s3://([\\w.-]+)(/[^?#]*)?");

  /** AWS reserves these endings for directory buckets, and for their access points. */
  private static final Pattern DIRECTORY_BUCKET = Pattern.compile(".*--xa?-s3");

  private static final String FILE = "file://";

  private Buckets() {}

  /**
   * Makes no request.
   *
   * @throws IllegalArgumentException with a message for the operator
   */
  public static Bucket open(String url) {
    Matcher s3 = S3.matcher(url);
    if (s3.matches() && DIRECTORY_BUCKET.matcher(s3.group(1)).matches()) {
      throw new IllegalArgumentException(
          "A directory bucket (S3 Express) cannot be an archive, since it does not list names in"
              + " order. Use a general purpose bucket.");
    } else if (s3.matches()) {
      String path = Objects.requireNonNullElse(s3.group(2), "") + "/";
      return new S3Bucket(s3.group(1), path.replaceAll("/+", "/").substring(1));
    } else if (url.startsWith(FILE + "/")) {
      return new FolderBucket(Path.of(url.substring(FILE.length())).normalize());
    }
    throw new IllegalArgumentException(
        "An archive's URL must be s3://BUCKET/PREFIX, or file:///FOLDER with three slashes. Give an"
            + " endpoint and keys in AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.");
  }

  /**
   * The threads for a bucket's calls. They are virtual, because only then does the SDK's timeout,
   * which interrupts, end a write to a socket that nobody reads.
   */
  public static Executor threads() {
    return Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("keelson-archive").factory());
  }
}
