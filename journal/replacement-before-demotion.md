# Replacement before demotion

## The problem

Two voters of three tolerate no fault, and a demoted node that returns cannot help. Three symptoms came from reaching that state needlessly:

- In two `operator` seeds, one node's partial DNS answer had a partitioned voter demoted after 13 s, just before a second voter was destroyed.
- G11 failed when a node had been down for over 60 s, and returned while one of the other two had crashed.
- The testbed's `lost-machines` destroys a node at 30 s and another at 62 s, and rolls a third back at 54 s. With replacement after 5 minutes it lost commits.

## Adding first

I first only delayed the demotion of a dead voter. My new test passed, but two old ones failed: the spare never became a replica. Its start waits for every
other voter, the silent one too. Demotion had come first out of necessity.

| Option | Result |
|---|---|
| Require a majority's DNS answers for a death | Rejected untried. Kubernetes drops a partitioned pod from every answer |
| Copy to the unconfirmed spare, then demote and promote | Rejected untried. It shortens the window, but in one seed the disk was lost 6 ms after the demotion |
| Confirm a learner with a majority of replies | Unsafe. The voter that did not reply can become leader and promote an earlier start of that node |
| **Confirm it by a committed configuration that carries its start** | Chosen. Every later leader has that entry. It needs no new message, since two replies of one term show it |

My first version left four voters until the old one could be removed, which a `View` or a stale placement delayed. With one of them silent, the group needed all three
others, while readiness let the next node go. Two of the first 63 `operator` seeds showed that once timings had shifted. A silent voter is now demoted with the promotion.

The price is that a dead voter blocks a start without proof until its replacement votes, for at most the 60 s that apply to any silent voter.

## When to replace

| Outage | Needs |
|---|---|
| `crash-loop`: processes down for 1 to 15 s | No snapshot |
| `lost-machines`: a process gone for good, 24 s before a start without proof | Replacement within that time |
| A zone down for 30 s | No snapshot |

No single timeout fits, but the outages differ. A process that stopped alone and without a `Shutdown`, and whose host refuses connections, is replaced after 20 s:
its supervisor has not restarted it. A silent host keeps the 5 minutes, since reboots and partitions usually end. A machine that really burns down is silent too,
so three such losses within 5 minutes still lose commits, unless the first one's entry is removed.

My first run of `lost-machines` lost nothing, but ended with two copies missing. A leader that had restarted did not know of the first crash, counted on that
node, and so did not replace the second. A refusing member that no longer votes is therefore never counted on. The original scenario then passed with 61,645 calls:
no commit lost, no operator action and no copy missing. `crash-loop` sent no snapshot, with a `stalled_share` of 0.009 (one run each).

## Why G11 keeps its limit

Let A and B vote, with C demoted. Demotion exists so that B can start without a proof on A's word alone. Suppose that B and the returned C could also commit
while A is down. Then B is rolled back, C is cut off, and A returns with its proof. A and B see exactly what they see when C is gone and B has merely rebooted, and
continue without those commits. A's proof does not help, since A has forgotten nothing: it never knew. So the two abilities exclude each other.

Never demoting a voter whose host refuses connections would close G11. But a deleted disk behind a reused address looks the same, and every later reboot of
a service without a spare would then need `force`. The limit therefore remains for such a service, for a silent host between 60 s and 5 minutes, and for a copy that outlasts the demotion timeout.
