# Alarms on a timerfd

## The problem

In a mostly idle process, setting a runtime timer wakes another thread. Its expiry wakes the poller twice, because that rounds its timeout down to milliseconds,
and the monitor thread too. The hedge alarm was therefore never stopped, and fired in vain after most commits. Each batch delay and each tick paid the same.

## Decision

A node keeps its alarms in a heap, and one timerfd has the earliest deadline. Setting it is a raw system call that wakes nobody, so the hedge alarm is now stopped after each
commit. A callback still gets a goroutine of its own, so one that blocks delays no other. Other platforms, and a node that has closed, use the runtime's timers.

`bench sparse --instances 6` on three cores, three simultaneous pairs, while commits still made blocking calls:

| | Before | After |
|---|---|---|
| Context switches per call | 97; 95; 97 | 85; 82; 82 |
| CPU µs per call | 4,946; 5,190; 4,659 | 5,341; 4,230; 4,673 |

The CPU time is within the noise there, since each sync woke the monitor thread anyway.

The cost: the poller runs only when a processor is idle, or every 10 ms. In a process whose processors are all busy, an alarm is as late as a frame.

## Why there is no single event loop

A trace of `futex` in `sparse` counted 11 wake-ups of a thread per call:

| Share | Cause |
|---|---|
| 32% | The runtime: a thread that returns from the poller wakes another to replace it |
| 18% | A blocking system call wakes the monitor thread |
| 9% | A follower's acknowledgement wakes the writer |
| 9% | A frame or a commit wakes the log's task |
| 6% | The end of a batch delay wakes the writer |
| 4% | A frame wakes the writer |
| 6% | The writer wakes the application |

A loop would remove the hand-offs to the writer, a fifth of the total. But the writer runs the application's functions, so one that blocks would stop the node's connections
and its other instances. Only fewer external events reduce the first row.
