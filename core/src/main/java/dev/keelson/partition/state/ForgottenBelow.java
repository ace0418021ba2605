package dev.keelson.partition.state;

/**
 * Which producers a partition has dropped from memory: those whose last message is below the offset
 * for their kind. Their batches are still in the log until retention removes them.
 *
 * @param issued for producers whose ID a node gave out
 * @param selfNamed for producers that chose their own ID, which are never dropped sooner
 */
public record ForgottenBelow(long issued, long selfNamed) {
  public static final ForgottenBelow NOBODY = both(0);

  public static ForgottenBelow both(long offset) {
    return new ForgottenBelow(offset, offset);
  }

  public long of(boolean isSelfNamed) {
    return isSelfNamed ? selfNamed : issued;
  }

  public boolean exceeds(ForgottenBelow other) {
    return issued > other.issued || selfNamed > other.selfNamed;
  }

  ForgottenBelow max(ForgottenBelow other) {
    return new ForgottenBelow(Math.max(issued, other.issued), Math.max(selfNamed, other.selfNamed));
  }

  ForgottenBelow atMost(long offset) {
    return new ForgottenBelow(Math.min(issued, offset), Math.min(selfNamed, offset));
  }
}
