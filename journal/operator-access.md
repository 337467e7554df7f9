# Who may operate an instance, and from a browser

## Problem

The admin API reads payloads and cancels payments. Every instance has a certificate from the same authority, so "any valid
certificate" would make each of 600 services an operator of all others. Yet the status page has to work in a browser, where client
certificates are awkward, and should show both sides of a call. These options were compared by reasoning, not by measurement.

| Option | Outcome |
|---|---|
| Trust loopback or the private network | Rejected: a sidecar makes every client local, and a web page can reach loopback |
| An instance queries its peers for the page | Rejected: its certificate would be an operator's after all |
| A login with a session cookie | Rejected: needs accounts or shared state on 600 instances |
| A role in the certificate, and `callkernel ui` as a local proxy | Chosen |

The command and an instance run the same server, for a fleet of many and of one. So the page exists once, and under `callkernel ui`
it follows a call across instances. The proxy requires a random token, which travels in the URL fragment and then in a header.

A browser sends a client certificate with any site's request, so certificates do not prevent request forgery. Changes therefore
pass Go's `CrossOriginProtection` and need the JSON media type. Anonymous access without TLS also checks the host name against DNS
rebinding. `Config.Insecure` does not imply `AllowAnonymous`.

## Retiring an instance

One peer's retirement is enough to fence a live instance, and a peer can check only its own connection. The command therefore first
asks the instance itself and all selected peers, and changes nothing if any of them sees it alive.

Wrong guess: a peer that was down during `retire` could be told later, with a flag `--replaced` that spared the new database. The
test showed that such a peer fences the replacement in its first handshake, before any operator can act. The remedy belongs in the
handshake, where a new database now adopts the retired incarnations as its predecessors. The flag was removed, and
`TestPeerThatMissedRetirementAcceptsReplacement` covers the case.
