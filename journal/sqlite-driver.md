# SQLite driver

## Problem

Hundreds of application functions share one transaction. One of them can make SQLite roll all of it back,
after which every further statement autocommits. `Tx` must still return `*sql.Rows` and `*sql.Stmt`, and the
simulator needs a VFS written in Go.

## Options

Microseconds per prepared insert of 256 bytes, 512 per transaction, without the commit. Three runs each on
8 shared cores of an AMD EPYC virtual machine.

| Driver | Insert | With savepoint | Allocations per insert |
|---|---|---|---|
| modernc v1.63.0, C API in `lib`, through `DB.Exec` | 1.11, 1.15, 1.20 | 1.80, 2.47, 2.47 | 0 |
| modernc, `driver.Stmt` | 1.25, 2.07, 2.09 | 2.40, 3.07, 3.50 | 6 |
| mattn v1.14.53 (cgo), `driver.Stmt` | 1.11, 1.29, 1.33 | 2.68, 2.84, 2.89 | 5 |
| ncruces v0.38.0, `sqlite3.Stmt` | 0.94, 1.42, 1.44 | 2.36, 2.82, 3.48 | 0 |

## Decision

modernc's C API, behind `internal/database/sqlite`. cgo gains nothing, and modernc's driver hides the autocommit
state, the WAL hook and the WAL file. The price is `unsafe` in that package, and that functions registered with the
driver do not reach the kernel's connections. ncruces would need less `unsafe`; earlier measurements gave it about twice
the time per open and the memory per database, which the simulator pays thousands of times.

`ExecContext` goes straight to SQLite. Queries pass through a `database/sql` driver that only forwards to a `Tx`,
because nothing else can construct `sql.Rows`. A `sql.Conn` per function was rejected: its `Close` waits for rows
that the function left open.

## What the source and the tests showed

- **A Go VFS changes the WAL format.** It does not claim powersafe overwrite, so SQLite writes padding frames after
  the commit frame. A full disk there would fail a commit that recovery then finds. The binding now makes that claim,
  as the unix VFS does.
- **A checkpoint at `Open` is not enough after a failed sync.** Linux marks the lost pages clean, so the
  checkpoint's sync of the WAL writes nothing, and a power loss during the copy corrupts the database. `Open` writes
  the WAL over itself first. For the same reason `Close` does not checkpoint after a fatal error.
- **A partial checkpoint does not sync.** If a later sync failed while another process kept the WAL index alive,
  the restarted kernel skipped the lost pages. I first dismissed this as too unlikely, but a backup both causes
  partial checkpoints and keeps the index. A test reproduced the corruption. `Open` now resets the progress.
- **The authorizer sees neither the target of `RENAME TO` nor the parent of a foreign key.** A pattern checks
  those two in the text of table definitions.
- **Overlapping readers starve the WAL restart.** Making the writer wait puts the readers' duration into every
  call, so new Views wait instead. The first version relied on the writer committing within 20 ms of the last
  reader's end. Under the race detector it did not, and the WAL kept growing, as it would on a quiet instance.
  The pause now ends with its own checkpoint.
