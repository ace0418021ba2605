package dev.keelson.kafka.network;

import dev.keelson.cluster.Cluster;
import dev.keelson.kafka.budget.HeavyRequests;
import dev.keelson.kafka.budget.RequestBudget;
import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.loop.Loop;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/** Decodes requests, and hands each to its API. Once the APIs are registered, any loop may call. */
public final class Dispatcher {
  /** Kafka's names are regular enough that an API which is added later is covered too. */
  private static final Set<ApiKeys> ADMINISTRATIVE =
      Arrays.stream(ApiKeys.values())
          .filter(api -> api.name.matches(".*(Create|Delete|Alter|Update|Elect|Unregister).*"))
          .collect(Collectors.toUnmodifiableSet());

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

    boolean start(Call call, MeteredReader in) throws BadRequestException {
      short version = call.version();
      var header = new RequestHeaderData();
      R request;
      try {
        header.read(in, signature.key().requestHeaderVersion(version));
        request = signature.decoder().decode(in, version);
        in.weigh(api.extraWeightBytes(request));
      } catch (RuntimeException e) {
        throw new BadRequestException("malformed " + signature.key().name + " request: " + e);
      }
      if (!call.tryBegin(header.clientId(), in.weightBytes())) {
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

  private final FieldLimits fieldLimits;
  private final Cluster cluster;

  /** It belongs to the control loop, where all requests but Produce and Fetch start. */
  private final HeavyRequests heavyRequests;

  private KafkaAuthorizer authorizer = KafkaAuthorizer.OPEN;
  private final AtomicLong failures = new AtomicLong();

  /** Tells whether a response says that the client lacks a right. */
  final Predicate<ApiMessage> isDenial;

  public Dispatcher(Loop control, Cluster cluster, Predicate<ApiMessage> isDenial) {
    this.isDenial = isDenial;
    this.cluster = cluster;
    fieldLimits = new FieldLimits(cluster, this::authorizer);
    heavyRequests = new HeavyRequests(control);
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

  public long failures() {
    return failures.get();
  }

  /** Whether the API is for an operator's change, as opposed to a producer's or a consumer's. */
  public static boolean isAdministrative(ApiKeys api) {
    return ADMINISTRATIVE.contains(api);
  }

  void countFailure() {
    failures.incrementAndGet();
  }

  /** Judges a request by its first bytes, and returns its API. */
  ApiKeys admit(ClientContext client, int length, short apiKey, int maxSendBytes)
      throws BadRequestException {
    boolean isSend = apiKey == ApiKeys.PRODUCE.id && client.has(Quirk.MAY_HAVE_GATEWAY);
    if (isSend && length > maxSendBytes) {
      throw new BadRequestException(
          "a publish of %d bytes, where this node's --memory allows %d; send fewer messages at once"
              .formatted(length, maxSendBytes));
    } else if (length < 8 || (!isSend && length > RequestBudget.MAX_REQUEST_BYTES)) {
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
  boolean start(Call call, ByteBuffer frame) throws BadRequestException {
    ApiKeys api = call.api();
    Served<?> served = apis.get(api);
    short version = call.version();
    if (served != null && served.takes(version)) {
      return start(call, served, frame);
    } else if (served != null && served.api().refuseVersion(call)) {
      return true;
    } else {
      throw new BadRequestException(api.name + " version " + version + " is not supported");
    }
  }

  private boolean start(Call call, Served<?> served, ByteBuffer frame) throws BadRequestException {
    ClientContext client = call.client();
    ApiKeys api = call.api();
    if (Call.isOfReader(api)
        || api == ApiKeys.LIST_OFFSETS
        || api == ApiKeys.OFFSET_FOR_LEADER_EPOCH) {
      client.noteUse(ClientContext.Use.READS);
    }
    var in = new MeteredReader(call.api(), frame, call.maxWeightBytes(), fieldLimits, client);
    if (call.isOnConnection()) {
      return served.start(call, in);
    } else if (!heavyRequests.mayStart(client.user(), frame.remaining(), call.connection())) {
      return false;
    }
    call.startsAt(cluster.metadata().version());
    try {
      return served.start(call, in);
    } finally {
      heavyRequests.charge(client.user(), in.weightBytes());
    }
  }

  void chargeWork(String user, long weightBytes) {
    heavyRequests.charge(user, weightBytes);
  }

  public Collection<Api.Signature<?>> signatures() {
    return apis.values().stream().<Api.Signature<?>>map(Served::signature).toList();
  }
}
