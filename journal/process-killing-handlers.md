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

## Limit

A test that kills the process a fixed short time after each start of a handler is indistinguishable
from that handler doing it. The window starts at 100 ms and doubles only every fourth crash, so a
kill one second into each attempt draws its first strike after 18 rounds. The call then fails
without an effect; no guarantee is affected.
