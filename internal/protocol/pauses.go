package protocol

import (
	"cmp"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// A pause is a record.Hold that selects runs by their method, and has no expiry (journal/pause-and-terminate.md). Unlike the hold of a
// cancel, it also selects a run past DisableCancel, and ends no attempt. The callee grants no turn for a paused method, so a backlog
// stays on its callers' disks.

// maxListedMethods bounds the method names in an error message.
const maxListedMethods = 20

func (m *Machine) isMethodPaused(name base.MethodName) bool {
	return slices.ContainsFunc(m.holds.list.Get(), func(hold *record.Hold) bool { return hold.Pause != nil && hold.Pause.Covers(name) })
}

// isPaused reports whether a pause keeps the handler of r from starting or resuming.
func (m *Machine) isPaused(r *run) bool {
	return !r.State.IsFinal() && !r.isExecuting() && m.isMethodPaused(r.Method)
}

func (r *run) isExecuting() bool { return r.current != nil && !r.parked }

// parsePausedMethod returns the Name of record.Pause.Method for method, which is "SERVICE.NAME" or empty.
func parsePausedMethod(service, method string) (string, error) {
	name, isOwn := strings.CutPrefix(method, service+".")
	switch {
	case method == "":
		return "", nil
	case !isOwn:
		return "", base.Errorf(base.CodeInvalidArgument, "method %q is not %s.NAME; an instance pauses only the methods of its own service",
			method, service)
	}
	return name, base.ValidateName("method", name)
}

// ValidatePause checks a pause of Succession.Pauses.
func ValidatePause(service string, pause base.Pause) error {
	_, err := parsePausedMethod(service, pause.Method)
	return cmp.Or(err, (&base.PauseRequest{Reason: pause.Reason, Operator: pause.Operator}).Validate())
}

func matchPause(methodName string) func(*record.Hold) bool {
	return func(hold *record.Hold) bool { return hold.Pause != nil && hold.Pause.Method.Name == methodName }
}

// Pause stores a pause, unless its method has one. It returns the stored one.
func (m *Machine) Pause(request *base.PauseRequest) (base.Pause, error) {
	methodName, err := parsePausedMethod(m.self.Service, request.Method)
	if err := cmp.Or(err, request.Validate(), m.CheckActive(), m.checkFormat8("pause")); err != nil {
		return base.Pause{}, err
	}
	m.forceCommit() // A deposed leader must not answer from its outdated pauses.
	holds := m.holds.list.Get()
	if index := slices.IndexFunc(holds, matchPause(methodName)); index >= 0 {
		return m.describePause(holds[index].Pause), nil
	}
	name := base.MethodName{Service: m.self.Service, Name: methodName}
	pause := &record.Pause{Method: name, Reason: request.Reason, Operator: request.Operator, PausedAt: m.now.Wall}
	if methodName != "" && !request.Force {
		if err := m.checkHandler(name); err != nil {
			return base.Pause{}, err
		}
	}
	m.addHold(&record.Hold{ExpiresAt: record.Never, Pause: pause})
	for _, r := range m.listPausedRuns(pause) {
		if r.current == nil && r.Execution.HasCrashMarker { // A crash during the pause must not be attributed to the handler.
			m.editExecution(&r.task).HasCrashMarker = false
		}
		m.rescheduleRun(r)
	}
	return m.describePause(pause), nil
}

// checkHandler refuses a mistyped method name, whose pause would stop nothing.
func (m *Machine) checkHandler(name base.MethodName) error {
	if target := m.methods[name]; target != nil && target.hasHandler() {
		return nil
	}
	var names []string
	for _, target := range m.methods {
		if target.hasHandler() {
			names = append(names, target.name.String())
		}
	}
	if slices.Sort(names); len(names) > maxListedMethods {
		names = append(names[:maxListedMethods], "...")
	}
	return base.Errorf(base.CodeUnknownMethod, "this instance has no handler for %s, only for: %s; "+
		"--force (PauseRequest.Force) pauses a method that a later deploy adds", name, cmp.Or(strings.Join(names, ", "), "none"))
}

// Resume deletes the pause whose PauseRequest.Method was method, and reports whether there was one.
func (m *Machine) Resume(method string) (wasPaused bool, _ error) {
	methodName, err := parsePausedMethod(m.self.Service, method)
	if err := cmp.Or(err, m.CheckActive()); err != nil {
		return false, err
	}
	m.forceCommit() // As in Pause.
	holds := m.holds.list.Get()
	if methodName != "" && slices.ContainsFunc(holds, matchPause("")) && !slices.ContainsFunc(holds, matchPause(methodName)) {
		return false, base.Errorf(base.CodeInvalidArgument, `%s has no pause of its own, and its whole service is paused; run "callkernel resume %s", `+
			"after a pause of each method that has to stay paused", method, m.self.Service)
	}
	if !slices.ContainsFunc(holds, matchPause(methodName)) {
		return false, nil
	}
	m.deleteHolds(matchPause(methodName))
	pause := &record.Pause{Method: base.MethodName{Service: m.self.Service, Name: methodName}}
	for _, r := range m.listPausedRuns(pause) {
		if r.parked {
			r.current.wasPaused = true
		}
		m.rescheduleRun(r)
	}
	return true, nil // An admission with waiting callers polls, and so grants their turns.
}

// listPausedRuns returns the open runs in memory whose method pause covers, by id.
func (m *Machine) listPausedRuns(pause *record.Pause) []*run {
	return m.listOpenRuns(func(r *run) bool { return pause.Covers(r.Method) })
}

// ListPauses returns the stored pauses, oldest first.
func (m *Machine) ListPauses() (pauses []base.Pause) {
	for _, hold := range m.holds.list.Get() {
		if hold.Pause != nil {
			pauses = append(pauses, m.describePause(hold.Pause))
		}
	}
	return pauses
}

func (m *Machine) describePause(pause *record.Pause) base.Pause {
	description := pause.Describe()
	for _, r := range m.runs {
		if r.isExecuting() && r.current.kind == LongHandler && pause.Covers(r.Method) {
			description.RunningAttempts++
		}
	}
	for a := range m.scheduler.slotHolders { // A fenced attempt can still work in an outside system.
		if a != a.run.current && a.kind == LongHandler && pause.Covers(a.run.Method) {
			description.RunningAttempts++
		}
	}
	if m.mayHaveOtherAttempts() { // Their number and their methods are not reported.
		description.RunningAttempts++
	}
	return description
}
