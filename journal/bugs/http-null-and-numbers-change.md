# HTTP turned null into 0, and rounded below an unmarshaler

- **Found by:** the model tester `interfaces`, in the fixes of this release.
- **Symptom:** `[-18.5,null]` arrived as `[-18.5,0]`, and 2^53+1 as 2^53.
- **Cause:** The check of a body had no case for null, and trusted `UseNumber` below an unmarshaler.
- **Fix:** Null needs a type that can be nil. Numbers are compared with the encoded result.
- **Cost:** Clients that send null for an absent string or number get 400.
- **Test:** `TestCustomUnmarshalerIsJudgedByItsResult`.
