package wire

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// maxCallTagsBytes bounds the routing key and the labels of a call, with a label that the kernel adds and with their lengths.
const maxCallTagsBytes = (base.MaxLabels + 2) * (base.MaxNameBytes + base.MaxKeyBytes + 8)

// CallTags is the encoded routing key and labels of a call, from Version6 on. A callee only stores it, for a caller that loses the call.
// It is empty for a call that has neither.
type CallTags string

// TaggedCall gives the tags of a call or run in a RecordPage.
type TaggedCall struct {
	CallID base.CallID
	Tags   CallTags
}

// EncodeCallTags is the inverse of CallTags.Decode.
func EncodeCallTags(routingKey string, labels map[string]string) CallTags {
	if routingKey == "" && len(labels) == 0 {
		return ""
	}
	encoder := binenc.NewEncoder(make([]byte, 0, 64))
	binenc.String(&encoder, &routingKey)
	encoder.StringMap(&labels)
	return CallTags(encoder.Buffer())
}

// Decode returns zero values for malformed tags, since only a report depends on them.
func (t CallTags) Decode() (routingKey string, labels map[string]string) {
	decoder := binenc.NewDecoder([]byte(t))
	binenc.String(&decoder, &routingKey)
	if decoder.StringMap(&labels); decoder.Err() != nil {
		return "", nil
	}
	return routingKey, labels
}

func (t CallTags) validateLength() error {
	return checkRange("Tags length", len(t), 0, maxCallTagsBytes)
}
