# A re-drive that started under 0579392 is suspended if several processes saved its steps (limit)

- **Found by:** a maintainer, while fixing [the case of one process](old-takeover-suspends-redrive.md).
- **Symptom:** As there, if the failed run had a restart or deploy between the undone step and a standing one.
- **Cause:** The takeover of 0579392 drops the `Build` and the time of the undone step, and ranks nothing.
- **Argument:** The steps equal those of a re-drive in which another executable repeated the hold under a new name before a rollback. To continue would hold twice there.
- **Failed attempt:** acfa3b54 read the steps of the superseded run to tell the two apart. It passed this case, [charged a renamed step twice](continued-redrive-charges-renamed-step.md), and is undone.
- **Not attempted:** Comparing the time of each standing step with the start of the re-drive, which depends on clocks.
- **Decision:** It is a [limit](../../docs/guarantees.md#the-limits-of-replay). Its script asserts the suspension, and that the declaration which it names ends it.
