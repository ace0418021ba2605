# TM9: The console's reset of a group is refused on an idle connection

**Found by** a tester, a model, after `ConsoleIT` had failed once.

**How it showed.** The preview went by one connection, and the reset by one that had been idle since the group's last commit. It got 503.

**Cause.** A group's request is dated by its connection even with `If-Match`. Its tag is a hash of the offsets, which can come round again, so the tag alone cannot tell a late request.

**Fix.** The console sends a conditional change again after a 503, once for each connection that a browser keeps.

**Test.** `ConsoleIT.aGroupsOffsetIsResetAndItsConsumerReadsAgainFromThere` refuses the first attempt, and presses only once.
