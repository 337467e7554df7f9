# A recovery after `init --force` retires the original databases (open)

- **Found by:** an audit (A32), and confirmed on real processes.
- **Symptom:** While the original nodes and their caller are down, empty nodes get `init --force`. The caller returns and fences them, and `recover` exits with a report of the lost effect.
  The original nodes then return with intact disks, and are fenced. If they answer before `recover`, that is refused, and they keep serving their rows.
- **Cause:** A recovery makes the peers retire every earlier incarnation.
- **Fix:** Open, by argument and without an attempt. The new nodes and the caller receive the same messages as in the documented recovery after the loss of every disk, which must succeed.
  Another confirmation would repeat the one that `init --force` asks for. Taking the originals back afterwards would discard the successor's commits instead.
- **Test:** `testdata/bugs/remaining/second-deployment-retires-originals`, which is expected to fail.
