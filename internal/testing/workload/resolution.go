package workload

import "github.com/gulmarfreight/callkernel"

// NewResolution returns the resolution that gives a call in doubt state. Its response names no instance,
// which tells the hooks not to compare it with the effect. It is forced, since the state comes from the whole history.
func NewResolution(state callkernel.State) callkernel.Resolution {
	if state == callkernel.StateDone {
		return callkernel.Resolution{State: state, Response: []byte("{}"), Force: true}
	}
	return callkernel.Resolution{State: state, Force: true}
}
