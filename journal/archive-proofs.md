# What the archive has to prove

## Problem

Model testers got eight restores with exit code 0 and the wrong rows, or an archive that `status` called healthy and no restore could read. Each came from an
inference: a timeout stood for leadership, a later time for a later commit, the highest ordinal for the running service, and an empty store for a new archive.

The rule is now: a restore reports a time only if the archive proves it complete until then, and only an instance that finds no other live writer begins a history.
The options below were compared by their counterexamples. Only the chosen ones were built.

## Times

| Option | Why not |
|---|---|
| Take the last commit that does not follow the time | Right after a forward step, and wrong after a backward one. The times alone cannot tell the two apart |
| Refuse every time for which the commits are out of order | A step of two days for 4 s makes two days unrestorable, and the check lists a week of segments |
| Time the commits with a clock that ignores steps | After a real correction, or the suspension of a virtual machine, the times stay wrong and nothing shows it |
| Begin a chain at each step | A handover between clocks that differ by 20 ms would cost a base copy |
| Compare with the times of the store | A file server whose clock is behind would make every restore by time fail |

The process that proposes a commit knows whether its wall clock has jumped, because it also has a monotonic one. So it stores a *discontinuity*, an empty object whose name has
an index and the times before and after. Those divide a history into spans. A time is restored if exactly one span has it, and the commits outside that span are ordered by index alone.
After a step that is corrected, only its own duration and the few times that the wrong clock has shown are refused. Commits without a time are a discontinuity too. Release 6209476b never lists
these objects, and ignores the fields that were appended to segments.

- A step in an idle instance is followed by a commit without content. The first design let the marks record it, which needed sequence numbers for the steps at one index.
- A leader whose clock is wrong from its start sees no step. Each segment therefore has the latest takeover, which becomes a discontinuity once the time goes back by no more than it advanced there.
  A [measured step](bugs/clock-step-hides-earlier-idle-period.md) bounds that gap.
- The first design had one list of spans across histories. A forced replica begins with commits that are older than the end of its predecessor, which would have ended that one's last span too early.

**Limits.** Times are those of the nodes' clocks. A clock that is wrong and is never seen to jump gives wrong times: its archive equals that of a correct clock in another hour. Forward steps of up to 1 s are
not recorded. After a lasting backward step, the repeated times are refused, and `--allow-earlier` gives only the first of their states.

## Histories

| Option | Why not |
|---|---|
| The reader prefers the highest generation | A drill has a higher one than production. A forced restore of an old backup can have a lower one than the archive, and would never be restored |
| No writer with a lower generation begins a history | That forced restore would never be archived |
| Always wait 4 s for a further mark | The first commits after a restore would reach the limit of 5 s on the lag |
| Compare the age of the last mark with the node's wall clock | A drill whose clock is 5 s ahead passes |

A lower generation is refused only for a lineage that the archive has had, since a new lineage is an operator's decision. At first only the bases showed that, and in 5 of 200 seeds
the retention had deleted them before the old machines returned. So a new history leaves an empty object that names the lineage before it.

Every new history also waits until its predecessor has had no mark for 4 s, on the node's
monotonic clock or by two times of the store. A writer that was seen to be live extends that wait by as long, up to 10 minutes, so that a forgotten drill does not win during a restart of production.

The first version took a history without a mark for one without a writer. The reproduction then failed in 3 of 5 runs, in which the drill began before production's first mark.
Such a history now needs the full wait, and its later segments and parts count as activity, since a chain has no marks during its base copy.

**Limit.** A drill that starts while production is down looks like its recovery. Production then reports that it was replaced.

## Stores

An identity object in the archive needs a conditional write, or nodes that start together create several. A copy of it on each disk does not help a new node. So each process stores its own object, and the other
nodes, which know it from its report, look for that in their stores. This needs no agreement, ends by itself when an emptied archive is refilled, and also finds a stale copy of the archive.
A node without peers compares with the object of its previous process, whose name it keeps on its disk.

## The check

The scenario `archive` always restored with `AllowsEarlier`, and bounded a state from below only by what a node had reported as archived. It now requires of every restore that it has each commit
which was confirmed before the time that it claims. It restores what a former leader alone has stored, and ends with a clock step, a deploy without the archive, or the return of replaced disks.

With the product of 6209476b, 156 of 200 seeds fail: 70 by replaced nodes, 35 with a commit after their time, and 51 without a confirmed commit, of which 2 are marks of former leaders.

Seed 771100193 of 6209476b was a mistake of the scenario. A query was under way when all disks were destroyed, and its timeout counted as a violation. With only that corrected, the seed passes there.
