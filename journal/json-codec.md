# The JSON library

Payloads are encoded and decoded on the writer. At the baseline, `encoding/json` decoding was 6.4% of
the CPU of `bench dense`. Times are µs for the benchmark's request, and for a booking with nested
structs, times and a map.

| Library | Encode | Decode | Differences from `encoding/json` |
|---|---|---|---|
| `encoding/json` | 0.7; 2.5 | 3.8; 5.4 | |
| `go-json-experiment/json/v1` 1.27.2 | 1.0; 2.0 | 1.7; 2.8 | None in 31 edge cases |
| `segmentio/encoding` 0.5.4 | 0.4; 1.0 | 0.4; 2.6 | Accepts a `uint64` that overflows |
| `goccy/go-json` 0.12.0 | 0.6; 0.8 | 0.7; 1.6 | See below |

Commit `06914c3` switched to goccy, after it had passed the 31 cases; decoding fell to 1.8% of the
profile. A differential fuzz of 212,000 inputs on one large type found nothing either. Varying the
*types* did: on 274 of 30,000 random types the encodings differed. In the cases that I read, goccy
calls a pointer-receiver marshaler on a value that is not addressable, and the standard library does
not. Its decoder alone matched on 100,000 random types.

The default is `encoding/json` again. A payload that silently differs is worse than 5% of a dense
call, which would not close the gap to gRPC, and goccy adds 3 MB and much unsafe code to every
service. The experiment's package would gain 2%, and becomes the standard library's implementation
in Go 1.27 at no cost. A service that needs more sets `WithCodec`.
