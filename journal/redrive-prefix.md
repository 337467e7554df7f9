# A re-drive replays a prefix, or is refused

## Problem

At b445def9 a re-drive mixed replayed and repeated steps freely. It repeated a compensated hold and replayed the confirmation that had followed it, so a booking ended `done`
with a hold that nobody had confirmed. That was not a listed issue. Listed ones released the new hold on the error path, or charged on two branches. Each earlier fix had added a flag:
`MustReplay`, `IsOnErrorPath`, deferred errors, takeover ranks, and signals that a replayed `Do` had to send again.

## Rule

The prefix ends with the last effect that stands. Everything in it is replayed, errors included, and the rest runs again. If a hook has undone a step of the prefix, the re-drive is refused.

| Option | Result |
|---|---|
| Only wholly new runs | The least code, but it refuses every handler with a `Do` and no `OnAbort` |
| Repeat the undone step, and suspend if the handler takes another branch | The state before. It cannot see that the same branch got another value |
| A prefix or a refusal | Chosen |

## Details

- **A received signal** keeps the decisions before it, but is no reason to refuse. A refusal would stop each booking that waits for an approval between its hold and its last step.
  My first guess was that nothing depends on a signal. Generated program 625 showed otherwise: a repeated hold selected another branch, and the signal, which can report a payment, stayed on the first.
  So such a signal has `MustReplay`, and a re-drive that leaves it out is suspended before its first new effect.
- **A call outside steps** after an error or a timeout counts as an effect. The prototype stored a new kind of step for it. b445def9 would have ignored that, and would have retried the error
  in a re-drive before the format gate. The flag that b445def9 already reads serves both.
- **A deferred child** is called again in a later attempt than the steps that follow it in the handler. With a new sequence number it seemed to follow a repeated hold, which would have refused
  the next re-drive. It keeps its number.
- **A failed child** that had completed a step counts as an effect, even if its own hooks have undone that step since. Its caller learns its outcome before those hooks run.
- **Steps without sequence numbers** have no order once a re-drive has inherited them, so a second re-drive of them is refused. That replaced the takeover ranks.

## The limit

A final error, a fallback that the kernel cannot see, and a failure leave the same records as a handler that only logs the error. A re-drive then runs the step again.
Outages no longer reach that path, and no attempt takes it by itself.

## Results

`go test ./internal/testing/paths -run Surviving -programs 1000 -v` interrupts each program at each point with a crash, a deploy, and three deploys that rename its steps.
Of 43,808 trials, 28,392 were done, 11,415 refused, 3,882 failed again at a kept error, and 119 were suspended. None took two branches or repeated an effect.
