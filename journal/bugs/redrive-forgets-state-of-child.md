# Further ways in which a re-drive or replay changed its path

**Found by** the model testers `embedding` and `records`, by reading.

| Symptom and cause | Fix | Test, which fails without it |
|---|---|---|
| A second re-drive repeated a deferred child whose failure the first had read in a step, since only a flag of that run recorded it | Keeping a child saves its `FailureStep` | `TestSecondRedriveKeepsChildThatFirstKept` |
| A step that now called another method started afresh, beside the effects of its failed child | The run is suspended | `TestRedriveIsSuspendedIfFailedChildWithEffectsChangesItsMethod` |
| A child that was resolved before its caller saw an attempt ran from its start | It asks for its steps, so a long handler without them is refused | `TestRedriveOfResolvedChildNeedsItsSteps` |
| `errors.As` returned a copy whose slice elements lacked their unexported fields, since only lengths were compared | Elements are compared too | `TestErrorKeepsUnexportedFieldsOfItsElements` |

**Cost.** The suspension and the refusal. The replay of such an error is suspended, like that of any type with unexported state.
