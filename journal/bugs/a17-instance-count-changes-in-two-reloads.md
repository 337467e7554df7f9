# A17: two reloads changed the instance count

**Found by** the model tester `membership`.

**Symptom.** After a directory without the service, one with another count was accepted. Keys got other owners, and resubmissions charged twice.

**Cause.** Only consecutive directories were compared.

**Fix.** A `Directory` remembers every service that it has listed (`ServiceHistory`). A restart with another count was already refused, by the stored layout.

**Cost.** A service that is deleted and created again with another count needs a new name, or a restart of its callers.

**Test.** `TestServiceThatIsListedAgainKeepsItsInstanceCount`.
