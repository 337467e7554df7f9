# The instance names in a mark were not validated

**Found by** a model tester.

**Symptom.** By reading: whoever can write to an unencrypted archive could make `restore --to` write outside its directory.

**Cause.** The names became paths as they were.

**Fix.** A reader refuses a mark with an invalid name.

**Test.** `TestInvalidInstanceNameInMarkIsRefused`.
