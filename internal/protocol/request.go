package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/envelope"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// TimeSpec is a point in time that can be relative to the creation of a call. The zero value is
// unset.
type TimeSpec struct {
	absolute   base.WallTime
	offset     time.Duration
	isRelative bool
	// isShifted says that absolute was converted from the wall clock of another node. It is not encoded.
	isShifted bool
}

// NewAbsoluteTime returns the TimeSpec for at, which is unset for the zero time.
func NewAbsoluteTime(at time.Time) TimeSpec { return TimeSpec{absolute: base.NewWallTime(at)} }

// NewRelativeTime returns the TimeSpec for offset after the creation of a call.
func NewRelativeTime(offset time.Duration) TimeSpec {
	return TimeSpec{offset: max(offset, 0), isRelative: true}
}

func (t TimeSpec) resolve(now base.WallTime) base.WallTime {
	if t.isRelative {
		return now.Add(t.offset)
	}
	return t.absolute
}

// AllInstances is the CallRequest.Instance of a submission that makes one call to each instance. No instance can have this name.
const AllInstances = "*"

// CallRequest holds an application's arguments for a new call or timer.
type CallRequest struct {
	Method  base.MethodName
	Payload []byte
	// TrailerBytes is the length of the trailer of a Payload without an envelope; see envelope.Envelope.MoveTrailer.
	TrailerBytes int
	// Fingerprints are hashes of the request's value: for its current type, and then for earlier ones. A call that has none is
	// stored whole for as long as its idempotency key.
	Fingerprints []uint64
	// FieldHashes becomes CallOptions.FieldHashes.
	FieldHashes    []byte
	RoutingKey     string
	SameInstanceAs base.CallID
	// Instance is the only instance that may run the call, or AllInstances.
	Instance string
	// AllowsAnyInstance waives the routing key of a keyed service. It is not forwarded: the submitting node calls CheckRoutingKey.
	AllowsAnyInstance bool
	IdempotencyKey    string
	OrderingKey       string
	Metadata          map[string]string
	Labels            map[string]string
	Precedence        wire.Precedence
	// HasPriority keeps a child call from inheriting its priority.
	HasPriority bool
	Start       TimeSpec
	Deadline    TimeSpec
	// TimeoutExcludesQueue becomes CallOptions.TimeoutExcludesQueue.
	TimeoutExcludesQueue bool
	// submitTime is the argument of SetSubmitTime.
	submitTime     time.Duration
	hasSubmitTime  bool
	Detached       bool
	IsCompensation bool
	Compensates    base.CallID
	// IsAwaitedByRedrive becomes CallOptions.IsAwaitedByRedrive.
	IsAwaitedByRedrive bool
	// Submitter becomes CallOptions.Submitter.
	Submitter base.CallID
	// MayRepeat is Draft.MayRepeat of the function that submits the request, which may run on another node.
	MayRepeat bool
	// RequiresResultHook says that the node that submits the request has an OnResult hook for Method.
	RequiresResultHook bool
	// IgnoresBacklogLimit is set for a call that is already committed in an outside database, and so cannot be refused for a full backlog,
	// or for a known callee that the directory omits. It is not forwarded.
	IgnoresBacklogLimit bool
}

// CodeFields encodes or decodes the request, for a node that forwards it and for the outbox of callkernelpg.
// Released nodes read exactly these fields, so a new one goes after them, in each of those two encodings.
func (r *CallRequest) CodeFields(c *binenc.Coder) {
	c.MethodName(&r.Method)
	c.Bytes(&r.Payload)
	binenc.Int(c, &r.TrailerBytes)
	binenc.String(c, &r.RoutingKey)
	c.CallID(&r.SameInstanceAs)
	binenc.String(c, &r.IdempotencyKey)
	binenc.String(c, &r.OrderingKey)
	c.StringMap(&r.Metadata)
	c.StringMap(&r.Labels)
	for _, spec := range []*TimeSpec{&r.Start, &r.Deadline} {
		binenc.Int(c, &spec.absolute)
		binenc.Int(c, &spec.offset)
		c.Bool(&spec.isRelative)
	}
	c.Bool(&r.Detached)
}

// HasTimeout reports whether the deadline is relative.
func (r *CallRequest) HasTimeout() bool { return r.Deadline.isRelative }

// HasRelativeTime reports whether the start or the deadline counts from the creation of the call.
func (r *CallRequest) HasRelativeTime() bool { return r.Start.isRelative || r.HasTimeout() }

// GetTimeout returns the relative deadline, or 0.
func (r *CallRequest) GetTimeout() time.Duration { return r.Deadline.offset }

// SetSubmitTime makes a timeout count from a time on the monotonic clock of this process, instead of from the creation of the call.
func (r *CallRequest) SetSubmitTime(monotonic time.Duration) {
	r.submitTime, r.hasSubmitTime = monotonic, true
}

// CheckRoutingKey returns an error if the service of the request needs a routing key, and nothing else selects an instance.
func (r *CallRequest) CheckRoutingKey(snapshot *directory.Snapshot, limits *base.Limits) error {
	if r.RoutingKey != "" || !r.SameInstanceAs.IsZero() || r.Instance != "" || r.AllowsAnyInstance {
		return nil
	}
	service, _ := snapshot.GetService(r.Method.Service)
	if !service.Keyed && (limits.IgnoresListedShards || !snapshot.HasListedShards(r.Method.Service)) {
		return nil
	}
	return base.Errorf(base.CodeInvalidArgument, "the call of %s has no routing key, but its service divides its data by key; pass WithRoutingKey, "+
		"or, if any instance can run it, WithAnyInstance to the call or WithOptionalRoutingKey to NewMethod", r.Method)
}

// SetMetadata adds or replaces a metadata entry.
func (r *CallRequest) SetMetadata(key, value string) {
	if r.Metadata == nil {
		r.Metadata = map[string]string{}
	}
	r.Metadata[key] = value
}

// getComparedBytes returns the part of payload that an idempotency key compares, which is the same in every format.
func getComparedBytes(payload []byte, trailerBytes int) []byte {
	return envelope.Open(payload[:len(payload)-trailerBytes]).Body
}

func (r *CallRequest) computeDigest() (digest [sha256.Size]byte) {
	hash := sha256.New()
	hash.Write(append(binary.AppendUvarint(nil, uint64(len(r.RoutingKey))), r.RoutingKey...))
	hash.Write(getComparedBytes(r.Payload, r.TrailerBytes))
	hash.Sum(digest[:0])
	return digest
}

// bindFingerprint returns CallOptions.Fingerprint for an element of Fingerprints.
func (r *CallRequest) bindFingerprint(fingerprint uint64) uint64 {
	return max(xxhash.Sum64(append(binary.LittleEndian.AppendUint64(nil, fingerprint), r.RoutingKey...)), 1)
}
