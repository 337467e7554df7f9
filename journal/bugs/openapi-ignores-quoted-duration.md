# The OpenAPI document gave a quoted duration the type integer

- **Found by:** a model tester.
- **Symptom:** A request that followed the document got 400, for a `time.Duration` or `json.Number` with the tag option `string`.
- **Cause:** The predefined schemas counted as the application's own, which that option does not change.
- **Fix:** Only an entry of `Options.Schemas` takes precedence over the option.
- **Tests:** `TestSchemaOfPredefinedTypeFollowsOptionString`, and `testdata/bugs/http/openapi-ignores-quoted-duration`.
