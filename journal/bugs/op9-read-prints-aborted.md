# OP9: `recover --read` prints aborted messages

**Found by** a tester, a model, on 0.4.0.

**How it showed.** Aborted messages came out like committed ones, and markers as binary lines.

**Cause.** The command printed every record of a file.

**Fix.** It first collects the markers of all its files. It prints what they leave undecided, since the file may be the only copy, and says so.

**Cost.** It reads each file twice.

**Test.** `SetAsidePrinterTest`.
