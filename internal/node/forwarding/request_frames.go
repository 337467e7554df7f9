package forwarding

import (
	"errors"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/envelope"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

type requestKind uint8

const (
	kindSubmit requestKind = iota + 1
	kindCancel
	// kindRead returns the call once it satisfies condition.
	kindRead
	// kindAbandon ends the request with the same id.
	kindAbandon
	// kindSignal sends the payload of call to callID, as the signal that has the name of call's method.
	kindSignal
	// kindQuery uses the method, routing key and payload of call.
	kindQuery
	// kindClock reads the clock of the node.
	kindClock
	// kindProbe asks whether the request with the same id is being executed. Neither it nor its answer is sent while it could overtake
	// the request or its response. So the request is repeated only if it was lost, and not if the connection is slow.
	kindProbe
	// kindFindCompensation returns the results of engine.Engine.FindCompensation for callID, as the id and state of a call.
	kindFindCompensation
	// kindSubmitToInstance is the encoding of a kindSubmit whose call has an Instance. A node of wire version 5 would ignore that field, and
	// instead refuses this kind.
	kindSubmitToInstance
	// kindCallback gives the payload of call to the callback that has the name of call's method, and its idempotency key as the token.
	kindCallback
	// kindOfferBatches is answered by batchingHandler.
	kindOfferBatches
)

// request is an operation on an instance that another node may run.
type request struct {
	id       uint64
	kind     requestKind
	instance string

	call      protocol.CallRequest
	callID    base.CallID
	condition record.WaitCondition
	payloads  engine.Payloads
	// awaitsResult lets the response to kindSubmit wait up to submitResultTimeout for the call's result.
	awaitsResult bool
	// startTime is when the timeout of call began. If it is unset, that begins at the arrival.
	startTime processTime
	// startWallTime is what the submitter's wall clock showed at startTime. It is set only if call has an absolute time.
	startWallTime base.WallTime
	// cancelToken is the same in every attempt of one kindCancel.
	cancelToken uint64
	// signalSender belongs to kindSignal.
	signalSender protocol.SignalSender
	// queryDepth belongs to kindQuery; see database.WithQueryDepth.
	queryDepth uint8
	// isForFormerOwner says that an answer with lacksKey ends a kindSubmit. It is not encoded.
	isForFormerOwner bool
	// isRepeated says that an earlier attempt has failed. It is not encoded.
	isRepeated bool
	// ignoresRoute sends the request to its target wherever the instance runs. It is not encoded.
	ignoresRoute bool
}

type response struct {
	err error
	// cancelID answers kindCancel. call answers kindRead, and kindSubmit with its id or its final state.
	cancelID base.CancelID
	call     engine.Call
	// clock answers kindClock.
	clock processTime
	// instance has made the call of a kindSubmit. Its receiver sets it only for a former owner of the key's shard.
	instance string
	// lacksKey says that the instance has neither the idempotency key of a kindSubmit nor its shard.
	lacksKey bool
	// isApplicationError says that the handler of a kindQuery has returned err, for which base.IsApplicationError held.
	isApplicationError bool
	// wasResent says that the request was sent more than once, so that this may not be its only execution. It is not encoded.
	wasResent bool
}

// isWait reports whether r is a kindRead that can last as long as its call.
func (r *request) isWait() bool {
	return r.kind == kindRead && r.condition != record.AnyRecord && (r.condition.Kind != record.WaitForRevision || r.condition.MinRevision > 0)
}

// newFailure is not inlined, which would add a response to the stack frames of the tasks that wait.
//
//go:noinline
func newFailure(err error) *response { return &response{err: err} }

// requestSuffix ends a request unless it is zero.
type requestSuffix struct {
	isCompensation, requiresResultHook bool
	mayRepeat, isAwaitedByRedrive      bool
	compensates                        base.CallID
	startTime                          processTime
	cancelToken                        uint64
	fieldHashes                        string
	signalSender                       protocol.SignalSender
	submitter                          base.CallID
	queryDepth                         uint8
	// precedence follows the other fields of a kindSubmit, unless it is zero. A node of wire version 5 ignores it.
	precedence wire.Precedence
	// startWallTime follows precedence, unless it is zero. Release 6209476b ignores it.
	startWallTime base.WallTime
}

func (s *requestSuffix) codeFields(c *binenc.Coder) {
	c.Flags(&s.isCompensation, &s.requiresResultHook, &s.mayRepeat, &s.isAwaitedByRedrive)
	c.CallID(&s.compensates)
	s.startTime.codeFields(c)
	binenc.Uint(c, &s.cancelToken)
	binenc.Fixed64(c, new(uint64)) // Release b445def9 sends the checksum of its executable.
	binenc.String(c, &s.fieldHashes)
	s.signalSender.CodeFields(c)
	c.CallID(&s.submitter)
	binenc.Uint(c, &s.queryDepth)
}

func (t *processTime) codeFields(c *binenc.Coder) {
	binenc.Uint(c, &t.processID)
	binenc.Int(c, &t.monotonic)
}

func (r *request) getSuffix() requestSuffix {
	return requestSuffix{
		r.call.IsCompensation, r.call.RequiresResultHook, r.call.MayRepeat, r.call.IsAwaitedByRedrive, r.call.Compensates,
		r.startTime, r.cancelToken, string(r.call.FieldHashes), r.signalSender, r.call.Submitter, r.queryDepth, r.call.Precedence,
		r.startWallTime,
	}
}

func (r *request) setSuffix(s requestSuffix) {
	r.call.IsCompensation, r.call.RequiresResultHook, r.call.Compensates = s.isCompensation, s.requiresResultHook, s.compensates
	r.startTime, r.cancelToken, r.call.MayRepeat = s.startTime, s.cancelToken, s.mayRepeat
	r.signalSender, r.call.IsAwaitedByRedrive, r.call.Submitter, r.queryDepth = s.signalSender, s.isAwaitedByRedrive, s.submitter, s.queryDepth
	r.startWallTime = s.startWallTime
	if r.call.Precedence = s.precedence; s.fieldHashes != "" {
		r.call.FieldHashes = []byte(s.fieldHashes)
	}
}

func (r *request) codeFields(c *binenc.Coder) {
	binenc.Uint(c, &r.id)
	binenc.Uint(c, &r.kind)
	binenc.String(c, &r.instance)
	if r.kind == kindSubmit || r.kind == kindQuery {
		r.call.CodeFields(c)
		return
	}
	if r.kind == kindSignal {
		r.call.CodeFields(c)
	}
	c.CallID(&r.callID)
	binenc.Uint(c, &r.condition.MinRevision)
	binenc.Uint(c, &r.payloads)
	if r.kind == kindSubmitToInstance || r.kind == kindCallback {
		// Wire version 5 must be able to decode the optional fields of an unknown kind, and ignores what follows them.
		c.Bytes(new([]byte))
		c.Bool(new(bool))
		binenc.Slice(c, new([]uint64), binenc.Fixed64)
		new(requestSuffix).codeFields(c)
		binenc.String(c, &r.call.Instance)
		r.call.CodeFields(c)
	}
	if r.kind == kindSubmitToInstance {
		r.kind = kindSubmit
	}
}

// encode appends the kind of a read's condition, or the optional fields of another request. Those start with the header of the
// payload's envelope, which only release b445def9 sends separately. Without a suffix they are omitted if TrailerBytes is set, since
// the receiver would reset it.
func (r *request) encode() []byte {
	sent, encoder := *r, binenc.NewEncoder(nil)
	if r.kind == kindSubmit && r.call.Instance != "" {
		sent.kind = kindSubmitToInstance
	}
	suffix := r.getSuffix()
	hasSuffix := suffix != requestSuffix{}
	if sent.codeFields(&encoder); r.kind == kindRead {
		sent.condition.CodeKind(&encoder)
	} else if hasSuffix || (r.awaitsResult || len(r.call.Fingerprints) > 0) && sent.call.TrailerBytes == 0 {
		encoder.Bytes(new([]byte))
		encoder.Bool(&sent.awaitsResult)
		binenc.Slice(&encoder, &sent.call.Fingerprints, binenc.Fixed64)
		if hasSuffix {
			suffix.codeFields(&encoder)
		}
		if !suffix.precedence.IsZero() || suffix.startWallTime != 0 {
			suffix.precedence.CodeFields(&encoder)
		}
		if suffix.startWallTime != 0 {
			binenc.Int(&encoder, &suffix.startWallTime)
		}
	}
	return encoder.Buffer()
}

func decodeRequest(frame []byte) (message request, err error) {
	decoder := binenc.NewFrameDecoder(wire.DetachPayload(frame))
	if message.codeFields(&decoder); message.call.TrailerBytes < 0 || message.call.TrailerBytes > len(message.call.Payload) {
		return message, base.Errorf(base.CodeMalformedFrame, "a request's trailer of %d bytes is outside its payload", message.call.TrailerBytes)
	}
	switch {
	case message.kind == kindRead:
		message.condition.CodeKind(&decoder)
	case len(decoder.Buffer()) > 0:
		var header []byte
		decoder.Bytes(&header)
		decoder.Bool(&message.awaitsResult)
		binenc.Slice(&decoder, &message.call.Fingerprints, binenc.Fixed64)
		var suffix requestSuffix
		if len(decoder.Buffer()) > 0 {
			suffix.codeFields(&decoder)
		}
		if message.kind == kindSubmit && len(decoder.Buffer()) > 0 {
			suffix.precedence.CodeFields(&decoder)
		}
		if message.kind == kindSubmit && len(decoder.Buffer()) > 0 {
			binenc.Int(&decoder, &suffix.startWallTime)
		}
		if message.setSuffix(suffix); len(header) > 0 || suffix == (requestSuffix{}) {
			message.call.Payload, message.call.TrailerBytes = envelope.Join(message.call.Payload, header), 0
		}
	}
	return message, decoder.Err()
}

// codeFields covers what the public API shows of a call.
func (r *response) codeFields(c *binenc.Coder, id *uint64, failure **base.Error) {
	binenc.Uint(c, id)
	c.OptionalError(failure)
	c.CallID(&r.cancelID.CallID)
	binenc.Uint(c, &r.cancelID.Number)
	binenc.Uint(c, &r.cancelID.Token)
	call := &r.call
	c.CallID(&call.ID)
	c.MethodName(&call.Method)
	binenc.String(c, &call.Callee)
	binenc.Uint(c, &call.State)
	binenc.Uint(c, &call.Revision)
	binenc.Int(c, &call.Attempt)
	binenc.String(c, &call.Progress)
	binenc.Int(c, &call.CreatedAt)
	binenc.Int(c, &call.FinishedAt)
	binenc.Uint(c, &call.CancelCount)
	binenc.Slice(c, &call.CancelRanges, func(c *binenc.Coder, cancels *record.CancelRange) {
		binenc.Uint(c, &cancels.FirstNumber)
		binenc.Uint(c, &cancels.Token)
	})
	binenc.String(c, &call.CancelCode)
	binenc.Uint(c, &call.StoppedBy)
	c.OptionalError(&call.Error)
	c.Bytes(&call.Response.Data)
}

// responseSuffix follows the fields of a response.
type responseSuffix struct {
	client string
	// firstPayload belongs to an error with CodeIdempotencyConflict.
	firstPayload []byte
	// responseHeader is the header of the response's envelope, which only release b445def9 sends separately.
	responseHeader       []byte
	redrives, redrivenAs base.CallID
	firstFieldHashes     []byte
	clock                processTime
	instance             string
	lacksKey             bool
	// A node of wire version 5 omits the remaining fields.
	isApplicationError, isUnconfirmed, isPurged bool
}

func (s *responseSuffix) codeFields(c *binenc.Coder) {
	binenc.String(c, &s.client)
	c.Bytes(&s.firstPayload)
	c.Bytes(&s.responseHeader)
	c.CallID(&s.redrives)
	c.CallID(&s.redrivenAs)
	s.clock.codeFields(c)
	c.Bool(new(bool)) // In this field and the next, release b445def9 answers that checksum with its result hooks.
	binenc.Slice(c, new([]base.MethodName), (*binenc.Coder).MethodName)
	c.Bytes(&s.firstFieldHashes)
	binenc.String(c, &s.instance)
	c.Bool(&s.lacksKey)
	if !c.IsDecoding() || len(c.Buffer()) > 0 {
		c.Flags(&s.isApplicationError, &s.isUnconfirmed, &s.isPurged)
	}
}

func (r *response) encode(id uint64) []byte {
	failure, isCoded := errors.AsType[*base.Error](r.err)
	if r.err != nil && !isCoded {
		failure = base.Errorf(base.CodeStorageFailed, "%w", r.err)
	}
	sent, encoder, suffix := *r, binenc.NewEncoder(nil), responseSuffix{client: r.call.GetClient()}
	suffix.redrives, suffix.redrivenAs, suffix.clock = r.call.GetOptions().Redrives, r.call.RedrivenAs, r.clock
	suffix.instance, suffix.lacksKey, suffix.isApplicationError = r.instance, r.lacksKey, r.isApplicationError
	suffix.isUnconfirmed, suffix.isPurged = r.call.IsUnconfirmed, r.call.IsPurged
	sent.codeFields(&encoder, &id, &failure)
	if conflict, isConflict := errors.AsType[*protocol.KeyConflictError](r.err); isConflict {
		suffix.firstPayload, suffix.firstFieldHashes = conflict.FirstPayload, conflict.FirstFieldHashes
	}
	suffix.codeFields(&encoder)
	return encoder.Buffer()
}

func decodeResponse(frame []byte) (id uint64, answer response, err error) {
	var failure *base.Error
	decoder := binenc.NewFrameDecoder(wire.DetachPayload(frame))
	var suffix responseSuffix
	answer.codeFields(&decoder, &id, &failure)
	suffix.codeFields(&decoder)
	answer.call.Response.Data = envelope.Join(answer.call.Response.Data, suffix.responseHeader)
	answer.call.Options = &record.CallOptions{Labels: map[string]string{record.ClientLabel: suffix.client}, Redrives: suffix.redrives}
	answer.call.RedrivenAs, answer.call.IsUnconfirmed, answer.clock = suffix.redrivenAs, suffix.isUnconfirmed, suffix.clock
	answer.call.IsPurged = suffix.isPurged
	answer.instance, answer.lacksKey, answer.isApplicationError = suffix.instance, suffix.lacksKey, suffix.isApplicationError
	if failure != nil {
		if answer.err = failure; failure.Code == base.CodeIdempotencyConflict && !suffix.isApplicationError {
			answer.err = protocol.NewKeyConflict(failure.Message, suffix.firstPayload, suffix.firstFieldHashes)
		}
	}
	return id, answer, decoder.Err()
}
