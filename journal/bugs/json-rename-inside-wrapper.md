# A renamed field inside an optional wrapper arrived as 0

- **Found by:** the model tester `clients`.
- **Symptom:** Inside an `optional[T]` with its own marshalers, or an `omitzero` array, a rename delivered 0 cents, even if it was declared.
- **Cause:** The wrapper's plan had no fields. The comparison skipped the elements of an array that the second document omitted.
- **Fix:** A struct of one value and flags that reproduces the document of that value is checked as that value. The elements are compared with
  nothing. Other types that hide their fields behind an unmarshaler are still compared only by their documents.
- **Cost:** A type's marshalers are called once when its plan is built.
- **Test:** `TestChangeInsideAWrapperOrAnOmittedArrayIsChecked`.
