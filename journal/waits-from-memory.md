# Waits for finished calls

## The problem

A wait that began after its call had finished was an input of the writer, and so waited for the next batch. `WaitCancel` and the `Wait` after it nearly always do.
In `capacity`, cancelled calls are 5% of all, and were 31% of the slowest hundredth.

## Decision

The watcher table keeps the latest 256 final records, without their requests. It answers `Wait` and `WaitCancel` where no later leader can change the answer.
A prototype of this took the p50 of cancelled calls from 41 to 24 ms, with commits 12 ms apart.

- A record is kept only if no wait has taken its result, or if it has a cancel request. The usual call is never copied.
- A response of more than `InlinePayloadBytes` is not kept, which bounds the cache at about 400 KiB.
- Any GC empties the cache, so an expired call still reads as expired.
- Status reads do not use it, since a final call still gains cancel requests and a re-drive.

`Update` and `Wait` also walked their stack, to refuse a caller inside a transaction function. They now do so only while one runs in the process, which saved 0 to 6% of the CPU in the prototype.
