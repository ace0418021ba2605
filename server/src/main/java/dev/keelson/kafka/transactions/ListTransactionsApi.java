package dev.keelson.kafka.transactions;

import static java.util.Objects.requireNonNullElse;

import com.google.re2j.Pattern;
import dev.keelson.group.assignor.TopicPattern;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.transaction.TransactionReply;
import dev.keelson.transaction.TransactionReply.Description;
import dev.keelson.transaction.TransactionRequest;
import dev.keelson.transaction.Transactions;
import java.security.Signature;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * Lists the IDs of the partitions that this node is known to lead. A client asks every node, and
 * joins the lists.
 *
 * @param matcher runs clients' patterns, which can take seconds, or all of a thread's stack
 */
record ListTransactionsApi(TransactionRelay relay, Executor matcher)
    implements Api<ListTransactionsRequestData> {
  /** Bounds the time for which one request's pattern can keep those of others waiting. */
  private static final long MAX_MATCH_STEPS = 500_000_000;

  @Override
  public Signature<ListTransactionsRequestData> signature() {
    return new Signature<>(ApiKeys.LIST_TRANSACTIONS, 0, 2, ListTransactionsRequestData::new);
  }

  @Override
  public long extraWeightBytes(ListTransactionsRequestData request) {
    return TopicPattern.weightBytes(request.transactionalIdPattern());
  }

  @Override
  public void handle(Call call, ListTransactionsRequestData request) {

    var response = new ListTransactionsResponseData();
    request.stateFilters().stream()
        .filter(state -> TransactionState.parse(state) == TransactionState.UNKNOWN)
        .forEach(response.unknownStateFilters()::add);
    List<Integer> listed = relay.transactions().listedPartitions();
    if (listed == null) {
      call.reply(response.setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code()));
      return;
    }

    String regex = requireNonNullElse(request.transactionalIdPattern(), "");
    Pattern pattern;
    try {
      pattern = regex.isEmpty() ? null : TopicPattern.compile(regex);
    } catch (IllegalArgumentException refused) {
      call.reply(response.setErrorCode(Errors.INVALID_REGULAR_EXPRESSION.code()));
      return;
    }
    new Listing(call, listed, filterOf(call, request), pattern, response).listAfter("");
  }

  private Predicate<Description> filterOf(Call call, ListTransactionsRequestData request) {
    Set<String> states = new HashSet<>(request.stateFilters());
    Set<Long> producerIds = new HashSet<>(request.producerIdFilters());
    long nowMillis = relay.loop().wallMillis();
    return each ->
        (states.isEmpty() || states.contains(each.state()))
            && (producerIds.isEmpty() || producerIds.contains(each.transaction().producerId()))
            && (request.durationFilter() < 0
                || (each.beganMillis() >= 0
                    && nowMillis - each.beganMillis() > request.durationFilter()))
            && call.may(AclOperation.DESCRIBE, ResourceType.TRANSACTIONAL_ID, each.id());
  }

  /** One request. It has one page of IDs under way at a time. */
  private final class Listing {
    private final Call call;
    private final Queue<Integer> led;
    private final Predicate<Description> isWanted;
    private final @Nullable Pattern pattern;
    private final ListTransactionsResponseData response;
    private long matchSteps;
    private long listedBytes;
    private long reservedBytes;

    Listing(
        Call call,
        List<Integer> led,
        Predicate<Description> isWanted,
        @Nullable Pattern pattern,
        ListTransactionsResponseData response) {
      this.call = call;
      this.led = new ArrayDeque<>(led);
      this.isWanted = isWanted;
      this.pattern = pattern;
      this.response = response;
    }

    void listAfter(String id) {
      if (led.isEmpty()) {
        call.reply(response);
      } else {
        relay.send(
            call, Errors.NONE, new TransactionRequest.ListAfter(led.element(), id), this::onPage);
      }
    }

    private void onPage(TransactionReply page) {
      List<Description> wanted = page.descriptions().stream().filter(isWanted).toList();
      long moreBytes = Math.max(0, listedBytes + bytesOf(wanted) - reservedBytes);
      if (page.error() != Errors.NONE || !call.reserve(moreBytes)) {
        fail(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        return;
      }
      reservedBytes += moreBytes;
      boolean isLast = page.descriptions().size() < Transactions.IDS_PER_PAGE;
      if (isLast) {
        led.remove();
      }
      String next = isLast ? "" : page.descriptions().getLast().id();
      if (pattern == null || wanted.isEmpty()) {
        add(wanted, next);
      } else {
        addMatches(pattern, wanted, next);
      }
    }

    private void addMatches(Pattern sought, List<Description> wanted, String next) {
      matchSteps +=
          sought.programSize() * wanted.stream().mapToLong(each -> each.id().length()).sum();
      if (matchSteps > MAX_MATCH_STEPS) {
        fail(Errors.INVALID_REGULAR_EXPRESSION);
        return;
      }
      matcher.execute(
          () -> {
            try {
              List<Description> found =
                  wanted.stream().filter(each -> sought.matches(each.id())).toList();
              call.loop().execute(() -> call.attempt(() -> add(found, next)));
            } catch (RuntimeException | StackOverflowError _) {
              call.loop().execute(() -> fail(Errors.INVALID_REGULAR_EXPRESSION));
            }
          });
    }

    private void add(List<Description> found, String next) {
      listedBytes += bytesOf(found);
      for (Description each : found) {
        response
            .transactionStates()
            .add(
                new ListTransactionsResponseData.TransactionState()
                    .setTransactionalId(each.id())
                    .setProducerId(each.transaction().producerId())
                    .setTransactionState(each.state()));
      }
      listAfter(next);
    }

    private static long bytesOf(List<Description> some) {
      return some.stream().mapToLong(each -> 128 + 3L * each.id().length()).sum();
    }

    private void fail(Errors error) {
      call.reply(new ListTransactionsResponseData().setErrorCode(error.code()));
    }
  }
}
