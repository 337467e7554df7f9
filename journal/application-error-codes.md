# Application codes that the kernel has too

## Problem

Codes are one namespace, and several of the kernel's are business terms. A handler's `NewError("expired", ...)` arrived as `handler_failed`, because a
handler that passes on a child's `cancelled` must not make its own call look cancelled. A query's `not_ready` became HTTP status 503 without its message.
Both checks compared only the text.

## Options

| Option | Why not |
|---|---|
| `NewError` panics on a kernel code | A running program would stop at its start, or in a handler if a provider chose the code. Each new kernel code would break programs. `invalid_argument` is a proper use |
| Pass every code through | A failed call would match `ErrCancelled` or `ErrCommitUnknown`, and a caller would undo or repeat it |
| Prefix every application code | A caller at b445def9, and every stored error, would stop matching codes that work today |
| A flag in the encoding of errors | It needs both format gates, in calls, runs, summaries and statuses |

## Decision

`NewError` marks an error whose code has a sentinel. The ten codes that state an outcome are then stored, sent and compared as `application.CODE`, and the
prefix is removed where the application gets the error. Those ten never arrived before, so nothing that worked changes. `base.GetCode` returns the stored
form, so none of the kernel's checks can take such an error for its own. The other codes are stored as they are. Only HTTP needs their mark, which a trailing
flag of a query's response carries.

The saved error of a step needed a third state. An attempt under b445def9 matched both kinds by their text, so its replay must too. A new one
has `stored_code`, and matches only its own kind.

## What remains

- An `Error` literal has no mark, and counts as the kernel's.
- An application's `resolved` is stored as it is, so a re-drive of that call needs `--force`.
- A caller at b445def9 sees `application.expired` instead of `handler_failed`. A query that b445def9 answers gets 503 as before.

It adds about 110 lines.
