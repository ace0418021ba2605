package dev.keelson.mqtt.publish;

import static java.util.Objects.requireNonNull;

import dev.keelson.access.Accounts;
import dev.keelson.access.Claim;
import dev.keelson.access.Identity;
import dev.keelson.door.FrontDoor;
import dev.keelson.door.Numbering;
import dev.keelson.loop.Loop;
import dev.keelson.mqtt.state.StateReply;
import dev.keelson.mqtt.topic.ApplicationMessage;
import dev.keelson.mqtt.topic.Destination;
import dev.keelson.mqtt.topic.KnownRules;
import dev.keelson.mqtt.topic.ReasonCode;
import dev.keelson.mqtt.topic.TopicMap;
import dev.keelson.mqtt.will.WillPublisher;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the wills of the sessions that this node keeps. The client's node has sealed each with
 * all that is needed, and the client's rights are judged again now.
 */
public final class Wills implements WillPublisher {
  private final Inflow.Shared inflows;
  private final FrontDoor door;
  private final KnownRules rules;
  private final @Nullable Accounts accounts;

  /** {@code accounts} is null on a node that asks nobody to sign in. */
  public Wills(
      Inflow.Shared inflows, FrontDoor door, KnownRules rules, @Nullable Accounts accounts) {
    this.rules = rules;
    this.inflows = inflows;
    this.door = door;
    this.accounts = accounts;
  }

  public static ByteBuffer seal(MqttUser user, Destination to, ApplicationMessage message) {
    var out = new Encoder();
    Claim claim = user.identity() == null ? null : user.identity().claim();
    message
        .write(to.write(out))
        .text(user.address())
        .tagged(1, claim, null, each -> each.write(out));
    return ByteBuffer.wrap(out.end().toArray());
  }

  private record Opened(
      Destination to, ApplicationMessage message, String address, @Nullable Claim claim) {
    Opened placedBy(TopicMap list) {
      Destination place = requireNonNull(list.destinationOf(message.topic()));
      return new Opened(
          place, list.withTopic(message.without(ApplicationMessage.TOPIC), place), address, claim);
    }

    static Opened of(ByteBuffer sealed) {
      var in = new Decoder(sealed);
      return in.end(
          new Opened(
              Destination.read(in),
              ApplicationMessage.read(in),
              in.text(),
              in.tagged(1, () -> Claim.read(in))));
    }
  }

  @Override
  public Target targetOf(ByteBuffer sealed) {
    Opened will = Opened.of(sealed);
    String stream = will.to().stream();
    long signer = will.claim() == null ? 0 : will.claim().publishedKey();
    return new Target(
        will.message().topic(),
        stream + "/" + door.partitionFor(stream, will.to().keyBytes()) + "/" + signer);
  }

  @Override
  public void publish(ByteBuffer sealed, long fence, Consumer<Result> done) {
    Opened accepted = Opened.of(sealed);
    // Subscribers no longer look where rules that have been given up would put it.
    Opened will =
        rules
            .history()
            .successorFor(accepted.message().topic(), accepted.to())
            .map(accepted::placedBy)
            .orElse(accepted);
    Claim claim = will.claim();
    Loop loop = inflows.loops().current();
    Consumer<Result> later = result -> loop.execute(() -> done.accept(result));
    // The credential was good when the will was accepted. Only a revocation takes that back.
    Identity sender =
        claim == null || accounts == null ? null : accounts.identify(claim.withoutExpiry());
    if (accounts != null && claim == null) {
      later.accept(Result.SETTLED); // The cluster has been secured since.
    } else if (accounts != null && claim != null && accounts.isKeyInDoubt(claim)) {
      later.accept(Result.NOT_STORED);
    } else if (sender != null && sender.isRevoked()) {
      door.confirmations()
          .ofRefusal(
              sender::isRevoked,
              isFinal -> later.accept(isFinal ? Result.SETTLED : Result.NOT_STORED));
    } else {
      var user = new MqttUser(sender, will.address());
      new Attempt(user, fence, later).inflow.add(0, will.message(), will.to(), Numbering.NONE);
    }
  }

  /** Stands in for the connection that has gone. */
  private final class Attempt implements Inflow.Owner {
    final Inflow inflow;
    private final Loop loop = inflows.loops().current();
    private final StateReply.Standing standing;
    private final Consumer<Result> done;
    private Result failure = Result.NOT_STORED;

    Attempt(MqttUser user, long fence, Consumer<Result> done) {
      this.done = done;
      standing = new StateReply.Standing(fence, List.of());
      inflow = new Inflow(inflows, door.connect(false), user, this);
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(task);
    }

    @Override
    public void onAnswer(int packetId, ApplicationMessage will, ReasonCode reason) {
      if (reason.equals(ReasonCode.BUSY) || reason.equals(ReasonCode.NO_ROOM)) {
        onStuck(reason);
      } else {
        done.accept(Result.SETTLED);
      }
    }

    @Override
    public void onStuck(ReasonCode reason) {
      done.accept(inflow.isInDoubt() ? Result.IN_DOUBT : failure);
    }

    @Override
    public void onRoom() {}

    @Override
    public StateReply.Standing standing() {
      return standing;
    }

    @Override
    public void checkStanding(long refusedFence, Consumer<Boolean> holdsSession) {
      failure = Result.SUPERSEDED;
      execute(() -> holdsSession.accept(false));
    }

    @Override
    public boolean isWill() {
      return true;
    }
  }
}
