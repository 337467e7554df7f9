package mux

import (
	"encoding/binary"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// frameKind is the first byte of a frame of the multiplexer. It is even and not zero, whereas a frame of package
// wire starts with the low byte of a channel tag, which is odd or zero.
type frameKind byte

const (
	kindOffer frameKind = 2 * (iota + 1)
	kindHandshakeReply
	kindOpen
	kindAccept
	kindClose
	kindData
	kindLocate
	kindLocation
	_ // b445def9 uses these two values, and ignores the later ones.
	_
	kindAnnounced
	kindStandby
	kindStandbyReady
	kindIdle
)

// offerFrame asks for a handshake reply.
var offerFrame = [17]byte{byte(kindOffer)}

// IsMultiplexed reports whether frame belongs to the multiplexer, as opposed to a link's direct stream.
func IsMultiplexed(frame []byte) bool { return len(frame) > 0 && frame[0] != 0 && frame[0]%2 == 0 }

// controlFrame holds the fields of every kind except kindOffer and kindData.
type controlFrame struct {
	kind frameKind

	// The fields of kindHandshakeReply.
	node, service         string
	isMovable, isInternal bool
	needsReply            bool
	// deployment is 0 if the sender has none, or is of a release that does not send it.
	deployment uint64
	// timeoutFactor is the result of getAnswerFactor, or 0 from a release that does not send it.
	timeoutFactor uint64
	// health is zero from a release that does not send it.
	health LinkHealth
	// usesLocks is false from b445def9, which sends none of the next three fields.
	usesLocks bool
	// expectedID is the id in the sender's lock of the receiver's service, or 0. hasExpectedID says that the sender knows that service.
	expectedID    uint64
	hasExpectedID bool
	// replacedID is the argument of SetReplacedID.
	replacedID uint64
	// address is that at which the sender has found itself in DNS, or empty.
	address string

	streamID uint64
	// from and to name the endpoints of kindOpen. to is also the instance of kindLocate, kindLocation and the standby kinds.
	from, to string
	// isAnnouncement marks a kindOpen that kindAnnounced answers.
	isAnnouncement bool
	// term is that of the sender's endpoint, or of the leader that kindLocation names.
	term uint64
	// target is the node name or address of kindLocation. In kindLocate, it is the node that has not answered a dial, or empty.
	target string
	// reason explains kindClose.
	reason string

	// version numbers the peers of kindStandby, and is returned in kindStandbyReady.
	version uint64
	peers   []standbyPeer
}

func (f *controlFrame) codeFields(c *binenc.Coder) {
	switch f.kind {
	case kindHandshakeReply:
		binenc.String(c, &f.node)
		binenc.String(c, &f.service)
		c.Bool(&f.isMovable)
		c.Bool(&f.isInternal)
		c.Bool(&f.needsReply)
		if !c.IsDecoding() || len(c.Buffer()) > 0 {
			binenc.Uint(c, &f.deployment)
		}
		if !c.IsDecoding() || len(c.Buffer()) > 0 {
			binenc.Uint(c, &f.timeoutFactor)
		}
		if !c.IsDecoding() || len(c.Buffer()) > 0 {
			c.Bool(&f.health.CanHandOver)
			binenc.Uint(c, &f.health.BrokenLinkCount)
			c.Bool(&f.health.IsVacated)
		}
		if f.usesLocks || c.IsDecoding() && len(c.Buffer()) > 0 { // b445def9 reads two hashes of its directory here, and ignores zeros.
			binenc.Uint(c, new(uint64))
			binenc.Uint(c, new(uint64))
		}
		if f.usesLocks = f.usesLocks || c.IsDecoding() && len(c.Buffer()) > 0; f.usesLocks {
			c.Bool(&f.hasExpectedID)
			binenc.Uint(c, &f.expectedID)
			binenc.Uint(c, &f.replacedID)
			binenc.String(c, &f.address)
		}
	case kindOpen, kindAccept, kindAnnounced:
		binenc.Uint(c, &f.streamID)
		binenc.String(c, &f.from)
		binenc.String(c, &f.to)
		binenc.Uint(c, &f.term)
		if f.isAnnouncement || c.IsDecoding() && len(c.Buffer()) > 0 {
			c.Bool(&f.isAnnouncement)
		}
	case kindStandby, kindStandbyReady:
		binenc.String(c, &f.to)
		binenc.Uint(c, &f.version)
		binenc.Slice(c, &f.peers, codeStandbyPeer)
	case kindClose:
		binenc.Uint(c, &f.streamID)
		binenc.String(c, &f.reason)
	case kindLocate, kindLocation:
		binenc.String(c, &f.to)
		binenc.String(c, &f.target)
		binenc.Uint(c, &f.term)
	default: // kindIdle has no fields. The receiver ignores a kind of a later version.
	}
}

func (f controlFrame) encode() []byte {
	encoder := binenc.NewEncoder([]byte{byte(f.kind)})
	f.codeFields(&encoder)
	return encoder.Buffer()
}

// decodeControlFrame ignores trailing bytes, in which a later version can add fields.
func decodeControlFrame(data []byte) (controlFrame, error) {
	frame, decoder := controlFrame{kind: frameKind(data[0])}, binenc.NewDecoder(data[1:])
	if frame.codeFields(&decoder); decoder.Err() != nil {
		return frame, base.Errorf(base.CodeMalformedFrame, "multiplexer frame of kind %d: %w", frame.kind, decoder.Err())
	}
	return frame, nil
}

func appendDataFrame(buffer []byte, streamID uint64, content []byte) []byte {
	return append(binary.AppendUvarint(append(buffer, byte(kindData)), streamID), content...)
}

// GetStreamContent returns what frame carries for an instance, or nil. It serves the tracing of a simulated network.
func GetStreamContent(frame []byte) []byte {
	if !IsMultiplexed(frame) {
		return frame
	}
	if streamID, content, err := decodeDataFrame(frame); frameKind(frame[0]) == kindData && err == nil && streamID&nodeStreamFlag == 0 {
		return content
	}
	return nil
}

// RefusesDirectStream reports whether frame closes the direct stream with a reason. It serves the checks of a simulated network.
func RefusesDirectStream(frame []byte) bool {
	if !IsMultiplexed(frame) || frameKind(frame[0]) != kindClose {
		return false
	}
	decoded, err := decodeControlFrame(frame)
	return err == nil && decoded.streamID == directStreamID && decoded.reason != ""
}

func decodeDataFrame(data []byte) (streamID uint64, content []byte, err error) {
	streamID, length := binary.Uvarint(data[1:])
	if length <= 0 {
		return 0, nil, base.Errorf(base.CodeMalformedFrame, "a data frame has no valid stream id")
	}
	return streamID, data[1+length:], nil
}
