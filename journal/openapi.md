# The OpenAPI document

## Problem

A caller in another language had to copy each type by hand. [The manual](../docs/http.md#generate-a-client) describes the result.

## Schemas

A schema must say what `encoding/json` does, or a generated client compiles and then fails.

| Option | Finding |
|---|---|
| `ForType` of google/jsonschema-go 0.4.4 for whole types | Its source refuses recursive types and integer map keys, describes a `[]byte` as an array, and inlines every type |
| invopop/jsonschema 0.14.0 | Not tried. It would add four modules, one of them a release candidate |
| **jsonschema-go for the schema's model, the scalars and the tests' validation, and the codec's own plan for the fields** | The codec already resolves names, embedding and conflicts as `encoding/json` does. The walk has 170 lines, and the library has no dependencies |

A type has one schema for requests and responses. It requires the fields that a response always has, which is stricter than the server is with a request.
It does not forbid further members, so that a deploy can add a field to a response.

`GET /calls/ID` returns the union of the exposed methods' calls, which `method` tells apart. A path for each method would have needed new endpoints.
A callback has a handler of its own at a path that the service chooses, so the document lacks it.

## Checks

One test sends a request to each documented operation, and validates the answer. Another generates a client with openapi-typescript, compiles it strictly, and runs it against three nodes.
openapi-spec-validator accepted a document with every kind of route and type. No generator for another language was run.

The document is built once, in `NewHandler`, so no request is slower.
