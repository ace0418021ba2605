# QX4 and QX5: A changed password stopped a node, or was called a missing right

A model found both on real processes, testing the fix of CS4. No release had QX4.

**Seen.** A user's password was changed while that user asked about a queue, or waited for a 403. The node stopped at once (QX4). A read that had been waiting still got 403, though its user kept the right (QX5).

**Cause.** CS4's fix made `Exchange.may` throw a 401. Two callers ask it outside a route's steps, where an exception stops the node. A read's last check replaced any answer with 403.

**Fix.** `may` only answers again. Where a refusal is sent, it becomes 401 if the credential has lapsed.

**Test.** `LapsedCredentialTest`. **Cost:** none.
