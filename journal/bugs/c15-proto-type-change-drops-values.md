# C15: protocodec accepted type changes that drop or wrap values

- **Found by:** the model tester `connectors`.
- **Symptom:** Of three pallets the last arrived, and -500 arrived as 18446744073709551116.
- **Cause:** The payload check did not count the values of a singular field, and the schema had only wire types.
- **Fix:** A second value of a singular field or a `oneof` is refused. The schema ends with the classes of the values in each set field, such as
  negative, zigzag or floating point, so 500 still moves from `int64` to `uint64`. Storing the kind would have refused that. 0579392 ignores that
  part, and its own payloads lack it.
- **Cost:** 2 or 3 bytes for each set field, and one more pass over lists and maps.
- **Test:** `TestSchemaRefusesAValueThatTheNewTypeReadsDifferently`, `TestSeveralValuesForOneFieldAreRefused`.
