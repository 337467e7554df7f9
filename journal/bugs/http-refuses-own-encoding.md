# HTTP refused a type's own document

- **Found by:** the model tester `interfaces`, in the fixes of this release.
- **Symptom:** 400 for a member that equals its default, or is constant.
- **Cause:** The fix of C16 took a member for dropped if the result was the same without it.
- **Fix:** A member is dropped if the encoded result lacks it, and a value of another type changes nothing.
- **Cost:** Up to 16 further decodings of such a value. Later members are not probed.
- **Test:** `TestCustomUnmarshalerIsJudgedByItsResult`.
