package dev.keelson.kafka.network;

import dev.keelson.access.Rights;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.Requester;
import dev.keelson.cluster.metadata.Hash;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.door.ClientSession;
import dev.keelson.door.Confirmations;
import dev.keelson.group.state.Caller;
import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * One request, from its start to its answer. Calls may be answered in any order: the connection
 * sends the answers in the order of the requests. Only a call's first answer counts.
 *
 * <p>A call belongs to the loop on which its API runs: the connection's for Produce, Fetch,
 * ShareFetch and ShareAcknowledge, and otherwise the control loop. What it does to a connection on
 * another loop goes there by message.
 */
public final class Call extends Pipeline.Entry {
  /** Time for a connection to read to the end of a socket that its client has closed. */
  private static final long END_OF_SOCKET_NANOS = Nanos.millis(500);

  /**
   * More than a consumer's client ID may have. The rest is cut off, so that keeping a call costs
   * little.
   */
  private static final int MAX_CLIENT_ID_CHARS = 256;

  /** The age of a request that nothing dates. It is older than any change that is remembered. */
  private static final long ANY_AGE_NANOS = Long.MAX_VALUE / 4;

  /**
   * The age that is assumed where a refusal fails some clients, which never retry. They can then
   * still change what has been left alone for so long.
   */
  private static final long ASSUMED_AGE_NANOS = Nanos.seconds(120);

  private final KafkaConnection connection;
  private final Loop loop;
  private final ApiKeys api;
  private final short version;
  private final int correlationId;
  private String clientId = "";
  private boolean answered;
  private boolean metadataConfirmed;

  /** The rights that were refused by metadata that had not been confirmed. */
  private @Nullable List<Right> refusedInDoubt;

  private @Nullable Runnable onInterrupt;
  private @Nullable Runnable onRequestBehind;

  private final int frameBytes;

  /** What is charged to the {@link RequestHeap} for this call. */
  private long weightBytes;

  private long startWeightBytes;
  private int throttleMillis;

  // When a request on the control loop started, and this node's metadata version just then.
  private long startedNanos;
  private long startedAtVersion;

  /** For a request on the control loop: see {@link Requester#earliestNanos}. */
  long earliestNanos;

  /** For a request on the control loop: whether its connection had an answer before it. */
  boolean followsAnswer;

  /** Null unless the request changes something. */
  private @Nullable Audit audit;

  private static final class NoRoomException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Hears the answer to a request that changes something. */
  public interface Auditor {
    /** {@code isRecorded} if {@link #actor} was called. */
    void answered(ApiMessage response, boolean isRecorded);
  }

  /** What a client needs for a part of its request. */
  public record Right(AclOperation operation, ResourceType type, String name) {
    boolean isAmong(Rights rights) {
      return rights.allow(operation, type, name);
    }
  }

  private static final class Audit {
    final Actor actor;
    final Auditor auditor;
    final List<Right> usedRights = new ArrayList<>();
    boolean isRecorded;
    boolean isFinished;

    Audit(Actor actor, Auditor auditor) {
      this.actor = actor;
      this.auditor = auditor;
    }
  }

  /** {@code frame} is all that follows the request's length. */
  Call(KafkaConnection connection, Loop loop, ApiKeys api, ByteBuffer frame) {
    this.connection = connection;
    this.loop = loop;
    this.api = api;
    version = frame.getShort(frame.position() + 2);
    correlationId = frame.getInt(frame.position() + 4);
    connection.client().noteRequest(correlationId);
    frameBytes = frame.remaining();
  }

  /** Reads the client id ahead of the rest. Every header that is served begins as version 1. */
  void peekAtClientId(ByteBuffer frame) {
    try {
      setClientId(new RequestHeaderData(new ByteBufferAccessor(frame), (short) 1).clientId());
    } catch (RuntimeException _) {
      // The request is refused as malformed when it is decoded.
    }
  }

  private void setClientId(@Nullable String name) {
    clientId = name == null ? "" : name.substring(0, Math.min(name.length(), MAX_CLIENT_ID_CHARS));
  }

  /** Charges for the decoded request. False if it must wait for memory. */
  boolean tryBegin(@Nullable String name, long weight) {
    if (!isOnConnection()) {
      connection.shared.throttles.get().spend(weight);
    }
    if (!connection.shared.heap.mayStart(connection, weight)) {
      return false;
    }
    setClientId(name);
    weightBytes = weight;
    startWeightBytes = weight;
    connection.chargeDecoded(weight);
    if (isOnConnection()) {
      connection.add(this);
    }
    return true;
  }

  /** Whether the API runs on the connection's own loop. */
  boolean isOnConnection() {
    return api == ApiKeys.PRODUCE || isOfReader(api);
  }

  /** Whether the API is one with which a reader keeps a session on its connection's loop. */
  static boolean isOfReader(ApiKeys api) {
    return api == ApiKeys.FETCH || api == ApiKeys.SHARE_FETCH || api == ApiKeys.SHARE_ACKNOWLEDGE;
  }

  /** Always by message, even while the control loop has the connection, so that order is kept. */
  private void tellConnection(Runnable task) {
    if (isOnConnection()) {
      task.run();
    } else {
      connection.socket().post(task);
    }
  }

  KafkaConnection connection() {
    return connection;
  }

  ApiKeys api() {
    return api;
  }

  @Override
  int frameBytes() {
    return frameBytes;
  }

  /** What the request weighed when it started. */
  long startWeightBytes() {
    return startWeightBytes;
  }

  long maxWeightBytes() {
    return connection.shared.heap.maxRequestBytes();
  }

  /** The control loop cannot ask the connection's quota, so it is told this at the start. */
  void setThrottleMillis(int millis) {
    throttleMillis = millis;
  }

  void startsAt(long metadataVersion) {
    startedNanos = loop.nanos();
    startedAtVersion = metadataVersion;
  }

  /** The loop that the call belongs to. */
  public Loop loop() {
    return loop;
  }

  public short version() {
    return version;
  }

  /** The name that the client gives itself, which proves nothing. */
  public String clientId() {
    return clientId;
  }

  /** The client, as a group's coordinator knows it. */
  public Caller caller() {
    return new Caller(clientId, "/" + client().host(), client().user());
  }

  public ClientContext client() {
    return connection.client();
  }

  /** By the name of its software, or else by this request's version. */
  public boolean shows(Quirk quirk) {
    return client().dialect().shownBy(api, version).has(quirk);
  }

  /** By the name of its software, or by its client id. */
  public boolean clientHas(Quirk quirk) {
    return client().has(quirk, clientId);
  }

  public ClientSession session() {
    return connection.session;
  }

  public Confirmations confirmations() {
    return connection.session.confirmations();
  }

  /** For an API that has its refusals confirmed by itself. Any other asks {@link #may}. */
  public Rights rights() {
    return connection.shared.dispatcher.authorizer().rightsOf(client());
  }

  /**
   * Authorizes a part of the request. An answer that denies it waits for {@link Confirmations}. Few
   * answers have a way to say "try again", so without a confirmation the client loses its
   * connection, and asks again.
   */
  public boolean may(AclOperation operation, ResourceType type, String name) {
    boolean allowed = rights().allow(operation, type, name);
    if (allowed && audit != null) {
      audit.usedRights.add(new Right(operation, type, name));
    } else if (!allowed && (!metadataConfirmed || rights().hasLapsed())) {
      refusedInDoubt = refusedInDoubt == null ? new ArrayList<>() : refusedInDoubt;
      refusedInDoubt.add(new Right(operation, type, name));
    }
    return allowed;
  }

  /** The client of a request for a change. It is allowed while it has each right that was used. */
  public Requester requester() {
    Requester requester =
        requester(Objects.requireNonNull(audit, "this API is not audited").usedRights);
    if (clientHas(Quirk.SPREADS_ADMIN_CALLS) && api != ApiKeys.DELETE_TOPICS) {
      // Its own earlier call, on another connection, would put this one in doubt.
      return requester.sentSince(requester.arrivedNanos());
    } else if (mustBeRepeated()) {
      return ofAnyAge(requester);
    }
    return clientHas(Quirk.CHANGES_METADATA_ONCE) ? requester.askingOnce() : requester;
  }

  /**
   * Whether the request may be of any age. A proxy can take a request, and connect to this node
   * long after its client has given up. So only an answer on this connection dates what follows.
   */
  public boolean isUndated() {
    return !followsAnswer;
  }

  private boolean mustBeRepeated() {
    return isUndated() && clientHas(Quirk.REPEATS_FIRST_REQUEST);
  }

  /** Submits a change that may delete messages, unless it may be late. */
  public void submitDeletion(Cluster cluster, Command change, Consumer<CommandResult> done) {
    // Those that spread their calls raise no error at a refusal.
    Requester requester =
        clientHas(Quirk.SPREADS_ADMIN_CALLS)
            ? requester()
            : dated(requester(), change, ASSUMED_AGE_NANOS);
    cluster.submit(
        actor(),
        requester,
        change,
        result -> {
          if (result instanceof CommandResult.Decided decided
              && decided.verdicts().contains(Verdict.OVERTAKEN)) {
            noteRefusalOf(change);
          }
          done.accept(result);
        });
  }

  /**
   * The client of a request that takes this ID over. Every client repeats that if it is refused.
   */
  public Requester requesterOfTakeOver(String id) {
    return dated(requester(List.of()), id, ANY_AGE_NANOS);
  }

  private Requester dated(Requester requester, Object change, long assumedAgeNanos) {
    if (!isUndated()) {
      return requester;
    } else if (mustBeRepeated()) {
      return ofAnyAge(requester);
    }
    return requester.sentSince(
        connection
            .shared
            .refusedChanges
            .refusalOf(hashOf(change), startedNanos)
            .orElse(earliestNanos - assumedAgeNanos));
  }

  /** The client is told to ask again for this deletion or take-over, and may connect afresh. */
  public void noteRefusalOf(Object change) {
    if (isUndated()) {
      connection.shared.refusedChanges.note(hashOf(change), loop.nanos());
    }
  }

  private long hashOf(Object change) {
    return Hash.of(String.join("\0", client().user(), clientId, api.name, change.toString()));
  }

  private Requester ofAnyAge(Requester requester) {
    return requester.sentSince(earliestNanos - ANY_AGE_NANOS);
  }

  /** The client of a request on the control loop that needs these rights. */
  public Requester requester(List<Right> rights) {
    KafkaAuthorizer authorizer = connection.shared.dispatcher.authorizer();
    return client()
        .requester(
            loop,
            startedAtVersion,
            startedNanos,
            client ->
                rights.stream()
                    .allMatch(
                        right ->
                            authorizer.allows(client, right.operation, right.type, right.name)))
        .sentSince(earliestNanos);
  }

  /** The client, as the controller and the audit log know it. {@code node} is this node. */
  public Actor actorAt(int node) {
    return client().actorAt(node, !mayOnCluster(AclOperation.ALTER));
  }

  public void audit(Actor actor, Auditor auditor) {
    audit = new Audit(actor, auditor);
    connection.unansweredChanges++;
  }

  /**
   * Who is asking for a change. The caller passes this on to the controller or the audit log, so
   * from now on only the request's failures are left to be reported.
   */
  public Actor actor() {
    Objects.requireNonNull(audit, "this API is not audited").isRecorded = true;
    return audit.actor;
  }

  /** What the client may do to a resource, as a bit for each operation's code (KIP-430). */
  public int authorizedOperations(ResourceType type, String name) {
    return AuthorizedOperations.on(type, operation -> rights().allow(operation, type, name));
  }

  /** Whether the client may do this to the cluster as a whole. */
  public boolean mayOnCluster(AclOperation operation) {
    return may(operation, ResourceType.CLUSTER, Resource.CLUSTER_NAME);
  }

  /** Answers. The response is encoded at once, and fields that the version lacks must be unset. */
  public void reply(ApiMessage response) {
    reply(response, version());
  }

  /** Answers, starts no further request, and closes the connection once the answer has gone. */
  public void replyAndClose(ApiMessage response, String reason) {
    connection.logClose(reason);
    // In this order, or the answer could let the next request start before the other message came.
    tellConnection(connection::closeAfterAnswers);
    reply(response);
  }

  /** Starts no later request on this connection until this one is answered. */
  public void holdLaterRequests() {
    if (!answered) {
      tellConnection(() -> connection.holdFor(this));
    }
  }

  /**
   * Charges for something that the call will keep until it is answered.
   *
   * @return false if there is no room for it
   */
  public boolean reserve(long bytes) {
    if (answered || isAbandoned() || !connection.shared.heap.hasRoomFor(connection, bytes)) {
      return false;
    }
    connection.chargeDecoded(bytes);
    weightBytes += bytes;
    return true;
  }

  /** Charges the user for work that the request's size does not show. Only on the control loop. */
  public void chargeWork(long weight) {
    connection.shared.throttles.get().spend(weight);
    connection.shared.dispatcher.chargeWork(client().user(), weight);
  }

  /**
   * Gives back the heap that was charged for the request. An API may call this before it answers,
   * if it keeps nothing of the request.
   */
  public void forgetRequest() {
    clientId = "";
    onInterrupt = null;
    connection.chargeDecoded(-weightBytes);
    weightBytes = 0;
  }

  /**
   * Sets what runs if the connection ends before the call is answered. If it is the node that is
   * ending it, a reply made from {@code task} is still sent. The task must let go of the request. A
   * call with no such task stays charged for until it is answered, even after its client has gone.
   */
  public void onInterrupt(Runnable task) {
    onInterrupt = task;
  }

  /** Sets what runs, once, if another kind of request arrives and must wait for this call. */
  public void onRequestBehind(Runnable task) {
    onRequestBehind = task;
  }

  /** Called on the connection's loop, where only a fetch can have set the task. */
  void requestArrivedBehind() {
    Runnable task = onRequestBehind;
    onRequestBehind = null;
    if (task != null && !answered) {
      task.run();
    }
  }

  /** Whether the connection has ended, so that no answer can be sent. */
  public boolean isAbandoned() {
    return connection.isClosed();
  }

  /**
   * Whether this publish came after a silence, and so may have lain in a broken network or in a
   * paused node until its client gave it up.
   */
  public boolean mayBeLate() {
    return connection.mayBeLate;
  }

  /**
   * Runs {@code then} if the client of a publish is still there, and otherwise drops the publish,
   * but not those with acks=0 that outlive their client. The caller must {@link
   * #holdLaterRequests}.
   */
  public void ifStillAwaited(Runnable then) {
    Loop control = connection.shared.control;
    connection.looksForClient = true;
    Runnable look =
        () -> {
          boolean isThere = client().isConnected();
          connection
              .socket()
              .post(
                  () -> {
                    if (isThere) {
                      connection.mayBeLate = false;
                      connection.looksForClient = false;
                      attempt(then);
                    } else {
                      loop.schedule(connection.canRespond() ? END_OF_SOCKET_NANOS : 0, this::drop);
                    }
                  });
        };
    control.execute(() -> connection.probe.await(control, look));
  }

  private void drop() {
    if (connection.canRespond()) {
      disconnect("the client has hung up, and its publish is dropped");
    } else {
      finishSilently();
    }
  }

  /** Says where one of the call's batches has gone, so that the connection can follow. */
  public void publishedTo(long partitionId) {
    connection.publishedTo(partitionId);
  }

  /** Whether the answer to a publish must tell its client to wait. */
  public boolean isThrottled() {
    return connection.quota().throttleMillis() > 0;
  }

  /** Charges a fetch's response to the user's quota, and returns its throttle time in ms. */
  public int chargeFetched(int frameBytes) {
    return connection.quota().fetched(frameBytes);
  }

  /**
   * Whether the controller has confirmed this node's metadata since the request was read. Only then
   * may the answer say that something does not exist.
   */
  public boolean isMetadataConfirmed() {
    return metadataConfirmed;
  }

  /** Runs {@code then} once {@link #isMetadataConfirmed}, or after a short wait. */
  public void awaitConfirmation(Runnable then) {
    confirmations()
        .await(
            isConfirmed -> {
              metadataConfirmed = isConfirmed;
              attempt(then);
            });
  }

  public boolean isAnswered() {
    return answered;
  }

  void reply(ApiMessage response, short version) {
    if (!answered) {
      answered = true;
      if (audit != null) {
        audit.auditor.answered(response, audit.isRecorded);
      }
      ByteBuf frame = connection.canRespond() ? tryEncode(response, version) : null;
      if (frame == null) {
        finishSilently();
      } else {
        answerWith(
            frame, refusedInDoubt != null && connection.shared.dispatcher.isDenial.test(response));
      }
    }
  }

  private void denyOnceConfirmed(ByteBuf frame, List<Right> refused) {
    answered = true;
    int bytes = frame.readableBytes();
    connection.shared.responseBudget.charge(bytes);
    Consumer<Boolean> end =
        isFinal -> {
          connection.shared.responseBudget.charge(-bytes);
          if (isFinal) {
            finishWith(frame);
          } else {
            frame.release();
            disconnect("a refusal of its request could not be confirmed with the controller");
          }
        };
    confirmations()
        .ofRefusal(
            () ->
                refused.stream().noneMatch(right -> right.isAmong(rights()))
                    && !rights().hasLapsed(),
            end);
  }

  private @Nullable ByteBuf tryEncode(ApiMessage response, short version) {
    try {
      ConnectionQuota.tell(
          response,
          version,
          isOnConnection() ? connection.quota().throttleMillis() : throttleMillis);
      return Frames.encode(this::allocateAnswer, correlationId, response, version);
    } catch (NoRoomException _) {
      connection.close("there was no room for a large answer");
    } catch (RuntimeException e) {
      tellConnection(() -> connection.onFailure(e));
    }
    return null;
  }

  boolean hasRoomForAnswer(int bytes) {
    return connection.shared.responseBudget.hasRoomForAnswer(bytes);
  }

  private ByteBuf allocateAnswer(int bytes) {
    if (!connection.shared.responseBudget.mayEncode(bytes)) {
      throw new NoRoomException();
    }
    return allocator().ioBuffer(bytes);
  }

  private void finishWith(@Nullable ByteBuf frame) {
    answered = true;
    refusedInDoubt = null;
    if (audit != null && !audit.isFinished) {
      audit.isFinished = true;
      connection.unansweredChanges--;
    }
    forgetRequest();
    if (isOnConnection()) {
      connection.finish(this, frame);
    } else {
      sendToConnection(frame);
    }
  }

  /** The response is charged on its way too, since many may be made before any arrives. */
  private void sendToConnection(@Nullable ByteBuf frame) {
    int bytes = frame == null ? 0 : frame.readableBytes();
    connection.shared.throttles.get().spendOnAnswer(bytes);
    connection.shared.responseBudget.charge(bytes);
    tellConnection(
        () -> {
          connection.finish(this, frame);
          connection.shared.responseBudget.charge(-bytes);
        });
  }

  /** Runs a later step of the request. As at its start, an exception closes the connection. */
  public void attempt(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      fail(e);
    }
  }

  /** The request could not be started. */
  void fail(Exception cause) {
    tellConnection(() -> connection.onFailure(cause));
    finishSilently();
  }

  /** May be called on any thread. The frame must be passed to {@link #reply(ByteBuf)}. */
  ByteBuf encode(ApiMessage response) {
    return Frames.encode(connection.allocator()::ioBuffer, correlationId(), response, version());
  }

  /** For an API that encodes its own response. */
  public ByteBufAllocator allocator() {
    return connection.allocator();
  }

  /** Answers with a whole frame, from its length on, and takes ownership of it. */
  public void reply(ByteBuf frame) {
    answerWith(frame, true);
  }

  private void answerWith(ByteBuf frame, boolean mayDeny) {
    if (mayHaveLeftOut() && rights().hasLapsed()) {
      frame.release();
      disconnect("its credential has expired, or has been revoked");
    } else if (mayDeny && refusedInDoubt != null) {
      denyOnceConfirmed(frame, refusedInDoubt);
    } else {
      finishWith(frame);
    }
  }

  /** Two lists leave out what the client may not see, and do not ask {@link #may}. */
  private boolean mayHaveLeftOut() {
    return refusedInDoubt != null
        || api == ApiKeys.METADATA
        || api == ApiKeys.DESCRIBE_SHARE_GROUP_OFFSETS;
  }

  /** Ends a call to which the client expects no answer. */
  public void finishSilently() {
    finishWith(null);
  }

  /** Ends the call by closing its connection, with no answer. The reason goes in the log. */
  public void disconnect(String reason) {
    connection.logClose(reason);
    tellConnection(connection::dispose);
    finishSilently();
  }

  /** Undoes {@link #holdLaterRequests}. */
  public void releaseLaterRequests() {
    if (isOnConnection()) {
      connection.release(this);
    } else {
      connection.socket().post(() -> connection.release(this));
    }
  }

  /** Says that the client awaits no answer, and so may hang up with requests still to start. */
  public void expectHangUp() {
    connection.outliveClient();
  }

  /**
   * Says whether one of the call's batches was refused, in which case the connection is throttled.
   */
  public void published(boolean refused) {
    connection.published(refused);
  }

  /**
   * The bytes of the request that stay in memory while this call holds up later requests. Only a
   * publish keeps any: its batches.
   */
  int keptBytes() {
    return api == ApiKeys.PRODUCE ? frameBytes : 0;
  }

  public int correlationId() {
    return correlationId;
  }

  /** Called on the connection's loop. */
  @Override
  void interrupt() {
    if (isOnConnection()) {
      runOnInterrupt();
    } else if (!isFinished()) {
      loop.execute(this::runOnInterrupt);
    }
  }

  private void runOnInterrupt() {
    Runnable task = onInterrupt;
    onInterrupt = null;
    if (task != null && !answered) {
      task.run();
      forgetRequest();
    }
  }
}
