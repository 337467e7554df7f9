// Package base holds the identifiers, states, errors and limits that every layer shares, and the
// interfaces through which the simulator and the testbed replace a kernel's environment.
package base

import (
	"database/sql/driver"
	"fmt"
	"strconv"
	"strings"
)

// Incarnation is the random, non-zero id that is created with a database.
type Incarnation uint64

// String returns 16 hexadecimal digits.
func (i Incarnation) String() string { return fmt.Sprintf("%016x", uint64(i)) }

// Epoch is the random, non-zero id that each Open of a database commits.
type Epoch uint64

// String returns 16 hexadecimal digits.
func (e Epoch) String() string { return fmt.Sprintf("%016x", uint64(e)) }

// RecordID numbers the calls, runs and commits of one database from a single increasing counter.
type RecordID uint64

// Position identifies a commit in the history of an incarnation.
type Position struct {
	Epoch  Epoch
	Commit RecordID
}

// String returns "EPOCH@COMMIT".
func (p Position) String() string { return fmt.Sprintf("%s@%d", p.Epoch, p.Commit) }

// MethodName identifies a method. A timer has an empty Service.
type MethodName struct {
	Service string
	Name    string
}

// IsTimer reports whether the name belongs to a timer.
func (m MethodName) IsTimer() bool { return m.Service == "" }

// String returns "SERVICE.NAME", or "timer:NAME".
func (m MethodName) String() string {
	if m.IsTimer() {
		return "timer:" + m.Name
	}
	return m.Service + "." + m.Name
}

// CallID identifies a call across all instances. The zero value identifies no call; it is stored
// as SQL NULL and marshals to empty text.
type CallID struct {
	Epoch   Epoch
	Counter RecordID
}

// ParseCallID parses the output of [CallID.String].
func ParseCallID(text string) (CallID, error) {
	epochText, counterText, _ := strings.Cut(text, "-")
	epoch, epochErr := strconv.ParseUint(epochText, 16, 64)
	counter, counterErr := strconv.ParseUint(counterText, 10, 63)
	if len(epochText) != 16 || epochErr != nil || counterErr != nil {
		return CallID{}, Errorf(CodeInvalidArgument, "id %.64q is not 16 hexadecimal digits, a hyphen and a decimal counter", text)
	}
	return CallID{Epoch: Epoch(epoch), Counter: RecordID(counter)}, nil
}

// IsZero reports whether id is the zero value.
func (id CallID) IsZero() bool { return id == CallID{} }

// String returns "EPOCH-COUNTER", or "" for the zero value.
func (id CallID) String() string {
	if id.IsZero() {
		return ""
	}
	text := make([]byte, 0, 40)
	for shift := 60; shift >= 0; shift -= 4 {
		text = append(text, "0123456789abcdef"[id.Epoch>>shift&0xf])
	}
	return string(strconv.AppendUint(append(text, '-'), uint64(id.Counter), 10))
}

// MarshalText implements encoding.TextMarshaler.
func (id CallID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *CallID) UnmarshalText(text []byte) (err error) {
	*id = CallID{}
	if len(text) > 0 {
		*id, err = ParseCallID(string(text))
	}
	return err
}

// Value implements driver.Valuer.
func (id CallID) Value() (driver.Value, error) { return convertToSQL(id.String()), nil }

// Scan implements sql.Scanner.
func (id *CallID) Scan(source any) error { return scanText(source, id.UnmarshalText) }

// CancelID identifies one cancel request of a call. Number starts at 1.
type CancelID struct {
	CallID CallID
	Number uint64
	// Token distinguishes the request from one with the same Number that was not committed. An id in
	// which it is 0 stands for whichever request has Number.
	Token uint64
}

// String returns "CALLID/NUMBER/TOKEN", "CALLID/NUMBER" if Token is 0, or "" for the zero value.
func (id CancelID) String() string {
	if id == (CancelID{}) {
		return ""
	}
	text := id.CallID.String() + "/" + strconv.FormatUint(id.Number, 10)
	if id.Token != 0 {
		text += "/" + strconv.FormatUint(id.Token, 16)
	}
	return text
}

// MarshalText implements encoding.TextMarshaler.
func (id CancelID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *CancelID) UnmarshalText(text []byte) error {
	*id = CancelID{}
	if len(text) == 0 {
		return nil
	}
	callText, numberText, _ := strings.Cut(string(text), "/")
	numberText, tokenText, hasToken := strings.Cut(numberText, "/")
	if !hasToken {
		tokenText = "0"
	}
	callID, callErr := ParseCallID(callText)
	number, numberErr := strconv.ParseUint(numberText, 10, 64)
	token, tokenErr := strconv.ParseUint(tokenText, 16, 64)
	if callErr != nil || numberErr != nil || tokenErr != nil {
		return Errorf(CodeInvalidArgument,
			"cancel id %.96q is not a call id, a decimal number and an optional hexadecimal token, separated by slashes", text)
	}
	*id = CancelID{CallID: callID, Number: number, Token: token}
	return nil
}

// Value implements driver.Valuer.
func (id CancelID) Value() (driver.Value, error) { return convertToSQL(id.String()), nil }

// Scan implements sql.Scanner.
func (id *CancelID) Scan(source any) error { return scanText(source, id.UnmarshalText) }

func convertToSQL(text string) driver.Value {
	if text == "" {
		return nil
	}
	return text
}

func scanText(source any, unmarshal func([]byte) error) error {
	switch value := source.(type) {
	case nil:
		return unmarshal(nil)
	case string:
		return unmarshal([]byte(value))
	case []byte:
		return unmarshal(value)
	default:
		return Errorf(CodeInvalidArgument, "cannot scan an id from SQL type %T", source)
	}
}
