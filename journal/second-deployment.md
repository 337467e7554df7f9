# A second deployment

## The problem

In two `operator` seeds, `init` on empty nodes succeeded while the old nodes were down. The caller fenced the new instance, but had taken the new deployment id
from its oldest link, and still refused the old nodes 7 minutes after their return.

I suspected the confirmation of a first link, or the handling of crossed handshakes. Neither was involved. The survey of other services had two gaps:

- A link that closed counted as answered, and the transport abandons a dial when the peer's own connection arrives first. Only a refused connection now counts.
- A peer that had just started denied that it knew the service until its verification had ended, which takes a second if another peer is silent. It now reads its channels first.

A peer that is down cannot answer, so a second deployment remains possible, and the caller has to find its way back.

## Options

Only the last was built.

| Option | Fault |
|---|---|
| The caller prefers the id with which it last had a session | It was down, or the survey would have found it. Storing the id would refuse a restored service |
| The caller ignores an id whose instance it has fenced | A fenced instance sends no further `Hello`, so neither a restarted caller nor any other one learns that |
| The caller gives up an id whose nodes run nothing | An outage of production and one stale record would send calls to staging |
| The caller tries both, and the incarnation decides | That fences the instances of the other deployment, which may be production |
| The second deployment deletes its files and joins the first | A deletion on the evidence of DNS |
| A deployment with one fenced instance refuses other services | One restored instance and one stale record would stop production |
| **The same, once most of its instances are fenced** | Chosen. The fences are stored, callers need no change, and one peer cannot fence most instances of both |

With that change alone, the caller of seed 8001101 is connected to the old nodes 40 ms after the last new node has found them in DNS. The seed still fails then, since the
new nodes are not ready until an operator empties their disks. Their status says so, and `recover` is refused on them, because the peers would retire the real databases.

## What remains

An instance of the second deployment that no peer has met before runs calls. If half of them or more do, callers stay there until an operator stops those nodes.
A deployment that is restored from backups cannot be recovered while DNS lists a node of another one, and its callers meanwhile behave as if it were down.
