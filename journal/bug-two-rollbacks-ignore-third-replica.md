# Two rolled-back disks ignore a third replica

**Found by** the model tester `remaining`. Both nodes of a service were rolled back to before it gained a third, which was down, and they answered without its commits.

**Not fixed.** The two disks and their answers are the same as after a power loss of two voters whose third node was demoted or has never started.
The only safe rule waits for every listed node after each reboot. A group could then not restart while one machine is lost, which `TestRemainingVotersRestartFreelyAfterDemotion` requires.
Replication tolerates the rollback of a minority only.
