# A repair was applied again from a file with CRLF

**Found by** a model tester (`cli/repair-with-crlf-applies-twice`).

**Symptom.** The same script and copy, repeated from a checkout with other line endings, inserted their rows twice.

**Cause.** A repair was identified by the hash of its exact text.

**Fix.** It is also stored under the hash of the text with LF and without surrounding white space, and a match needs `--again`. The LF and CRLF forms are looked up too, for the repairs of earlier releases.
It is refused instead of being reported as applied, because a line ending inside a string changes the result.

**Test.** `TestRepairRefusesAppliedScriptWithOtherLineEndings`.
