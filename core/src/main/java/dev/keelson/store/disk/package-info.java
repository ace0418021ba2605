/**
 * The store's access to the outside: a folder of files ({@code Disk}) and the threads that may
 * block on them ({@code DiskQueue}). {@code FileDisk} and {@code DiskThreads} are the real ones,
 * {@code FaultyDisk} makes a real disk slow on command, and the simulator has its own.
 *
 * <p>A loop gives jobs to {@code DiskWorkers}. A job calls {@code Disk} on a disk thread, and its
 * result is handled on that loop.
 */
@NullMarked
package dev.keelson.store.disk;

import org.jspecify.annotations.NullMarked;
