package workload

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
)

const (
	// The fields other than the padding take at least this many bytes of a payload.
	requestFieldBytes  = 40
	responseFieldBytes = 56

	paddingAlphabet = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"
	metadataKey     = "token"
)

// The ranges of indexes from which the tokens of related calls are derived.
const (
	copyTokenBase uint64 = iota << 32
	childTokenBase
	followUpTokenBase
	compensationTokenBase
)

var sharedPadding = strings.Repeat(paddingAlphabet, 1024)

// request carries what the handler and the hooks need to write rows that the checker can judge.
type request struct {
	Token       uint64            `json:"token"`
	Parent      callkernel.CallID `json:"parent,omitzero"`
	Flags       checker.Flags     `json:"flags,omitzero"`
	OrderingKey uint64            `json:"ordering_key,omitzero"`
	Owner       string            `json:"owner,omitzero"`
	// Metadata is the value that the call's metadata must have under metadataKey.
	Metadata string   `json:"metadata,omitzero"`
	Behavior Behavior `json:"behavior,omitzero"`
	Padding  string   `json:"padding"`
}

type response struct {
	Instance string `json:"instance"`
	// Time makes the responses of two attempts differ.
	Time            int64         `json:"time"`
	HandlerDuration time.Duration `json:"handler_duration,omitzero"`
	Padding         string        `json:"padding"`
}

// buildPadding returns text that depends on token, so that swapped payloads change a digest.
func buildPadding(token uint64, size int) string {
	start := int(token % uint64(len(paddingAlphabet)))
	end := start + max(size, 0)
	if end > len(sharedPadding) {
		return strings.Repeat(paddingAlphabet, end/len(paddingAlphabet)+1)[start:end]
	}
	return sharedPadding[start:end]
}

// newEvent returns the fields that every event about the call id with this request has.
func (r *request) newEvent(id callkernel.CallID) checker.Event {
	return checker.Event{CallID: id, Token: r.Token, Parent: r.Parent, Flags: r.Flags, OrderingKey: r.OrderingKey}
}

// addResponse adds the digest of both payloads to event. Each side computes it from its own copies.
func (r *request) addResponse(event *checker.Event, result *response) {
	if result.Instance == "" {
		return // An operator resolved the call.
	}
	event.Digest, event.HandlerNanoseconds = checker.HashWords(r.Token, uint64(result.Time)), int64(result.HandlerDuration)
	for _, text := range [...]string{r.Padding, result.Instance, result.Padding} {
		event.Digest = checker.HashWords(event.Digest, xxhash.Sum64String(text))
	}
}

// preparedCall holds the arguments of Method.Call or Method.CallChild.
type preparedCall struct {
	method  *method
	request request
	options []callkernel.CallOption
	// id is set once the call has been made.
	id callkernel.CallID
}

func (a *App) prepareCall(call *Call, token uint64) (preparedCall, error) {
	methods := a.methods[call.Service]
	if methods == nil {
		return preparedCall{}, base.Errorf(base.CodeInvalidArgument, "service %q is not in Config.Services", call.Service)
	}
	prepared := preparedCall{method: methods[call.Method], request: request{
		Token: token, Flags: call.computeFlags() | checker.FlagResultHook, Behavior: call.Behavior,
		Padding: buildPadding(token, call.RequestBytes-requestFieldBytes),
	}}
	if call.RoutingKey != "" {
		prepared.addOption(callkernel.WithRoutingKey(call.RoutingKey))
		if a.config.GetOwner != nil {
			prepared.request.Owner = a.config.GetOwner(call.Service, call.RoutingKey)
		}
	}
	if call.OrderingKey != "" {
		prepared.addOption(callkernel.WithOrderingKey(call.OrderingKey))
		prepared.request.OrderingKey = xxhash.Sum64String(a.config.Instance + " " + call.Service + " " + call.OrderingKey)
	}
	if call.SendsMetadata {
		prepared.request.Metadata = strconv.FormatUint(token, 16)
		prepared.addOption(callkernel.WithMetadata(metadataKey, prepared.request.Metadata))
	}
	if call.Delay > 0 {
		prepared.addOption(callkernel.WithDelay(call.Delay))
	}
	if call.Timeout > 0 {
		prepared.addOption(callkernel.WithTimeout(call.Timeout))
	}
	if call.Detached {
		prepared.addOption(callkernel.WithDetached())
	}
	return prepared, nil
}

func (p *preparedCall) addOption(option callkernel.CallOption) { p.options = append(p.options, option) }

// computeFlags tells the checker which final states the call may have.
func (c *Call) computeFlags() (flags checker.Flags) {
	setFlag := func(flag checker.Flags, condition bool) {
		if condition {
			flags |= flag
		}
	}
	setFlag(checker.FlagDeadline, c.Timeout > 0)
	setFlag(checker.FlagDetached, c.Detached)
	setFlag(checker.FlagHookFails, c.Behavior.HookFailures > 0)
	setFlag(checker.FlagHasChildren, len(c.Behavior.Children) > 0)
	setFlag(checker.FlagMayFail, c.canFail())
	setFlag(checker.FlagMayDeadlock, c.awaitsOrderedDescendant())
	setFlag(checker.FlagMustFail, c.Method == MethodForbidden || c.Behavior.Failure != FailureNone && c.Behavior.FailedAttempts == 0)
	setFlag(checker.FlagDelayed, c.canFail() || c.Delay > 0 || c.Timeout > 0 || c.OrderingKey != "" || c.awaitsOrderedDescendant())
	return flags
}

func (c *Call) canFail() bool {
	// A pause of the process can make any attempt of MethodTimed time out.
	return c.Method == MethodForbidden || c.Method == MethodTimed || c.Behavior.Failure != FailureNone ||
		slices.ContainsFunc(c.Behavior.Children, func(child Call) bool { return !child.Detached && (child.Timeout > 0 || child.canFail()) })
}

func (c *Call) awaitsOrderedDescendant() bool {
	return slices.ContainsFunc(c.Behavior.Children, func(child Call) bool {
		return !child.Detached && (child.OrderingKey != "" || child.awaitsOrderedDescendant())
	})
}
