package base

// A short payload can describe a large value: each "{}" of a JSON array becomes a whole struct. So codecs estimate the
// memory of a value before they decode it (journal/input-limits.md).
const (
	// MaxNestingDepth bounds the levels of a payload. encoding/json and protobuf decode no more.
	MaxNestingDepth = 10_000
	// MinDecodedLimit is the memory that any payload may occupy once decoded.
	MinDecodedLimit = 64 << 20
	// maxExpansionFactor bounds that memory for a long payload, as a multiple of its length.
	maxExpansionFactor = 16
)

// CheckDecodedSize returns an error with CodePayloadTooLarge if a payload of payloadBytes may not occupy decodedBytes.
func CheckDecodedSize(payloadBytes int, decodedBytes int64) error {
	if limit := max(MinDecodedLimit, maxExpansionFactor*int64(payloadBytes)); decodedBytes > limit {
		return Errorf(CodePayloadTooLarge, "the payload of %d bytes would occupy about %d once decoded; the limit is %d", payloadBytes, decodedBytes, limit)
	}
	return nil
}

// NewEncodedSizeError is the error of a codec that stops at PayloadBytesCeiling, before it has encoded a value.
func NewEncodedSizeError() error {
	return Errorf(CodePayloadTooLarge, "the value needs more than %d bytes, which exceeds any MaxPayloadBytes", PayloadBytesCeiling)
}
