# The upgrade from 0579392 suspends a run that had retried an error (limit)

- **Found by:** the model tester `replays`.
- **Symptom:** An unchanged handler that had saved a step on the path of an error is suspended at its next new step.
- **Cause:** 0579392 overwrites the time of an error when the handler returns it. Its records are therefore the same whether the omitted step followed
  the error, or preceded it and has since been renamed and moved.
- **Why no fix is possible** (an argument, not an attempt): The suggested order by attempt cannot tell those two apart, and would charge twice in the second case. The suspension names
  `DeclareRemovedStep`, which is also an upgrade step.
- **Cost:** None.
- **Decision:** It is a [limit](../../docs/guarantees.md#the-limits-of-replay). Its script asserts the suspension, and that the declaration which it names ends it.
