# After two crashes in one zone, spares put a majority into another zone although the first still has a running node (open)

- **Found by:** the model tester `restores`.
- **Symptom:** An instance has two voters in one zone. It happens after two nodes of another zone crash. Restart or replace them soon.
- **Cause:** `internal/placement/spares.go`, `chooseSpares` reserves one substitute for each placed node. If that is down too, the other three spares
  can all be of other zones.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/restores/two-crashes-put-majority-in-one-zone`, which is expected to fail.
