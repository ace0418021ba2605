package dev.keelson.chaos;

/** A time throughout which the only fault was one slow or frozen disk. */
public record SlowDisk(long fromNanos, long untilNanos) {}
