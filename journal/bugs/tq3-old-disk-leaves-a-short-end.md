# TQ3: A stream whose only disk went back leaves too low an end

**Found by** a tester, a model, who tried to break [TJ3's fix](tj3-lost-disk-leaves-no-end.md).

**How it showed.** The only replica went back from 100 messages to 10. The stream was deleted and made again at 10, and a reader at 100 skipped 90 messages.

**Cause.** Any log with an entry was trusted to know the end.

**Fix.** A replica knows the end only if its log names it as a member. A disk that is new, or has gone back, has another name.

**Test.** `NamesakeTest.namesakeBeginsBeyondAnEndThatItsOnlyDiskHasForgotten`.
