# `init --replace` hung after a node's crash

- **Found by:** `testbed sim --scenario locks --seed 618`, during the search for a mutation.
- **Symptom:** A node crashes just after it has got its first replicas under the new id. It restarts with the old lock, forgets the new id, and no later `init` ends. No instance has run, so no commit is at stake.
- **Cause:** The node was empty when it forgot the id, so it deleted nothing. A snapshot that was already under way was installed 3 ms later. The node then waited for ever for that
  replica's deletion, and a restart would have given the replica the old lock's id.
- **Rule:** A node that forgets an id also deletes the replicas that still arrive under it, and joins nothing until no snapshot is under way.
- **Test:** `TestReplacementEndsAfterNodeRestartsDuringItsFirstSnapshot` failed at its sixth sync without the rule. That was 1 of 132 combinations of seed and sync, so a change of timing can hide it.
- **The mutation** had removed the fence in `drawID`. No seed up to 617 detects that any more, nor does `TestServiceWithLockNeverStartsEmpty`, probably because `fenceUnreplacedService` then fences the instances. It now removes that second fence.
