# PK1: Damage in a packed file cost more than its block

**Found by** a tester, a model, before packing was released. The first two were found by reading, and shown only in the simulated store.

| how it showed | cause | fix |
|---|---|---|
| After one flipped bit in a set-aside file, none of its later entries could repair a recovery's survivor. | The search steps from header to header, and a bad block takes its headers with it. | It goes on at the next block that begins with an entry. |
| On a full disk, a zeroed sector in a slow partition's segment was never repaired. | A repair joins small blocks, and a large block was packed only if it halved. So text that shrinks by a third no longer fitted. | A repair packs for any gain. |
| On real nodes, a segment of 100 MB that had become zeros was repaired at 256 KB in 6 s, with one core busy. | Each job looks through all the damage for the next block. It did so twice, a byte at a time. | The bisection turns back in long damage, and zeros are passed eight at a time. The whole repair then took about 50 s. |
| A survivor passed over a destroyed message ([J9](j9-damaged-value-on-the-survivor.md)) and told nobody. | Nothing logged it, and a block now widens that loss to its other messages. | It logs each offset. On real nodes, one flipped bit took the values of 200 keys of 1,000, and 200 offsets were logged. |

**What is left.** Damage of other bytes than zeros is passed slowly.
The set-aside copy of a segment that had a patch marks no block as beginning with an entry, so the first fix does not help there.

**Tests.** `PackedSegmentTest.damageInASetAsideFileHidesNoLaterBlockFromARepair` and `smallBlocksThatShrinkLittleAreRepairedInPlaceOnAFullDisk`,
`PackedFileFuzzTest.longRunOfZerosIsReadOnlyOnceAndHidesNoBlockAfterIt`, and `LastCopyTest.aValueInTheSameBlockAsTheDamageIsPassedOverToo`.

## The leads of 0.6.0's tester

A tester, a model, had found these by reading.

| lead | what a test showed | fix |
|---|---|---|
| A repair of a cut segment may write over blocks that belong to its set-aside file. | After a read error it no longer did ([SG1](sg1-bad-sector-stops-node.md)). With no read error it still wrote over a damaged block that reaches across the cut, whose later messages no peer has. | One rule: a gap that reaches beyond the cut is never written, and its repair goes in the patch. |
| A repair that ends a file leaves slack, which counts as damage once the file is set aside. | A sound file had "285 damaged bytes". | The repair puts a block at the file's very end, which repeats the last byte. Less slack than a block takes is not counted. |
| The search steps over sound blocks after a bad page. | SG1's fix had ended that. | none |

The simulated disk copies where a real one links, so the first test looks at the segment's own file.

**Cost.** That one block's repair needs room for a patch, so on a full disk it waits. No format changes, since blocks could already overlap.

**Tests.** `PackedSegmentTest.repairOfACutSegmentLeavesWhatIsSetAsideAlone` and `aFileWhoseEndWasRepairedIsNotCalledDamagedOnceItIsSetAside`, and `BadSectorTest.aBadPageHidesNoSoundBlockAfterIt`.

## A repair's time grew with the square of the damage

Each step of a repair, and each check after it, searched the rest of the gap for the next sound block. A repair now notes what it has left of a long gap (`UnfilledGaps`), and searches pass over that.

| zeros | bytes read to repair them, before | after |
|---|---|---|
| 4 MB | 145 MB | 85 MB |
| 16 MB | 1,551 MB | 447 MB |

Those are from `LongDamageTest`, on the simulated disk. Real nodes were not timed.

**Other options.** To let any search note a gap would be simpler, but a slow one could note blocks that a repair has written meanwhile. To end a search at a distance would be wrong, since an earlier repair's slack has no bound.
