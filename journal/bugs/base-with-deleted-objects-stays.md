# A base copy whose objects another program had deleted stayed the latest

- **Found by:** reading, after a failure of `TestDeletedArchiveGetsAnotherBase`.
- **Symptom:** No restore worked until the next base, which an idle instance never writes. Only `archive --verify` showed it.
- **Cause:** The maintenance looked only for a manifest. That can be stored after the deletion of the base's parts, or outlive them.
- **Rule:** Each maintenance lists the parts of the instance's latest base and the segments of its period. If one is missing, another base follows, and nothing expires meanwhile.
- **Cost:** About five more requests per instance in ten minutes, and one per 1,000 parts.

| Other option | Outcome |
|---|---|
| List the parts just before the manifest is stored | Not built. It leaves a race, and misses every later deletion |
| Delete the manifest of the damaged base | Not built. An operator may still get the parts back, and a changed key looks like damage |

A replacement of an idle instance's base has the same indexes and time, so it can sort first. A restore then falls back to it, and the retention keeps the base that it has checked.

**Tests:** `TestBaseWithDeletedObjectsIsReplaced` fails for `pages` and `log` without the rule. `TestDeletedArchiveGetsAnotherBase` again deletes at any time.
