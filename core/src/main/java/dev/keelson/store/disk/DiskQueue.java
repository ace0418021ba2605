package dev.keelson.store.disk;

import java.util.concurrent.Executor;

/** A disk thread. Jobs run one at a time, and complete, in the order given. */
public interface DiskQueue {
  /** Work for a disk thread. */
  interface Job {
    Completion run();
  }

  /** What is done once a job has finished. */
  interface Completion {
    void run(long tookNanos);
  }

  /** Makes a disk thread with the given name. */
  interface Factory {
    DiskQueue open(String name);
  }

  /** Any thread may call, and it never blocks. The completion is given to {@code completions}. */
  void submit(Job job, Executor completions);
}
