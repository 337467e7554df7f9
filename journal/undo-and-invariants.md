# Catching a forgotten undo

**Problem.** Three undo statements could be deleted without failing a test or any of 2,700 seeds. A rollback happened only on a full disk or an
`OR ROLLBACK`, and the rerun that follows usually makes the same change again, which hides the missing undo. The machine had no assertion.

## Options

| Option | Result |
|---|---|
| Rebuild the machine from storage after a rollback | Not built. It is proportional to the open records, and a rollback is an application's to cause. Sessions and attempts would be lost too |
| Fingerprint the whole machine by reflection before and after a rollback | Not built. Queues, credit and statistics change legitimately, so every such field would need an exemption |
| A static check that each assignment follows its edit call | Planned, and dropped after the measurement below: the dynamic check left no record edit uncaught that was not redundant |
| A type whose only setter registers the undo (`undo.Value`) | Chosen for variables outside records. There is no statement left to forget |
| Compare records with their images and with storage in every simulated cycle | Chosen for records |

The second comparison needs no rollback to find a missing `editRun`: the record differs from its value at the end of the previous cycle, and has no
image. Most deletions fail on seed 1. Seeds also roll back and rerun 0, 2% or 30% of their batches, and the comparison runs before the rerun.

**Cost.** The `faults` scenario fell from 14.6 to 6.1 seeds per core-second. Storage is read again only after a cycle that wrote.

**Result.** Of the 56 edit and undo statements at ee43597, 52 failed a test or a seed. Two of the other four were redundant, because the next statement
made the same edit; they are gone. The undo of `Start` and of the cancel token got a test each.

## Manual lifetimes

An optimization with manual lifetimes had to gain 5% alone. `bench dense` on 8 cores, four alternating runs, CPU per call in µs:

| Change | With | Without | Verdict |
|---|---|---|---|
| Recycling of calls and runs (removed in ef0ff21) | 78.9, 76.5, 73.9, 56.2 | 73.9, 66.6, 76.7, 55.3 | No gain visible. The host was contended in the first three pairs |
| `DenseMap` in the machine (removed in d6521ec) | 69.1, 58.8, 48.9, 52.8 | 63.2, 55.2, 52.8, 59.1 | 2% between the medians, inside the spread |

## A mistake on the way

To keep the store from calling the machine, `Save` was split: it returns the ids that leave the tail, and `FinishSave` gets the resident ones. The first
version stored the new tail before it copied those records out of their packs, whose query reads the stored tail. The store's model test and seed 60
both caught it.

## After the later features

At ef9bf48, `-deletions 30` detected 22 deletions within a few minutes. The other eight had passed the protocol's tests and were still running seeds after seven
minutes, so they have to be taken as undetected. The command is not part of CI until each has a test or is shown to be redundant.

At b2c0374, all 80 statements were deleted in turn, in one executable with a switch for each. 17 passed the protocol's short tests and 12 seeds of each of
six scenarios. Others had been missed only because the command ran no seed of `redrive`, `signals` or `wait-cycles`, which it now does.

Two of the 17 were redundant, and are gone: `createRun` precedes `applyCallTerms`, and `SaveStep` the edit in `SaveNewStep`. `rollback_edits_test.go` covers the other 15,
and each of the 78 deletions now fails a test or one of 30 seeds. No statement was wrong. The command is still not part of CI, since it builds once per statement.
