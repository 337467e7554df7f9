package base

import (
	"fmt"
	"slices"
	"strings"
)

// State is the state of a call or a run. The numbers are stored and sent, so they never change.
type State uint8

// The states of a call. A run is never in doubt.
const (
	StatePending   State = 1
	StateRunning   State = 2
	StateInDoubt   State = 3
	StateDone      State = 4
	StateFailed    State = 5
	StateCancelled State = 6
)

var stateNames = []string{"", "pending", "running", "in_doubt", "done", "failed", "cancelled"}

// IsFinal reports whether s is done, failed or cancelled.
func (s State) IsFinal() bool { return s >= StateDone }

// String returns the state's lower-case name.
func (s State) String() string {
	if int(s) >= len(stateNames) {
		return fmt.Sprintf("State(%d)", uint8(s))
	}
	return stateNames[s]
}

// MarshalText implements encoding.TextMarshaler.
func (s State) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *State) UnmarshalText(text []byte) error {
	index := slices.Index(stateNames, string(text))
	if index < 0 {
		return Errorf(CodeInvalidArgument, "state %q is not one of %s", text, strings.Join(stateNames[1:], ", "))
	}
	*s = State(index)
	return nil
}

// Mode says how far an instance trusts its database.
type Mode string

const (
	// ModeVerifying lasts while Open asks witnesses and recent peers for proof of lost commits.
	ModeVerifying Mode = "verifying"
	// ModeUnconfirmed is a new database that no witness has confirmed. It commits only locally.
	ModeUnconfirmed Mode = "unconfirmed"
	// ModeQuarantined is a copied database that not every peer has confirmed. It runs nothing.
	ModeQuarantined Mode = "quarantined"
	// ModeActive is normal operation.
	ModeActive Mode = "active"
	// ModeFenced is a database that is proven to have lost commits. It runs nothing.
	ModeFenced Mode = "fenced"
	// ModeWaiting is reported in place of the others while the instance waits for a majority of its replicas.
	ModeWaiting Mode = "waiting"
)
