package dev.keelson.store.disk;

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
  }

  /** Never blocks. */
  void submit(Job job);
}
