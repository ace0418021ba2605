package dev.keelson.store.disk;

import dev.keelson.loop.Lane;

/** A disk thread as the loop sees it. Jobs run one at a time, and complete, in the order given. */
public interface DiskQueue {
  /** Work for a disk thread. */
  interface Job {
    Completion run();
  }

  /** What the loop does once a job has finished. */
  interface Completion {
    void run(long tookNanos);
  }

  /** Makes a disk thread with the given name. */
  interface Factory {
    DiskQueue open(String name);

    /** As {@link #open(String)}, for a thread whose jobs complete in a lane. */
    default DiskQueue open(String name, Lane lane) {
      DiskQueue queue = open(name);
      return job ->
          queue.submit(
              () -> {
                Completion completion = job.run();
                return tookNanos -> lane.post(() -> completion.run(tookNanos));
              });
    }
  }

  /** Never blocks. */
  void submit(Job job);
}
