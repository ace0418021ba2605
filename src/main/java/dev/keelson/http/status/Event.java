package dev.keelson.http.status;

import dev.keelson.peer.DiskReport.Fitness;
import dev.keelson.stream.StreamEvent;

/**
 * A burst of like things that happened on one node. Ages are used in place of times, so that the
 * nodes' clocks need not agree.
 *
 * @param count how many streams it concerned; 1 for a change of the disk
 * @param other the other node concerned, or -1 if there were several or none
 * @param ageMillis how long ago it began
 */
public record Event(
    Kind kind, int node, int other, int count, long ageMillis, long durationMillis) {

  /** Those of {@link StreamEvent.Kind}, and the disk's. The ordinal is sent. */
  public enum Kind {
    ELECTED,
    HANDED_OFF,
    HANDED_BACK,
    HANDED_OVER,
    LOST_QUORUM,
    CATCH_UP_BEGAN,
    CATCH_UP_ENDED,
    DAMAGE_FOUND,
    REPAIRED,
    STARTED,
    DISK_SLOW,
    DISK_FULL,
    DISK_RECOVERED,
    /** A neighbour is now believed to be down. */
    LOST_CONTACT;

    static Kind of(StreamEvent.Kind kind) {
      return switch (kind) {
        case ELECTED -> ELECTED;
        case HANDED_OFF -> HANDED_OFF;
        case HANDED_BACK -> HANDED_BACK;
        case HANDED_OVER -> HANDED_OVER;
        case LOST_QUORUM -> LOST_QUORUM;
        case CATCH_UP_BEGAN -> CATCH_UP_BEGAN;
        case CATCH_UP_ENDED -> CATCH_UP_ENDED;
        case DAMAGE_FOUND -> DAMAGE_FOUND;
        case REPAIRED -> REPAIRED;
      };
    }

    static Kind ofDisk(Fitness fitness) {
      return switch (fitness) {
        case SLOW -> DISK_SLOW;
        case FULL -> DISK_FULL;
        case FIT, RECOVERING, LEAVING -> DISK_RECOVERED;
      };
    }
  }
}
