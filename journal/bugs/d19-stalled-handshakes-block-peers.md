# D19: Stalled handshakes kept peers out for 30 s

- **Found by:** the model tester `known`.
- **Symptom:** Behind 1,000 connections that sent only a ClientHello, three new peers waited 30 s.
- **Cause:** An answered handshake held one of 256 slots for 10 s.
- **Fix:** An address that holds most slots and completes no handshake loses them after 1 s. The peers then waited 3.1 s. A fixed limit per address
  would have evicted real peers behind a NAT. Clients on several addresses can still hold the slots for 10 s.
- **Cost:** None for peers.
- **Test:** `TestAddressThatOnlyStallsLosesItsSlotsEarly`.
