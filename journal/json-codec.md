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

I first went back to `encoding/json` for both directions, on an estimate of 5% of a dense call. That
estimate left out the decoder's allocations and the response. Variants that ran at the same time on the
same cores, in µs of CPU per dense call:

| Decoder | Before | After |
|---|---|---|
| Go's new implementation (`GOEXPERIMENT=jsonv2`) | 64.1; 67.3; 64.8 | 61.0; 64.1; 63.9 |
| goccy | 66.6; 68.1; 71.4 | 57.2; 60.1; 63.2 |

## Decision

`encoding/json` encodes, so the stored and sent bytes are unchanged, and goccy decodes, for 12% less CPU
and 3 MB more binary. `FuzzJSONCodecDecodesLikeStandardLibrary` compares the two decoders on random types
and on documents that only partly fit them. Twice 2 million cases showed two differences:

- With the `,string` option, Go 1.26 accepts `"10.0.0.1"` as a `json.Number`, and goccy refuses it.
- In two documents, a repeated key whose second value is `null` left a `[]byte` field set. `Marshal`
  writes no repeated key.
