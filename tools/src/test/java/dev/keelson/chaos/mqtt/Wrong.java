package dev.keelson.chaos.mqtt;

import static dev.keelson.chaos.mqtt.MqttPromise.DELIVERED_ONCE;
import static dev.keelson.chaos.mqtt.MqttPromise.DELIVERY_ORDER;
import static dev.keelson.chaos.mqtt.MqttPromise.NOTHING_INVENTED;
import static dev.keelson.chaos.mqtt.MqttPromise.NO_FALSE_REFUSAL;
import static dev.keelson.chaos.mqtt.MqttPromise.NO_FALSE_WILL;
import static dev.keelson.chaos.mqtt.MqttPromise.NO_GAP;
import static dev.keelson.chaos.mqtt.MqttPromise.NO_MAJORITY_NO_ANSWER;
import static dev.keelson.chaos.mqtt.MqttPromise.NO_REPLAY;
import static dev.keelson.chaos.mqtt.MqttPromise.RETAINED_IS_LATEST;
import static dev.keelson.chaos.mqtt.MqttPromise.SAVED_STAYS;
import static dev.keelson.chaos.mqtt.MqttPromise.SESSION_STAYS;
import static dev.keelson.chaos.mqtt.MqttPromise.STORED_ONCE;
import static dev.keelson.chaos.mqtt.MqttPromise.TOPIC_ORDER;
import static dev.keelson.chaos.mqtt.MqttPromise.WILL_ORDER;
import static dev.keelson.chaos.mqtt.MqttPromise.WILL_PUBLISHED;

import dev.keelson.chaos.mqtt.MqttRecord.Mode;

/** Wrongs to plant in a sound record, each with the promise that must then be found broken. */
enum Wrong {
  LOST_AT_QOS_1(SAVED_STAYS),
  LOST_WITH_A_NUMBER(SAVED_STAYS),
  LOST_AT_QOS_2(SAVED_STAYS),
  SAVED_WITH_NO_MAJORITY(NO_MAJORITY_NO_ANSWER),
  TWICE_AT_QOS_0(STORED_ONCE),
  TWICE_WITH_A_NUMBER(STORED_ONCE),
  TWICE_AT_QOS_2(STORED_ONCE),
  OVERTAKEN_AT_QOS_1(TOPIC_ORDER),
  OVERTAKEN_AT_QOS_2(TOPIC_ORDER),
  GARBLED_IN_THE_STREAM(NOTHING_INVENTED),
  DELIVERED_BUT_NOT_STORED(NOTHING_INVENTED),
  FALSE_GAP(NO_FALSE_REFUSAL),
  FALSE_TAKEOVER(NO_FALSE_REFUSAL),
  LOST_SESSION(SESSION_STAYS),
  SKIPPED_IN_A_LASTING_SESSION(NO_GAP),
  SKIPPED_IN_A_BRIEF_SESSION(NO_GAP),
  SKIPPED_IN_A_SHARE(NO_GAP),
  REPLAYED(NO_REPLAY),
  DELIVERED_LATE(DELIVERY_ORDER),
  DELIVERED_TWICE(DELIVERED_ONCE),
  STALE_RETAINED_MESSAGE(RETAINED_IS_LATEST),
  LOST_RETAINED_MESSAGE(RETAINED_IS_LATEST),
  WILL_NOT_RETAINED(RETAINED_IS_LATEST),
  LOST_WILL(WILL_PUBLISHED),
  LOST_WILL_WITH_A_DELAY(WILL_PUBLISHED),
  WILL_AFTER_A_DISCONNECT(NO_FALSE_WILL),
  WILL_AFTER_A_RETURN(NO_FALSE_WILL),
  WILL_BEFORE_ITS_DELAY(NO_FALSE_WILL),
  WILL_AFTER_THE_NEXT_MESSAGE(WILL_ORDER),
  MESSAGE_AFTER_ITS_WILL(WILL_ORDER);

  final MqttPromise broken;

  Wrong(MqttPromise broken) {
    this.broken = broken;
  }

  /** A copy with this wrong in it, or an unchanged one if the record has no place for that. */
  MqttRecord plantedIn(MqttRecord sound) {
    MqttRecord copy = sound.copy();
    var forger = new Forger(copy);
    switch (this) {
      case LOST_AT_QOS_1 -> forger.lose(Mode.AT_LEAST_ONCE);
      case LOST_WITH_A_NUMBER -> forger.lose(Mode.NUMBERED);
      case LOST_AT_QOS_2 -> forger.lose(Mode.EXACTLY_ONCE);
      case SAVED_WITH_NO_MAJORITY -> forger.freezeDisks();
      case TWICE_AT_QOS_0 -> forger.storeTwice(Mode.AT_MOST_ONCE);
      case TWICE_WITH_A_NUMBER -> forger.storeTwice(Mode.NUMBERED);
      case TWICE_AT_QOS_2 -> forger.storeTwice(Mode.EXACTLY_ONCE);
      case OVERTAKEN_AT_QOS_1 -> forger.storeLast(Mode.AT_LEAST_ONCE);
      case OVERTAKEN_AT_QOS_2 -> forger.storeLast(Mode.EXACTLY_ONCE);
      case GARBLED_IN_THE_STREAM -> forger.garble();
      case DELIVERED_BUT_NOT_STORED -> forger.deliverUnsaved();
      case FALSE_GAP -> forger.tellOfAGap();
      case FALSE_TAKEOVER -> forger.tellOfATakeover();
      case LOST_SESSION -> forger.loseSession();
      case SKIPPED_IN_A_LASTING_SESSION -> forger.skip(Subscriber.Kind.LASTING);
      case SKIPPED_IN_A_BRIEF_SESSION -> forger.skip(Subscriber.Kind.BRIEF);
      case SKIPPED_IN_A_SHARE -> forger.skip(Subscriber.Kind.SHARED);
      case REPLAYED -> forger.replay();
      case DELIVERED_LATE -> forger.deliverLast(true);
      case DELIVERED_TWICE -> forger.deliverLast(false);
      case STALE_RETAINED_MESSAGE -> forger.showStaleRetained();
      case LOST_RETAINED_MESSAGE -> forger.loseRetained();
      case WILL_NOT_RETAINED -> forger.retainInPlaceOfWill();
      case LOST_WILL -> forger.loseWill(false);
      case LOST_WILL_WITH_A_DELAY -> forger.loseWill(true);
      case WILL_AFTER_A_DISCONNECT -> forger.publishCancelledWill(true);
      case WILL_AFTER_A_RETURN -> forger.publishCancelledWill(false);
      case WILL_BEFORE_ITS_DELAY -> forger.hastenWill();
      case WILL_AFTER_THE_NEXT_MESSAGE -> forger.storeLast(Mode.WILL);
      case MESSAGE_AFTER_ITS_WILL -> forger.repeatAfterWill();
    }
    return copy;
  }
}
