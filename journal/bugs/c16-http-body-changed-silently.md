# C16: HTTP truncated arrays, rounded numbers and dropped members

- **Found by:** the model testers `connectors` and `reports`.
- **Symptom:** A third port, the last digit of a `float32`, a repeated member and a misspelled one below an `UnmarshalJSON` vanished, with status 200.
- **Cause:** The body was decoded by `encoding/json` alone, and the codec saw only the result.
- **Fix:** `jsoncodec.CheckInput` walks the body with its type. The codec's own comparison did not fit: it sees no repeated members, and accepts
  unknown ones.
- **Cost:** One more pass over a body.
- **Test:** `TestBodyThatItsTypeCannotHoldIsRefused`.
