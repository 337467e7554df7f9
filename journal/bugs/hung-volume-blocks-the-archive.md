# A volume that did not respond blocked restores and uploads without an error

**Found by** a model reviewer.

**Symptom.** By reading: `restore` would never return, uploads would keep their slots, and only the lag would show it.

**Cause.** The directory store ignored its context, so the timeouts of requests had no effect.

**Fix.** Each operation runs on a goroutine of its own, which the caller abandons at its timeout. At most 128 exist. The first access of the CLI has a timeout
too.

**Cost.** One copy of each uploaded object in memory.

**Test.** `TestReadOfBlockedFileEndsWithItsContext`. No real network volume was frozen.
