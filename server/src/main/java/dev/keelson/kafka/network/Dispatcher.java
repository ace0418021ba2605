package dev.keelson.kafka.network;

import dev.keelson.cluster.Cluster;
import dev.keelson.kafka.budget.HeavyRequests;
import dev.keelson.loop.Loop;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/** Decodes requests, and hands each to its API. */
public final class Dispatcher {
  /** A request that the protocol has no way to answer, so that the connection must close. */
  static final class BadRequestException extends Exception {
    private static final long serialVersionUID = 1;

    BadRequestException(String reason) {
      super(reason, null, false, false);
    }
  }

  private record Served<R>(Api.Signature<R> signature, Api<R> api) {
    boolean takes(short version) {
      return version >= signature.oldestVersion() && version <= signature.newestVersion();
    }

    boolean start(KafkaConnection connection, short version, MeteredReader in)
        throws BadRequestException {
      int frameBytes = in.remaining();
      var header = new RequestHeaderData();
      R request;
      try {
        header.read(in, signature.key().requestHeaderVersion(version));
        request = signature.decoder().decode(in, version);
        in.weigh(api.extraWeightBytes(request));
      } catch (RuntimeException e) {
        throw new BadRequestException("malformed " + signature.key().name + " request: " + e);
      }
      Call call = connection.begin(header, frameBytes, in.weightBytes());
      if (call == null) {
        return false;
      }
      try {
        api.handle(call, request);
      } catch (RuntimeException e) {
        // It will never be answered, which is what would have given its memory back.
        call.forgetRequest();
        throw e;
      }
      return true;
    }
  }

  private final Map<ApiKeys, Served<?>> apis = new EnumMap<>(ApiKeys.class);

  /** The APIs that are served. {@link ApiKeys#forId} looks in a hash table. */
  private final @Nullable ApiKeys[] keysById = new ApiKeys[Byte.MAX_VALUE + 1];

  private final ApiVersionsApi versions;
  private final FieldLimits fieldLimits;
  private final HeavyRequests heavyRequests;
  private KafkaAuthorizer authorizer = KafkaAuthorizer.OPEN;
  private long failures;

  /**
   * {@code isThisNode} is given the IDs of the cluster and the node that a client meant to reach.
   */
  public Dispatcher(Loop loop, Cluster cluster, BiPredicate<String, Integer> isThisNode) {
    fieldLimits = new FieldLimits(cluster, this::authorizer);
    heavyRequests = new HeavyRequests(loop);
    versions = new ApiVersionsApi(this::signatures, isThisNode);
    register(versions);
  }

  public <R> void register(Api<R> api) {
    Api.Signature<R> signature = api.signature();
    if (apis.put(signature.key(), new Served<>(signature, api)) != null) {
      throw new IllegalArgumentException(signature.key() + " is registered twice");
    }
    keysById[signature.key().id] = signature.key();
  }

  KafkaAuthorizer authorizer() {
    return authorizer;
  }

  public void authorizeWith(KafkaAuthorizer authorizer) {
    this.authorizer = authorizer;
  }

  /** {@code describer} adds the cluster's features to each answer to ApiVersions. */
  public void describeFeaturesWith(Consumer<ApiVersionsResponseData> describer) {
    versions.describeFeaturesWith(describer);
  }

  public long failures() {
    return failures;
  }

  void countFailure() {
    failures++;
  }

  /** Judges a request by its first bytes, and returns its API. */
  ApiKeys admit(ClientContext client, int length, short apiKey) throws BadRequestException {
    if (length < 8 || length > Frames.MAX_REQUEST_BYTES) {
      throw new BadRequestException("a request of " + length + " bytes; is this TLS or HTTP?");
    }
    ApiKeys api = apiKey >= 0 && apiKey < keysById.length ? keysById[apiKey] : null;
    if (api == null) {
      throw new BadRequestException("API " + apiKey + " is not supported");
    }

    if (!authorizer.admits(client, api, length)) {
      throw new BadRequestException(api.name + " is not admitted");
    }
    return api;
  }

  /**
   * Starts an admitted request, unless it must wait for its turn or for memory. What was decoded is
   * then thrown away, so that the node holds at most one request that has not been charged for.
   *
   * @param frame all that follows the length
   */
  boolean start(KafkaConnection connection, ApiKeys api, ByteBuffer frame)
      throws BadRequestException {
    Served<?> served = apis.get(api);
    short version = frame.getShort(frame.position() + 2);
    if (served != null && served.takes(version)) {
      return start(connection, served, version, frame);
    } else if (api == ApiKeys.API_VERSIONS) {
      // Nothing after the correlation ID can be read, since a later version may have changed it.
      var header = new RequestHeaderData().setCorrelationId(frame.getInt(frame.position() + 4));
      versions.refuseVersion(
          Objects.requireNonNull(connection.begin(header, frame.remaining(), 0)));
      return true;
    } else {
      throw new BadRequestException(api.name + " version " + version + " is not supported");
    }
  }

  private boolean start(
      KafkaConnection connection, Served<?> served, short version, ByteBuffer frame)
      throws BadRequestException {
    ApiKeys api = served.signature().key();
    ClientContext client = connection.client();
    var in = new MeteredReader(api, frame, connection.maxRequestWeightBytes(), fieldLimits, client);
    if (api == ApiKeys.PRODUCE || api == ApiKeys.FETCH) {
      return served.start(connection, version, in);
    } else if (!heavyRequests.mayStart(client.user(), frame.remaining(), connection)) {
      return false;
    }
    try {
      return served.start(connection, version, in);
    } finally {
      heavyRequests.charge(client.user(), in.weightBytes());
    }
  }

  private Collection<Api.Signature<?>> signatures() {
    return apis.values().stream().<Api.Signature<?>>map(Served::signature).toList();
  }
}
