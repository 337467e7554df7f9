# A node of another deployment in DNS blocks a recovery

**Fixed** by [the lock](../only-init-creates.md). A second deployment can no longer form by itself, so the refusal is deleted. The rest of this file describes b445def9.

- **Found by:** reading [second-deployment.md](../second-deployment.md) (D27, journal H16).
- **Symptom:** `callkernel recover` of a restored service is refused while its DNS name has the address of a staging node with the same certificate authority.
  The error names that address, and the command succeeded 3 s after DNS was corrected.
- **Cause:** Most instances of the restored deployment are fenced, and DNS leads to another deployment. A second deployment that formed during an outage
  sees the same, and its recovery would retire the real databases.
- **Fix:** Open, and not attempted. The nodes know of the other deployment only its id, so they cannot tell the two cases apart, and the refusal is the safe answer to both.
- **Test:** `testdata/bugs/recovery/foreign-node-blocks-recovery`.
