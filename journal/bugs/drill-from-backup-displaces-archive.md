# A drill from a backup displaced the archive of production

**Found by** a model tester.

**Symptom.** A drill had the lock and the `ArchiveConfig` of production, and a backup in a data directory. It became the latest history, and `restore` returned
its rows.

**Cause.** Only a download checked for a live writer, and a restore from a backup file needs none.

**Fix.** The check now precedes every new history, whatever has created the lineage. The drill runs, writes no history, and reports a problem. See [the
decision](../archive-proofs.md).

**Cost.** A new history begins about 5 s after the last mark of its predecessor at the earliest. The log keeps the commits meanwhile.

**Test.** `TestOtherDeploymentBeginsNoHistoryBesideLiveWriter`,
`TestOtherDeploymentBeginsNoHistoryBesideWriterWithoutMarks`, and the case `archive/drill-from-backup-displaces-archive`.
