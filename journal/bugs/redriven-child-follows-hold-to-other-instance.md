# A re-driven child followed a repeated hold to an instance without its steps

- **Found by:** the model tester `workflows`, by reading.
- **Symptom:** A long child with `WithSameInstanceAs` failed with `redrive_refused`.
- **Cause:** The compensated hold was called again at any instance.
- **Fix:** It is repeated at its earlier instance if an unfinished child was directed there.
- **Cost:** That hold waits for its instance. Format 7.
- **Test:** `TestRedriveRepeatsCompensatedChildAtInstanceOfItsFollower`.
