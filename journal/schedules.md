# Firing a tick once per service

## Problem

A nightly job needed a timer that set itself again. Every instance and every start added another, and the pending timer kept a drain from ever
ending. A failover is easy, since the instance keeps its database. The hard case is a change of the directory: instances share no data, and
for a while they disagree about who is in charge.

## Options

| Option | Why not |
|---|---|
| Each instance sends each tick to the owner of the schedule's name, which removes duplicates | After a move, the new owner has no record of the last tick, and a slow instance sends it again. It also costs one call per instance and tick |
| A new owner fires only ticks after its takeover | It loses each tick that falls into a handoff, and repeats one if the clocks differ by more than the handoff takes |
| Ask every instance before each tick | One instance that is down stops the schedule |
| Pass a token by an ordinary call | The transfer is free, but creating the token once, and again after a lost disk, needs a claim protocol anyway |
| The owner of shard 0 fires, and its cursors travel in `ShardReport` and `Drain` | Chosen. It adds two fields and no message, and exclusion is the one that the simulator already checks |

These were decided on paper. The price is that an open tick holds shard 0 like a keyed run, and that one instance makes all calls of a service's schedules.

## Drains

The first design stopped ticks at the start of a drain. A drain can wait weeks for an approval, which would stop a nightly job for as long. Firing until the
drain has no work never ends if ticks overlap, or if the acknowledgement of one is still delayed at the next. So ticks fire only while work from before the
drain is open, which is a finite set.

## The cron library

`robfig/cron` has had no release since 2020, and by its documentation drops a tick whose local time is skipped. `netresearch/go-cron` is a maintained
fork that handles this. I trusted that, and a test of 366 days in six zones showed that it skips the whole day in Santiago, where midnight is missing.
It now evaluates local times as if they were UTC, and `Ticks.GetNext` converts them. Its default for two restricted day fields is AND, so `DowOrDom` restores that of crontab.

## Checks

The scenario `signals` gives three instances a schedule that has to fire each of 3 to 20 ticks. Five mutations fail it within 32 seeds: firing without
ownership, either message without cursors, a cursor that moves back, and a handoff that ignores an open tick.

## A tick that fired twice

Seed 201906498 at 0577cc6, one of 18,000, fired a tick twice. The next owner's disk was full, so the transaction that merged the previous owner's
cursors was rolled back. The claim kept that report, because it is held in memory. When the last peer answered 24 s later, the instance became the owner with
a cursor at second 9 instead of second 12. Prints in `receiveShardReport` and `advanceHandoff` showed this order.

A rollback now discards a report that has cursors, so its sender is asked again. Keeping the cursors in the claim until ownership would also work, but
package `handoff` would then have to know about schedules. `TestRolledBackShardReportRepeatsNoTick` repeats a tick without the fix. `Drain` has no such
gap, since its cursors commit together with the drain state that lets a claim omit the sender.

## When the cursor is wrong

Two cases at b70e4a4 trusted the cursor too much.

A removed schedule kept its cursor for a day, so that a node of the previous release would not fire a tick twice. Declared again, it fired the ticks of its absence as
missed. Deleting the cursor at once would bring the double tick back. The instance now clears only its fingerprint, which format 4 can store: the cursor still bounds the
ticks from below, and the schedule counts as new.

One start with the clock two hours ahead moved the cursor two hours ahead, and nothing fired or was logged until then.

| Option | Assessment |
|---|---|
| Reset a cursor that is ahead of the clock | It repeats ticks after an ordinary step back, and the one that fired early |
| Refuse to advance far at once | A long outage looks the same as a wrong clock |
| Remember every fired tick | Unbounded for a schedule of seconds |
| Remember the last four periods that the cursor jumped over, and give each its own cursor | Chosen. Forgetting one is always safe |

My first version ended a gap at the latest missed tick. Under `SkipMissed` that tick had not fired either, and was lost; the gap now ends at the time of the skip. A gap
resumes only when the clock is over a minute behind, since a step of a second right after the first start would otherwise fire a tick from before the declaration.
Under `FireAllMissed` a wrong clock fires every tick up to its time, so there is no gap, and the instance can only warn.
