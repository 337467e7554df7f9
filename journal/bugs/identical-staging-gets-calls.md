# A caller cannot detect a staging deployment with the same directory

**Fixed** by [the lock](../only-init-creates.md). Staging has another id, and the caller has the lock of production. The argument below assumed equal configuration; the lock is configuration that `init` makes differ. The rest of this file describes b445def9.

- **Found by:** reading, during the fix of `all-stale-addresses-call-staging.md`.
- **Symptom:** Calls of production take effect in staging if every address in the caller's DNS answer is one of staging. A caller that has met
  production should fence staging instead; that was not run.
- **Cause:** Both have one certificate authority, and staging's directory does not contradict the caller's in a way that `checkDigests` refuses.
- **No fix is possible** for a new caller and equal directories. Its disk, configuration and DNS answer are those of a new caller of staging, which must be served.
  For a caller that has met production, staging looks like production after a second `init` on empty disks, which must be fenced.
  Only configuration can separate them, as a certificate authority for each does.
- **Left on purpose:** A difference in only one DNS name is accepted, since two names can lead to one service.
- **Second reading:** The argument holds. The script's caller is new, and every process that it can reach lists it. Refusing a difference in one DNS name
  would not change that case, and would cut callers off while a renamed DNS name is rolled out.
- **Test:** `testdata/bugs/membership/identical-staging-gets-calls`.
