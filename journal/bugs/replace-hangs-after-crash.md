# `init --replace` hangs after a node's crash (open)

- **Found by:** `testbed sim --scenario locks --seed 618`, during the search for a mutation.
- **Symptom:** A node crashes just after it has got its first replicas under the new id. It restarts with the old lock, forgets the new id, and no later `init` ends. No instance has run, so no commit is at stake.
- **Cause:** Not traced further.
- **The mutation** had removed the fence in `drawID`. No seed up to 617 detects that any more, nor does `TestServiceWithLockNeverStartsEmpty`, probably because `fenceUnreplacedService` then fences the instances. It now removes that second fence.
