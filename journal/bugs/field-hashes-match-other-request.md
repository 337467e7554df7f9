# Another request got the result of a key's first call

- **Found by:** the model tester `interfaces`, in the fixes of this release.
- **Symptom:** After `Retention`, a request with a nil embedded pointer matched one that had set it.
- **Cause:** The field hashes of C9 omitted the paths behind that pointer, which then looked removed.
- **Fix:** They are listed as empty.
- **Cost:** None.
- **Test:** `TestFieldHashesNoticeANilEmbeddedPointer`.
