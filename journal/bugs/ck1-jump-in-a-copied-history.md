# CK1: The simulator took a copied jump for a wrong read

**Found by** a model that ran `RandomRivalsTest` with seeds 1 to 200. Seed 75 broke `GAP_FREE_PREFIX`.

A spare had copied its history, which ended in a recovery's jump of offsets. A copy leaves out empty batches, and ends with one placeholder.
So a read gave the last message before the jump, and then an empty batch at the jump's end. It passed over no message.

The check knew such a batch only below the stream's start, or in a compacted stream. It now takes one for any jump, and still fails if it has a record, or passes over an offset that is not in a jump.
The product is unchanged. Seed 75 is now among the test's seeds.

**Wrong guesses:** a read from a rival's log, and the migration that fills holes from level 1.
