# TM1: In a stream that was made again, HTTP's first page is always empty

**Found by** a tester, a model. N68's fix caused it.

**How it showed.** `from=start` gave no message and did not wait, though the stream had three.

**Cause.** The page held only the empty batch that spans the leading gap.

**Fix.** A page reads on past any offsets that have no message, as a search by time already did.

**Cost.** A page can take a second longer than its `wait`.

**Test.** `PositionTest.firstPageOfANamesakeHasItsFirstMessages`, which fails without the fix.
