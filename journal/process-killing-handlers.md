# Telling a fatal handler from unrelated crashes

## Problem

A handler that kills its process must fail alone, and a 30-minute run must survive any number of
other crashes. `os.Exit` and the OOM killer leave no trace, so timing is the only evidence.

## Options, by analysis

1. Count attempts at their start and fail at a limit. Fails every long run on an instance that
   crashes all day.
2. Commit a marker and run suspects singly, to their end. After two crashes, a thousand innocent
   30-minute runs would take three weeks, and whichever is running at the next unrelated crash is
   still blamed.
3. `debug.SetCrashOutput`. Process-wide, and blind to `os.Exit` and SIGKILL.
4. A controlled experiment. Chosen. The marker covers only a short window after the start, and the
   start is preceded by a random wait that doubles with each strike. A crash during the wait clears
   the suspect. Six strikes in a row are needed.

The first version of option 4 relied on the random waits alone to separate a fatal handler from its
neighbours. The chance that one neighbour starts just before it four times running is 2^-14, which
with a thousand neighbours fails an innocent call in 6% of incidents. So from the third strike on,
suspects also run singly. A second flaw found on review: two fatal handlers would clear each other
for ever, since each one's crash falls in the other's wait. A crash that another repeat suspect
explains now clears nobody.

## What the simulator then found

- Two handlers that both died 131 ms after their start looped for ever (3,002 crashes). Each had its
  own wait, and the other, with no strike yet, killed the process during it. Excusing more kinds of
  crash only moved the loop: with a concurrency limit of 1, five such handlers took turns.
- A queued suspect's window grew with every crash, although it had not run, until its wait exceeded
  25 minutes.
- In 1 of 6,000 seeds an innocent run collected six strikes during a storm of fatal handlers.

The mistake was a control group of one. Now all suspects share one quiet period, which is recorded
durably, and only a crash inside it clears strikes. A window grows only when an attempt has really
outlived it. And six strikes convict only a function that was alone under a marker at the last crash.

## Dozens of fatal calls at once

With 12% of all calls fatal, 2 of 1,200 seeds missed the liveness timeout of 30 minutes. Seed 238 showed why. It had about 30
suspects on one instance with three concurrency slots, and the fatal ones died seconds after their start.

- Suspects with two strikes and long windows set the quiet period, but started among all others. Another suspect's crash then
  wasted the 13 s, dozens of times in a row.
- Each queued suspect learned its window alone, at four crashes per doubling.
- An acquittal also grew the window, so innocent runs made the quiet periods ever longer.
- Each conviction costs four quiet periods of 4 to 8 windows.

The measure is the virtual time of the last crash, over 300 seeds with 12% fatal calls, at least 75% long handlers and a median
duration of 1 s.

| Change | p50 | p90 | p99 | Missed timeouts | Crashes |
|---|---|---|---|---|---|
| None | 102 s | 481 s | 1,354 s | 2 | 14,634 |
| A: the suspects with the most strikes set the quiet period and start first | 102 s | 432 s | 1,162 s | 2 | 14,717 |
| B: an acquittal in isolation does not grow the window | 101 s | 469 s | 1,152 s | 2 | 14,708 |
| C: a window doubles at once while another suspect's is longer | 97 s | 433 s | 1,256 s | 2 | 12,598 |
| A, B and C | 98 s | 418 s | 865 s | 0 | 12,912 |
| A, B, and every window doubles at once up to 6.4 s | 84 s | 379 s | 867 s | 1 | 8,855 |
| A, C, B from the first strike, and D: quiet periods of one window for 5 minutes after a conviction | 84 s | 281 s | 588 s | 0 | 13,019 |

The last row is the choice. On 300 other seeds it took p99 from 1,107 s to 500 s. I expected A alone to be enough. Even A, B and C
together still failed seed 238, because the quiet periods of the convictions themselves were now most of the time. D rests on
those that were just survived, and a crash in a quiet period ends it. Doubling every window at once was rejected: a single run
that is killed one second into each attempt would fail in half as many rounds.

With 12% fatal calls in the ordinary mix, 3,504 seeds now miss no liveness timeout. Seed 3428 ends its crashes after 22 minutes, but
they use up the scenario's limit of 300,000 events. The time stays linear in the number of fatal calls: each costs at least six
restarts, and a long run without steps may not finish until the last is stopped.

**B was wrong, and is removed.** In seed 8801727 of `lost-disks`, a handler died inside its window twice and just after it the third
time. Each acquittal then left the window as it was, and the cycle repeated through 2,193 crashes. Every outlived window of a known
suspect counts towards its growth again. Seeds 1 to 1,200 with 12% fatal calls still pass; the table was not measured again.

## Limit

A test that kills the process a fixed short time after each start of a handler is indistinguishable
from that handler doing it. The window starts at 100 ms and doubles only every fourth crash, so a
kill one second into each attempt draws its first strike after 18 rounds. The call then fails
without an effect; no guarantee is affected.
