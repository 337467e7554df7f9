# Two map keys with one text lost an entry, and an embedded pointer could not be decoded

- **Found by:** the model tester `clients`.
- **Symptom:** A map with two `time.Time` keys for one instant, in UTC and in another zone without an offset, arrived with one entry. A payload with an embedded pointer to an
  unexported struct passed the sender, and the receiver refused it, so its call waited. With a `json` tag on that pointer, the decoder panicked.
- **Cause:** `encoding/json` writes both members under one name, and the last one wins. It encodes such a pointer, but cannot allocate it.
- **Fix:** The sender refuses both. A nil pointer that writes no member still passes.
- **Cost:** The keys of a map with a key marshaler are encoded twice. A sender with such a pointer is refused even if its receiver declares another type.
- **Tests:** `TestMapKeysWithOneTextAreRefused` and `TestEmbeddedPointerToUnexportedStructIsRefused`, both seen failing without the fix.
