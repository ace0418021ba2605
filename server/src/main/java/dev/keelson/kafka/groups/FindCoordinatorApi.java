package dev.keelson.kafka.groups;

import dev.keelson.cluster.metadata.Node;
import dev.keelson.group.Groups;
import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.routing.AbsentReplicas;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.kafka.transactions.TransactionRelay;
import dev.keelson.transaction.TransactionRequest;
import dev.keelson.transaction.Transactions;
import java.util.List;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Names the node to which the requests of a group, or of a transactional ID, should go. */
record FindCoordinatorApi(
    Groups groups, Transactions transactions, Routing routing, AbsentReplicas absent)
    implements Api<FindCoordinatorRequestData> {
  @Override
  public Signature<FindCoordinatorRequestData> signature() {
    return new Signature<>(ApiKeys.FIND_COORDINATOR, 0, 6, FindCoordinatorRequestData::new);
  }

  @Override
  public void handle(Call call, FindCoordinatorRequestData request) {

    boolean batched = call.version() >= 4;
    List<String> keys = batched ? request.coordinatorKeys() : List.of(request.key());
    Runnable answer =
        () -> {
          List<Coordinator> found =
              keys.stream().map(key -> find(call, request.keyType(), key)).toList();
          call.reply(
              batched
                  ? new FindCoordinatorResponseData().setCoordinators(found)
                  : single(found.getFirst()));
        };
    if (keys.stream().noneMatch(key -> errorFor(call, request.keyType(), key) == Errors.NONE)) {
      answer.run();
    } else if (isForTransactions(request.keyType())) {
      transactions.prepare(
          !batched && (needsGateway(call) || call.clientHas(Quirk.SKIPS_HANDSHAKE))
              ? () -> answerAfterAsking(call, request.key())
              : answer);
    } else {
      groups.prepare(answer);
    }
  }

  private Coordinator find(Call call, byte keyType, String key) {
    var result = new Coordinator().setKey(key).setNodeId(-1).setPort(-1);
    Errors error = errorFor(call, keyType, key);
    if (keyType != CoordinatorType.GROUP.id() && !isForTransactions(keyType)) {
      result.setErrorMessage(whyNotServed(keyType));
    }
    if (error != Errors.NONE) {
      return result.setErrorCode(error.code());
    }
    boolean isOfGroup = !isForTransactions(keyType);
    if (needsGateway(call)) {
      return naming(routing.node(routing.gatewayFor(call)), key);
    }
    Node guess =
        absent.guessCoordinator(
            call, isOfGroup ? groups.partitionOf(key) : transactions.partitionOf(key));
    if (guess != null) {
      return naming(guess, key);
    }
    return naming(isOfGroup ? groups.nodeFor(key) : transactions.nodeFor(key), key);
  }

  /**
   * kafkajs must send a transaction's first request, and its offsets, behind any write that it has
   * given up. So it needs one connection for them all. kafka-python has the same version.
   */
  private static boolean needsGateway(Call call) {
    return call.shows(Quirk.NEEDS_ONE_LEADER) && !call.clientHas(Quirk.SKIPS_HANDSHAKE);
  }

  /** While a transaction is open this node names itself: see {@link TransactionRelay#lookUp}. */
  private void answerAfterAsking(Call call, String id) {
    TransactionRelay.lookUp(
        transactions,
        call,
        new TransactionRequest.Describe(id, needsGateway(call)),
        described -> {
          Coordinator found;
          if (described.error() != Errors.NONE) {
            found = naming(null, id);
          } else if (described.openTransaction().isPresent()) {
            found = naming(transactions.selfUnlessLeaving(), id);
          } else {
            found = find(call, CoordinatorType.TRANSACTION.id(), id);
          }
          call.reply(single(found));
        });
  }

  private static Coordinator naming(@Nullable Node node, String key) {
    var result = new Coordinator().setKey(key).setNodeId(-1).setPort(-1);
    return node == null
        ? result.setErrorCode(Errors.COORDINATOR_NOT_AVAILABLE.code())
        : result.setNodeId(node.id()).setHost(node.kafka().bareHost()).setPort(node.kafka().port());
  }

  private boolean isForTransactions(byte keyType) {
    return keyType == CoordinatorType.TRANSACTION.id() && transactions.areOn();
  }

  private @Nullable String whyNotServed(byte keyType) {
    return keyType == CoordinatorType.TRANSACTION.id()
        ? transactions.whyOff()
        : "Keelson has no share groups.";
  }

  private Errors errorFor(Call call, byte keyType, String key) {
    if (isForTransactions(keyType)) {
      return call.may(AclOperation.DESCRIBE, ResourceType.TRANSACTIONAL_ID, key)
          ? Errors.NONE
          : Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
    } else if (keyType != CoordinatorType.GROUP.id()) {
      // The Java client shows the message with the first; librdkafka gives up only on the second.
      return call.client().has(Quirk.SHOWS_COORDINATOR_ERROR)
          ? Errors.INVALID_REQUEST
          : Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
    }
    return call.may(AclOperation.DESCRIBE, ResourceType.GROUP, key)
        ? Errors.NONE
        : Errors.GROUP_AUTHORIZATION_FAILED;
  }

  private static FindCoordinatorResponseData single(Coordinator found) {
    return new FindCoordinatorResponseData()
        .setErrorCode(found.errorCode())
        .setErrorMessage(found.errorMessage())
        .setNodeId(found.nodeId())
        .setHost(found.host())
        .setPort(found.port());
  }
}
