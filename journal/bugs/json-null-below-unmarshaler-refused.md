# The check of null refused a type's own document

- **Found by:** the model tester `interfaces`, in the fixes of this release.
- **Symptom:** A type whose marshalers write a zero time as null was sent, and refused by the receiver.
- **Cause:** The check matched members with Go fields below an unmarshaler, where they need not correspond.
- **Fix:** There, null is refused only if the result is encoded as a zero.
- **Cost:** None.
- **Test:** `TestCustomTypesDecodeTheirOwnDocuments`.
