package dev.keelson.chaos.mqtt;

import dev.keelson.chaos.Verdict;

/** Holds a record against some of the promises. The same record always gets the same verdict. */
abstract class Judge {
  final Ledger ledger;
  final MqttRecord record;
  final Verdict verdict;

  Judge(Ledger ledger, Verdict verdict) {
    this.ledger = ledger;
    this.record = ledger.record;
    this.verdict = verdict;
  }

  static Verdict check(MqttRecord record) {
    var ledger = new Ledger(record);
    var verdict = new Verdict();
    new PublishJudge(ledger, verdict).judge();
    new DeliveryJudge(ledger, verdict).judge();
    new WillJudge(ledger, verdict).judge();
    new RetainedJudge(ledger, verdict).judge();
    return verdict;
  }

  abstract void judge();

  /** {@code docs/recovery.md} and {@code docs/backup.md} say what goes back. */
  final void breachUnless(boolean isWithinALoss, MqttPromise promise, String evidence) {
    if (isWithinALoss) {
      verdict.excuse(promise + " within an accepted loss");
    } else {
      verdict.breach(promise, evidence);
    }
  }
}
