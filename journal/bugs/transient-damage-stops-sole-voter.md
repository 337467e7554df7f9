# One damaged read stopped a sole voter until its restart

**Found by** the model tester `single-copy`.

**Symptom.** The instance committed nothing after one `View` had read a flipped bit. `simulated-single-node-never-recovers` is the same under `callkerneltest`.

**Cause.** The replica kept the error, and was never opened again.

**Fix.** A damaged sole voter is opened and verified again, at most every 10 s. Lasting damage still stops it.

**Cost.** One verification per attempt.

**Test.** `TestSoleVoterContinuesAfterTransientDamage`.
