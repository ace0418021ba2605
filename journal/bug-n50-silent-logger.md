# N50: A node that works never says that it is listening

**Found by** `ChaosIT`, once.

**How it showed.** A restarted node replicated for two minutes, and other classes wrote to its log, but none of `Server`'s lines came. The test waited for one of them in vain.

**Cause.** It is inferred, and was not reproduced. Two threads load classes at a start. A logger that is asked for just as the other thread finishes setting SLF4J up can be left with nothing to write to.

**Fix.** The logging is set up before the second thread starts.

**Test.** None that fails without the fix, since the window is within SLF4J.

**Cost.** Not measured. That work no longer overlaps the rest of a start.
