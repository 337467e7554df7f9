# A status page for a fleet whose instances move and hang

## Problem

Tried on the freight example at 79e4adc, the page refreshed every 25 s while one instance was paused, showed a bare dial error for a stopped
one, and called a cancelled booking "finished without an effect" while its refund was stuck. With replicas, an instance also no longer has an
address: it runs on whichever node leads it.

## Reaching an instance

| Option | Outcome |
|---|---|
| Each admin server forwards to the leader | Not built. A node would need an operator's rights at its peers, and the log would lose the operator's name |
| Try the last known node, and search after an error | Not built. A paused former leader costs a whole timeout on each request |
| Ask every node of the service, and take the first that says it leads and runs the instance | Chosen. One answer per node is shared by all requests for 250 ms. A paused node costs nothing while another leads |

A request is repeated at a second node only if the first has answered that the instance is gone, so a change is never applied twice. A listed
service with one copy skips the search. A first version trusted `Running` alone, and sent requests to a node that had lost its majority but
still held the writer. An idle kernel from `Open` likewise reported `active` without a majority, so a summary now takes that from its replica.

`BenchmarkFleetOf300`, on 4 cores of a machine with a load average near 100, three alternating runs. Its services have one copy.

| | 79e4adc | Now |
|---|---|---|
| `status`, which now also asks each node | 428, 457, 451 ms | 590, 318, 327 ms |
| `calls show` | 332, 356, 361 ms | 536, 452, 473 ms |
| `calls list` | 269, 342, 362 ms | 485, 325, 329 ms |
| One refresh of the page, on open connections | not measured | 117, 129, 77 ms |

`calls show` was slower in all three runs; the cause was not profiled.

## An instance that hangs

A shorter timeout would also fail slow but healthy queries. Instead each instance has at most one summary request in flight, which outlives
the page's request. The page waits 500 ms for it once, and then gets the previous answer with its age. With one of 12 freight nodes stopped
by SIGSTOP, a refresh took 15 to 20 ms, and about 505 ms whenever a new request to that node began.

Skipping a late instance in listings too was rejected: a blocked writer makes the summary late while the records are still readable, and that
is when an operator needs them. Listings and traces track lateness by themselves, with 2 s for the first query and 200 ms afterwards.

## What the timeline stores

- A step's row gains its attempt and two times. A running `Do` step is only in memory, since storing its start would cost each step a commit.
- A compensation names the call that it undoes. The other direction needs no index: the hook's commit closes the undone record, so its calls
  lie just before that commit, and a backward scan stops at the time of the parent's end.
- Earlier attempts are not stored, and steps are deleted with their run, as before. Keeping them would add writes or retained bytes to every run.
- A run counts as retrying from its third failure in a row, so that one transient error does not change the exit code of `status`.
- The first list of failovers was read from each instance's current leader. Rebalancing moved a failed-over instance again within 15 s, which
  erased the entry, so each node now keeps its last 16.

## The token in a new tab

`localStorage` would keep a service's token on disk, and a cookie would travel with other sites' requests. The token stays in `sessionStorage`,
and a new tab asks the open ones through a `BroadcastChannel`.

## Figures that are unknown, or lost in a failover

A sum over instances treated a missing one as 0, and the plot kept its last sample as "now". Both now say what they lack.

The count of failed calls was a total of the process. A stored counter would have changed the format and added a write to each failure. Counting
incrementally in the inspector fails because a re-drive supersedes an entry that was already counted. So each summary reads the newest 10,000 entries of the log of failures,
and reports a lower bound beyond that.

Caller and callee both counted a failing compensation. The caller now does alone, because it also knows of one that no callee has accepted.

## Selections, dialogs and narrow windows

Six findings of model testers still failed in Chromium. `page_layout_test.go` has a test for each, most at 1,320 and 390 px.

| Finding | Decision |
|---|---|
| A tick moved the rows, and its button was off screen | The actions are in a bar of fixed height at the window's lower edge |
| A list under the pointer showed an old state | That bar has its age. Updating the rows would change their heights under the pointer |
| Next and Back dropped the selection | The browser's history entry holds it, with the page. A map by route would also restore it for a fresh link |
| A dialog opened scrolled to its end | The focus on its button had scrolled it. Only the content scrolls now, and counts and refusals come first |
| A curly quote in a token removed the form | `fetch` threw for a header outside Latin-1. The token is sent as UTF-8, and one that no header can hold is a denial |
| Long labels | They are cut, and their link has all of it. A width in percent overflowed the table, which only a screenshot showed |

A purge follows calls through all services, so only `callkernel ui` serves it. The page of a node says so.
