# C1: HTTP clients reached the service's own calls

**Found by** the model tester `connectors`.

**Symptom.** Every client could read and cancel a call whose key was an `http:` URL. A client that sent the rest of that URL as its key also got that call.

**Cause.** A key with the prefix and without a client label passed for an HTTP call of format 4.

**Fix.** Such a call of the service stores an empty client label, which 0579392 keeps and ignores, and its key is separate from those of clients. A stored call with a fingerprint is younger than
format 4, which also protects most calls that 0579392 made. Those without one stay shared until they expire.

**Cost.** The service's code no longer shares a key with a client by writing the prefix itself.

**Test.** `TestOwnKeyWithHTTPPrefixBelongsToNoClient`.
