# The console of 0.5.0 gives wrong answers

**Found by** a model that tried it in a browser.

| cause | how it showed | fix |
|---|---|---|
| What was not known was shown as nothing. | A search that lost its node found "no more". Partition 9 of three was empty. Publishers that waited were "no publishes". A dead node's events vanished. Live left messages out in silence. | Each is said. A search that is interrupted goes on from the same place. |
| What was shown went stale. | An earlier stream's messages stayed. A reset to the end skipped more than its preview. A second Save failed for ever. | The stream's id is compared. A reset sends the offsets that it showed, and takes a press of its own. After a 412 the dialog shows the present value, and takes its tag. |
| Text was taken for something else. | A right-to-left override turned a name round. UTF-8 inside a binary value was not found. | Such controls are shown by their codes, on every page. Bytes are decoded before the search. |
| An answer was not read. | An existing name seemed to be created. A 401 was "No answer". A deletion with an archive was "for good". | It is read. |

**Test.** `ConsoleAnswersIT`, `ConsoleAccessIT`.

**Left.** A node's events are kept only while the page stays open.
