package dev.keelson.chaos.queue;

import dev.keelson.chaos.queue.QueueRecord.Verb;
import java.util.concurrent.ThreadLocalRandom;

/** What a job does to its worker. Its value begins with one of these names. */
enum Plan {
  /** It is accepted, though now and then only after a release. */
  GOOD,
  /** It is always released. */
  FAILING,
  INVALID,
  /** It kills each worker that takes it. */
  POISON;

  static String newJob(long number) {
    int draw = ThreadLocalRandom.current().nextInt(1_000);
    Plan plan = draw < 1 ? POISON : draw < 20 ? FAILING : draw < 40 ? INVALID : GOOD;
    return plan + "-" + number;
  }

  static boolean kills(String job) {
    return job.startsWith(POISON.name());
  }

  static Verb verbFor(String job) {
    if (job.startsWith(INVALID.name())) {
      return Verb.REJECT;
    }
    return job.startsWith(FAILING.name()) || oneIn(20) ? Verb.RELEASE : Verb.ACCEPT;
  }

  static boolean oneIn(int times) {
    return ThreadLocalRandom.current().nextInt(times) == 0;
  }
}
