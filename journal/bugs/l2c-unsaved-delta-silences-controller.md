# L2c: A write that frozen disks cannot save silences the controller

**Found by** a model, as what the fix of L2 had left.

**How it showed.** A node rebooted just as most of the controller's disks froze. The controller then answered nobody until they thawed.

**Cause.** The record of that start was appended before the freeze showed, and every request waited behind the one delta in flight.

**Fix.** While that delta lacks a sound majority, the controller answers confirmations, and registrations that change nothing, from its committed metadata after a ReadIndex. No node has seen the delta, so they count as having come before it.

**Cost.** Such an answer waits up to 250 ms. A registration that was forwarded together with one that needs a write still waits with it.

**Test.** `RestartRuleTest.rebootJustAsTheControllersMajorityFreezesDoesNotSilenceIt`, `commandThatFrozenDisksCannotSaveKeepsNoNodeFromConfirmingItsMetadata`.
