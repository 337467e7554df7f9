package adminapi

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	pauseRoute  = "POST /api/v1/pause"
	resumeRoute = "POST /api/v1/resume"
)

// PauseRequest pauses a method, or every method, of one instance.
type PauseRequest base.PauseRequest

func (r *PauseRequest) setOperator(name string) { r.Operator = name }

// ResumeRequest ends the pause whose PauseRequest had Method.
type ResumeRequest struct {
	Method string `json:"method,omitzero"`
}

// ResumeResult says whether the instance had that pause, and lists its other ones.
type ResumeResult struct {
	WasPaused       bool         `json:"was_paused"`
	RemainingPauses []base.Pause `json:"remaining_pauses,omitzero"`
}

// Pause implements Controller.
func (c *Client) Pause(ctx context.Context, request PauseRequest) (base.Pause, error) {
	return sendRequest[base.Pause](ctx, c, pauseRoute, request)
}

// Resume implements Controller.
func (c *Client) Resume(ctx context.Context, request ResumeRequest) (ResumeResult, error) {
	return sendRequest[ResumeResult](ctx, c, resumeRoute, request)
}

// ServicePause is the earliest of the pauses that the instances of a service have for one method, with the sum of their attempts.
type ServicePause struct {
	base.Pause

	Service   string   `json:"service"`
	Instances []string `json:"instances"`
}

// GetName returns the argument of "callkernel pause" and "callkernel resume".
func (p *ServicePause) GetName() string { return cmp.Or(p.Method, p.Service) }

// PauseList groups the pauses of instances by service and method.
type PauseList []ServicePause

// Add adds pauses of one instance.
func (l *PauseList) Add(service, instance string, pauses ...base.Pause) {
	for _, pause := range pauses {
		index := slices.IndexFunc(*l, func(listed ServicePause) bool { return listed.Service == service && listed.Method == pause.Method })
		if index < 0 {
			*l = append(*l, ServicePause{pause, service, []string{instance}})
			continue
		}
		listed := &(*l)[index]
		attemptCount := listed.RunningAttempts + pause.RunningAttempts
		if pause.PausedAt.Before(listed.PausedAt) {
			listed.Pause = pause
		}
		listed.RunningAttempts, listed.Instances = attemptCount, append(listed.Instances, instance)
	}
}

// listPauses also gives a problem to each instance that runs a method which another instance of its service has paused. An instance
// that was created or restored after the pause lacks it, and so does one that the command did not reach.
func listPauses(instances []InstanceStatus) (pauses PauseList) {
	for _, instance := range instances {
		pauses.Add(instance.Service, instance.Instance, instance.Result.Pauses...)
	}
	for index := range instances {
		instance, summary := &instances[index], &instances[index].Result
		for _, pause := range pauses {
			isCovered := slices.ContainsFunc(summary.Pauses, func(own base.Pause) bool { return own.Covers(pause.Method) })
			if instance.Error == nil && summary.Mode != base.ModeWaiting && instance.Service == pause.Service && !isCovered {
				summary.Problems = append(slices.Clip(summary.Problems), fmt.Sprintf(
					`%[1]s is paused only on other instances; run "callkernel pause %[1]s" or "callkernel resume %[1]s"`, pause.GetName()))
			}
		}
	}
	return pauses
}

// pauseLookupTimeout bounds how long an unresponsive callee delays the diagnosis of a call that has not reached it.
const pauseLookupTimeout = time.Second

// describeCalleeDelay returns a clause if the callee of the open call, or the first instance of its service, has paused its method or
// is at its rate limit.
func (t *tracer) describeCalleeDelay(ctx context.Context, call *Record) string {
	index := slices.IndexFunc(t.fleet, func(target Target) bool {
		return target.Name == call.Peer || call.Peer == "" && IsMethodOfService(call.Method, target.Service)
	})
	if index < 0 || t.lookupCount.Add(1) > maxTraceLookups {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, pauseLookupTimeout)
	defer cancel()
	stats, _ := t.fleet[index].Inspector.GetStats(ctx) // Without them, the diagnosis is only less specific.
	return cmp.Or(DescribePause(stats.Pauses, call.Method, stats.Instance), describeCalleeRateLimit(&stats, call.Method))
}

// IsMethodOfService reports whether method can be "SERVICE.NAME" for service. Both names can contain dots.
func IsMethodOfService(method, service string) bool {
	return len(method) > len(service)+1 && method[:len(service)+1] == service+"."
}

// DescribePause returns a clause about the first of the pauses of instance that covers method, or "".
func DescribePause(pauses []base.Pause, method, instance string) string {
	index := slices.IndexFunc(pauses, func(pause base.Pause) bool { return pause.Covers(method) })
	if index < 0 {
		return ""
	}
	return fmt.Sprintf("%s is paused on %s %s", cmp.Or(pauses[index].Method, "its service"), instance, pauses[index].DescribeOrigin())
}
