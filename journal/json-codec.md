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

## First decision, since reversed

`encoding/json` encodes, so the stored and sent bytes are unchanged, and goccy decodes, for 12% less CPU
and 3 MB more binary. `FuzzJSONCodecDecodesLikeStandardLibrary` compares the two decoders on random types
and on documents that only partly fit them. Twice 2 million cases showed two differences:

- With the `,string` option, Go 1.26 accepts `"10.0.0.1"` as a `json.Number`, and goccy refuses it.
- In two documents, a repeated key whose second value is `null` left a `[]byte` field set. `Marshal`
  writes no repeated key.

## One implementation, with checks

The two decoders did differ: on the float32 values `7.038531e-26` and `MaxFloat32`, and on Go 1.27's `embed` option. The fuzzer's
literals had none of them. Beyond that, `encoding/json` itself turns a renamed field into zero, rounds integers in an `any`, replaces
invalid UTF-8, and quotes values in its errors. Commit `06d00b8` removes goccy and adds package `jsoncodec`.

### Telling a rename from an added or removed field

| Option | Verdict |
|---|---|
| `DisallowUnknownFields` | It refuses every added field, and does not reach into `UnmarshalJSON` |
| A fingerprint of the type | It refuses every change |
| Refuse an object that has an unknown member and lacks a field | Chosen, but `omitempty` makes it ambiguous. Exempting optional fields lets their renames through; counting them refuses an added field whenever another is empty |

Only the sender knows whether it omitted a field or does not have it, so it has to say so.

| Carrier | Verdict |
|---|---|
| Write omitted fields as `null` | It changes the value for `json.RawMessage`, and for types that distinguish null from absent |
| An extra member | It reaches maps and strict unmarshalers at peers of earlier releases, and an array has no place for it |
| A field beside the payload | It needs four record formats and the wire, and is lost on the way to an earlier release |
| Trailing whitespace that encodes hashes of the omitted paths | Chosen at first, as the only part of a document that every decoder ignores. [An envelope](payload-envelope.md) has replaced it |

A hash has 24 bits, so a rename passes unnoticed with a probability of one in 17 million per omitted field. The idempotency digest excludes the
trailer, so stored keys still match. A payload of an earlier release has no trailer, which errs toward a refusal.

To find the unknown members, `Unmarshal` encodes its result again. Equal bytes prove that nothing was lost, and otherwise the two documents are
compared as trees. This needs no second parser, and also sees through custom unmarshalers, rounded numbers and truncated arrays. A per-type
plan skips the step for types that cannot lose anything, and supplies the optional fields and the tags.

For a simultaneous addition and removal I considered a tag on the added field. It would exempt that field from the check for good, including
its own later rename, so the tag names the removed field instead.

### Cost

`BenchmarkJSONCodec`, µs on Go 1.26.8, as the median of three runs on a busy machine:

| Decode | goccy | `encoding/json` | With checks |
|---|---|---|---|
| 256 bytes and an integer | 0.74 | 4.5 | 5.6 |
| A booking with times and a map | 1.7 | 4.6 | 7.5 |
| The same with an unknown field | 1.6 | 5.4 | 32 |
| 10,000 structs | 2,600 | 10,700 | 15,300 |

On Go 1.27.3, the first two take 2.0 and 3.3 µs without the checks, and 3.3 and 5.9 µs with them.

The checks add nothing measurable to encoding the first, and 2 µs to the booking, whose times and optional fields are inspected. The comparison
of trees is slow, but runs only while sender and receiver have different types.

In `bench dense --instances 2`, with both builds at the same time on the same cores, CPU per call rose from 82.4, 77.4 and 79.6 µs at `8c25a9e`
to 97.3, 89.5 and 96.9 µs at `06d00b8`, or by 16 to 22%. Two other series were too noisy to add anything: +3 to +16% at a load average of 90, and
+1 to +32% in alternating runs on a contended host. The testbed's binary shrank by 3.0 MB.

## One pass for canonical documents

Decoding was still 6% of a dense call with three copies, most of it on the callee's writer. `encoding/json` scans a document twice through a state machine.
Commit `6b1fbb8` decodes the common case directly, for 2%: a type of structs, slices, pointers, integers, strings and booleans, and a document without whitespace,
escapes, or unknown or reordered members.

That is a second decoder again, so it has none of the parts on which goccy differed: no floats, embedding, `,string`, repeated keys or unmarshalers. It reports no
error either. At the first unexpected byte it zeroes the target, and `encoding/json` and the checks decide. A test compares the two after each of
about 15,000 single-byte edits of a document, and `FuzzCanonicalDecoder` found no difference in 93,000 inputs. A type with a time, a float or a map gains nothing yet.
