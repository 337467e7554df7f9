package adminapi

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// statusWait is how long the page waits for a summary before it shows the previous one.
	statusWait = 500 * time.Millisecond
	// queryWait exceeds the time that a working instance spends on one query. lateQueryWait applies after it was exceeded.
	queryWait     = 2 * time.Second
	lateQueryWait = 200 * time.Millisecond
)

// dashboard serves the queries of the status page that span a deployment. No instance that hangs delays them for long.
type dashboard struct {
	server  Server
	monitor Monitor
	isLate  cache[string, atomic.Bool]
}

// FleetStatus is a Status, with the members of each instance's group if it covers only one service.
type FleetStatus struct {
	Status

	Members map[string][]Member `json:"members,omitzero"`
	// AbsentCount counts the instances of the service that Status omits, because it covers only one node.
	AbsentCount int `json:"absent_count,omitzero"`
}

// serveFleet takes the optional parameters "service" and "instance".
func (d *dashboard) serveFleet(request *http.Request, _ string) (any, error) {
	deployment, err := selectDeployment(d.server.GetDeployment(), request)
	if err != nil {
		return nil, err
	}
	status := FleetStatus{Status: d.monitor.GetStatus(request.Context(), deployment)}
	if request.URL.Query().Get("instance") == "" {
		for _, target := range deployment.addAbsentInstances().Instances[len(deployment.Instances):] {
			if !slices.ContainsFunc(status.Instances, func(listed InstanceStatus) bool { return listed.Instance == target.Name }) {
				status.AbsentCount++
			}
		}
	}
	if len(deployment.Services) == 1 {
		status.Members = map[string][]Member{}
		for instance, replicas := range GroupReplicas(status.Nodes) {
			status.Members[instance] = ListMembers(replicas)
			for index, member := range status.Members[instance] {
				if isOneNode := deployment.IsOneNode || deployment.ListServiceInstances != nil; isOneNode && member.Problem == unresponsiveNodeProblem {
					status.Members[instance][index].Problem = "" // That node was not asked.
				}
			}
		}
	}
	return status, nil
}

func selectDeployment(deployment Deployment, request *http.Request) (Deployment, error) {
	instance, name := request.URL.Query().Get("instance"), request.URL.Query().Get("service")
	if instance != "" {
		target, isServed := deployment.Instances.GetTarget(instance)
		if !isServed {
			return deployment, newNotServedError(instance)
		}
		deployment.Instances, name = Fleet{target}, cmp.Or(name, target.Service)
	}
	if name == "" {
		return deployment, nil
	}
	service, isServed := deployment.GetService(name)
	if !isServed {
		return deployment, base.Errorf(CodeUnreachable, "this admin address does not serve service %q", name)
	}
	deployment.Services = []Service{service}
	deployment.Instances = slices.DeleteFunc(slices.Clone(deployment.Instances), func(target Target) bool { return target.Service != name })
	return deployment, nil
}

// serveListing takes the parameters of serveFleet.
func (d *dashboard) serveListing(request *http.Request, _ string) (any, error) {
	var body ListRequest
	if err := d.server.decodeBody(request, &body); err != nil {
		return nil, err
	}
	if body.Limit <= 0 || body.Limit > MaxPageSize {
		return nil, base.Errorf(base.CodeInvalidArgument, "limit %d is not between 1 and %d", body.Limit, MaxPageSize)
	}
	if err := body.Filter.Validate(); err != nil {
		return nil, err
	}
	deployment, err := selectDeployment(d.server.GetDeployment().addAbsentInstances(), request)
	if err != nil {
		return nil, err
	}
	return d.limitWaits(deployment.Instances).ListPage(request.Context(), body), nil
}

func (d *dashboard) serveTrace(request *http.Request, _ string) (any, error) {
	id, err := base.ParseCallID(request.PathValue("id"))
	if err != nil {
		return nil, err
	}
	fleet := d.limitWaits(d.server.GetDeployment().addAbsentInstances().Instances)
	return fleet.TraceCall(request.Context(), fleet, id, request.URL.Query().Get("payloads") == "true")
}

// limitWaits leaves the instances of the server's own node alone, whose queries end by themselves.
func (d *dashboard) limitWaits(fleet Fleet) Fleet {
	if d.server.Node != nil {
		return fleet
	}
	fleet = slices.Clone(fleet)
	for index, target := range fleet {
		fleet[index].Inspector = boundedInspector{target.Inspector, d.isLate.getValue(target.Name)}
	}
	return fleet
}

// boundedInspector stops waiting for a query after queryWait, and sooner while the instance is known to be late.
type boundedInspector struct {
	Inspector

	isLate *atomic.Bool
}

func (b boundedInspector) ListRecords(ctx context.Context, filter Filter) (Page, error) {
	return runBoundedQuery(ctx, b.isLate, b.Inspector.ListRecords, filter)
}

func (b boundedInspector) FindRecord(ctx context.Context, lookup Lookup) (Record, error) {
	return runBoundedQuery(ctx, b.isLate, b.Inspector.FindRecord, lookup)
}

// runBoundedQuery lets an abandoned query run to its end, since a timely one shows that the instance is no longer late.
func runBoundedQuery[Body, Result any](
	ctx context.Context, isLate *atomic.Bool, query func(context.Context, Body) (Result, error), body Body,
) (Result, error) {
	limits := pollLimits{maxWait: queryWait}
	if isLate.Load() {
		limits.maxWait = lateQueryWait
	}
	outcome := new(poller[Result]).getSample(ctx, limits, func(ctx context.Context) (Result, error) {
		timer := time.AfterFunc(queryWait, func() { isLate.Store(true) })
		result, err := query(ctx, body)
		if timer.Stop() {
			isLate.Store(false)
		}
		return result, err
	})
	if outcome.isStale {
		return outcome.result, errNoResponse
	}
	return outcome.result, outcome.err
}
