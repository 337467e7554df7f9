# A recovery after `init --force` retires the original databases

**Fixed** by [the lock](../only-init-creates.md). `init --force` is gone, and `init` refuses while a lock or a peer has another id. `init --replace OLD_ID` remains a declaration of loss, and a limit in the guarantees. The rest of this file describes b445def9.

- **Found by:** an audit (A32), and confirmed on real processes.
- **Symptom:** While the original nodes and their caller are down, empty nodes get `init --force`. The caller returns and fences them, and `recover` reports the lost effect.
  The original nodes then return with intact disks, and are fenced. If they answer before `recover`, that is refused, and they keep serving their rows.
- **Cause:** A recovery makes the peers retire every earlier incarnation.
- **No fix is possible, and no code was tried.** A fix would have to act at one of two times:
  1. Before the originals return, it must refuse `recover`. But the running nodes have the same disks and messages as after the loss of every original disk, when that command is the documented and only way forward.
     A further flag would be needed in both cases, and so would only repeat `init --force`.
  2. Afterwards, it must let the originals serve. But the successor may have confirmed commits by then. In a run with one more call after `recover`, the successor had `order-2` and `order-2b`, and the caller had the result of the latter.
     The original file had `order-1` and lacked `order-2b`. Serving it would leave a done call without its effect, unreported. The recovery has reported `order-1` as lost.
- **What remains:** The fence deletes nothing. In that run, the fenced original's file still had its row.
- **Test:** `testdata/bugs/recovery/second-deployment-retires-originals`.
