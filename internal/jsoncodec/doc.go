// Package jsoncodec encodes and decodes payloads with encoding/json, and refuses what that package
// would change silently (journal/json-codec.md). That package writes every value, and parses every document except
// those that canonical.go accepts. scan.go only finds the boundaries of values.
//
// Invariants:
//
//   - The Body that Marshal returns is the result of json.Marshal.
//   - Marshal refuses a value that its own type would decode as another value.
//   - Unmarshal refuses a document that lacks a field of the target and has one that the target lacks,
//     which is how a rename appears. Either difference alone is an added or a removed field.
//   - Neither function expands its input beyond the limits of base.CheckDecodedSize and base.PayloadBytesCeiling.
//   - The text of an error names fields and types, and never contains a value or a map key.
//
// Unmarshal encodes its result again. If that reproduces the document, as it does whenever both sides
// have the same type, nothing was lost. Only a difference leads to a comparison of the two documents.
package jsoncodec
