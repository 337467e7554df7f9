# The envelope of a payload, and database format 5

## Problem

b70e4a4 listed the omitted fields of a JSON payload as hashes in its trailing whitespace. Nothing that showed a payload showed them, and any tool that
reformatted the document dropped them. Protocol buffers had no such list at all: when a deploy renumbered a field, an open run decoded its value into
another field, or as zero.

Both need a description of the sender's type beside the payload. That changes what is stored and sent, and a replicated database can fail over to a node of
b70e4a4 in the middle of a rolling upgrade. That node refuses a newer format, and keeps the leadership.

## Where the description goes

| Option | Assessment |
|---|---|
| Drop the list, and emit the omitted fields or treat a missing optional field as no evidence | The first changes documents; the second lets the rename of an `omitempty` field pass |
| Call metadata | Only requests have it, and handlers see it |
| An unknown protobuf field | It reaches `proto.Equal` and forwarded messages at older peers, and hides meaning just as the whitespace did |
| A side table | An older leader ignores it, but does not collect it, and it costs a page per commit |
| A second byte string in every record, message and function that carries a payload | About a hundred sites, for bytes that only the typed layer reads |
| A header with named fields before the codec's bytes, opaque to the kernel | Chosen. A payload that needs no field has no header |

The header starts with an 8-byte marker, and a body that starts with the marker always gets a header, so `BytesCodec` stays exact. Bytes that b70e4a4 stored
or sent would be misread only if they began with that marker and valid fields.

My first design gave codecs a `MarshalWithSchema`. A codec that embeds `JSONCodec` and overrides `Marshal` to encrypt would have inherited it, and been
bypassed. `SchemaCodec` therefore only adds methods that never see the bytes. The price is that a codec which wraps `JSONCodec` has no list of omitted
fields, so it refuses an added field beside an empty optional one until the type declares it.

## When the format rises

| Option | Assessment |
|---|---|
| At the first `Open`, as for formats 2 to 4 | A failover to an older node stops the instance until an upgraded one takes it back |
| By an operator's command | A step that is forgotten leaves the protobuf check off for good |
| When the service's record shows that every node is upgraded | Chosen. A single copy rises at once |

Until then the machine converts each payload as it stores it: the list returns to the whitespace, and a protobuf schema is dropped. It does the same for a peer
of wire version 3. Requests between nodes have no version, so they carry the old form, and the header after their last field, which older nodes ignore.

## What a protobuf schema holds

For each message type that occurs in the payload: the number and a hash of the name of each field, whether any message sets it, and the reserved numbers. That
is 6 bytes for each unset field and 8 for each set one. Names alone detect a moved field. A field that changes both name and number looks like a removal and an
addition, so it follows the rule for JSON, with protobuf's own `reserved` as the declaration.
