package dev.keelson.kafka.groups;

import dev.keelson.group.GroupReply;
import dev.keelson.group.Groups;
import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.loop.Loop;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;

/**
 * Lists the groups that this node coordinates, and that the client may see. Any user may ask, and
 * the work depends on the number of groups and not on the request. So the node lists one partition
 * at a time, for one request at a time.
 */
final class ListGroupsApi implements Api<ListGroupsRequestData> {
  private final Loop loop;
  private final Groups groups;

  /** At most one for each connection. The first is being served. */
  private final Queue<Listing> listings = new ArrayDeque<>();

  ListGroupsApi(Loop loop, Groups groups) {
    this.loop = loop;
    this.groups = groups;
  }

  @Override
  public Signature<ListGroupsRequestData> signature() {
    return new Signature<>(ApiKeys.LIST_GROUPS, 0, 5, ListGroupsRequestData::new);
  }

  @Override
  public void handle(Call call, ListGroupsRequestData request) {
    call.holdLaterRequests();
    listings.add(new Listing(call, request));
    if (listings.size() == 1) {
      listings.element().proceed();
    }
  }

  private static Predicate<String> filterOf(List<String> allowed) {
    var values = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    values.addAll(allowed);
    return value -> values.isEmpty() || values.contains(value);
  }

  private final class Listing {
    private final Call call;
    private final Predicate<String> wantsState;
    private final Predicate<String> wantsType;
    private final Iterator<Long> partitionIds;
    private final ListGroupsResponseData response = new ListGroupsResponseData();

    Listing(Call call, ListGroupsRequestData request) {
      this.call = call;
      partitionIds =
          groups.listedPartitions(call.client().has(Quirk.MERGES_GROUP_LISTS)).iterator();
      wantsState = filterOf(request.statesFilter());
      wantsType = filterOf(request.typesFilter());
    }

    void proceed() {
      if (partitionIds.hasNext() && !call.isAbandoned()) {
        groups.list(
            partitionIds.next(),
            call.version(),
            GroupReply.to(
                this::merge, error -> new ListGroupsResponseData().setErrorCode(error.code())));
        return;
      }
      if (!groups.isEveryPartitionListed()) {
        response.setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
      }
      call.reply(response);
      loop.schedule(
          0,
          () -> {
            listings.remove();
            if (!listings.isEmpty()) {
              listings.element().proceed();
            }
          });
    }

    private void merge(ListGroupsResponseData some) {
      if (some.errorCode() == Errors.NONE.code() && CoordinatorRelay.mayKeep(call, some)) {
        some.groups().stream().filter(this::shows).forEach(response.groups()::add);
      } else {
        // Unlike NOT_COORDINATOR, this makes a client ask the same node again.
        response.setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
      }
      loop.schedule(0, this::proceed);
    }

    private boolean shows(ListedGroup group) {
      return wantsState.test(group.groupState())
          && wantsType.test(group.groupType())
          && (call.mayOnCluster(AclOperation.DESCRIBE)
              || call.may(AclOperation.DESCRIBE, ResourceType.GROUP, group.groupId()));
    }
  }
}
