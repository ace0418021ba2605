# TC6: A deletion says "0 B" of an archived stream

**Found by** a tester, a model, after 0.4.0.

**How it showed.** `stream delete` asked whether to delete a stream with 0 B, whose messages were in the bucket.

**Cause.** It knows only the sizes on the leaders' disks.

**Fix.** The question names the archive too.

**Cost.** None that was seen.

It gives no size for the archive, since no interface has that figure. The size that it does give is that on the disks, as [the guide](../../docs/archive.md#what-is-kept-where) says.

**Test.** `OperatorIT` checks the question.
