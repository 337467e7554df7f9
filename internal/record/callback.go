package record

import (
	"crypto/sha256"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// CallbackStep holds an encoded Callback. It needs Format8.
const CallbackStep StepKind = "callback"

// CallbackState says how far a callback has got. The numbers are stored, so they never change.
type CallbackState uint8

// The states of a callback.
const (
	// CallbackOpen accepts a completion.
	CallbackOpen CallbackState = 0
	// CallbackCompleted has a payload that no wait has received yet.
	CallbackCompleted CallbackState = 1
	// CallbackReceived has given its payload to a SelectStep.
	CallbackReceived CallbackState = 2
	// CallbackClosed was open when its wait ended with another case.
	CallbackClosed CallbackState = 3
)

// Callback is the value of a CallbackStep.
type Callback struct {
	// Name is that of the declaration, which decides the type of Payload.
	Name  string
	Token string
	State CallbackState
	// Payload is set in CallbackCompleted. Digest and CompletedAt are set from then on.
	Payload     []byte
	Digest      [sha256.Size]byte
	CompletedAt base.WallTime
	// EndedBy is the name of the SelectStep that has received or closed the callback.
	EndedBy string
}

// HasCompletion reports whether a completion was accepted.
func (c *Callback) HasCompletion() bool {
	return c.State == CallbackCompleted || c.State == CallbackReceived
}

func (c *Callback) codeFields(coder *binenc.Coder) {
	binenc.String(coder, &c.Name)
	binenc.String(coder, &c.Token)
	binenc.Uint(coder, &c.State)
	binenc.String(coder, &c.EndedBy)
	if c.HasCompletion() {
		coder.Array(c.Digest[:])
		binenc.Int(coder, &c.CompletedAt)
		coder.Bytes(&c.Payload)
	}
}

// Encode returns the value of the step. Its layout is part of the storage format.
func (c *Callback) Encode() []byte {
	encoder := binenc.NewEncoder(nil)
	c.codeFields(&encoder)
	return encoder.Buffer()
}

// DecodeCallback is the inverse of [Callback.Encode].
func DecodeCallback(value []byte) (callback Callback, _ error) {
	decoder := binenc.NewDecoder(value)
	if callback.codeFields(&decoder); decoder.Err() != nil {
		return Callback{}, base.Errorf(base.CodeCorrupt, "decode a saved callback: %w", decoder.Err())
	}
	return callback, nil
}

// callbackSignalPrefix has a character that no signal's name has.
const callbackSignalPrefix = "callback:"

// FormatCallbackSignal returns the name that stands for the CallbackStep stepName in RunWait.Signals and Selection.Signal.
func FormatCallbackSignal(stepName string) string { return callbackSignalPrefix + stepName }

// ParseCallbackSignal is the inverse of FormatCallbackSignal. It returns false for the name of a signal.
func ParseCallbackSignal(name string) (stepName string, isCallback bool) {
	return strings.CutPrefix(name, callbackSignalPrefix)
}

// DescribeSignal returns "the signal NAME" or "the callback NAME".
func DescribeSignal(name string) string {
	if stepName, isCallback := ParseCallbackSignal(name); isCallback {
		return "the callback " + stepName
	}
	return "the signal " + name
}

// CallbackStorage is the part of Storage that leads from a token to its step, until the run is closed.
type CallbackStorage interface {
	AddCallback(token string, run base.RecordID, stepName string)
	// FindCallback returns the run 0 for a token that it does not have.
	FindCallback(token string) (run base.RecordID, stepName string)
	RemoveCallback(token string)
}
