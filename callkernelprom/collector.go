// Package callkernelprom exports the statistics of a node or a kernel as Prometheus metrics.
//
// The number of series depends only on the number of methods and of the node's replicas: no label holds a peer, a key or a
// call id. alerts.yml in this directory has example alert rules.
//
// It is a separate package so that a program without metrics does not link Prometheus.
package callkernelprom

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/gulmarfreight/callkernel"
)

// statsTimeout is below Prometheus's default scrape timeout, so that a blocked writer is reported
// as callkernel_up 0 and does not cost the service its other metrics.
const statsTimeout = 5 * time.Second

// descriptors lists every metric that declareMetric has declared.
var descriptors []*prometheus.Desc

func declareMetric(name, help string, labels ...string) *prometheus.Desc {
	descriptor := prometheus.NewDesc("callkernel_"+name, help, labels, nil)
	descriptors = append(descriptors, descriptor)
	return descriptor
}

var (
	upMetric       = declareMetric("up", "1 if the kernel runs and its writer responds.")
	modeMetric     = declareMetric("mode", "1 for the instance's current mode.", "mode")
	drainingMetric = declareMetric("draining", "1 while the instance drains.")
	timersMetric   = declareMetric("pending_timers", "Timers, and unsent calls that have a start time or a deadline ahead.")
	eventsMetric   = declareMetric("events_total", "Protocol events.", "event")

	callsStartedMetric   = declareMetric("calls_started_total", "Calls that this instance has committed.", "method")
	callsFinishedMetric  = declareMetric("calls_finished_total", "Calls of this instance that reached a final state.", "method", "state")
	openCallsMetric      = declareMetric("open_calls", "Calls of this instance without a final state.", "method", "phase")
	callDurationMetric   = declareMetric("call_duration_seconds", "Time from the creation of a call to its final state.", "method")
	runsFinishedMetric   = declareMetric("runs_finished_total", "Received calls that reached a final state.", "method", "state")
	openRunsMetric       = declareMetric("open_runs", "Received calls without a final state.", "method")
	activeAttemptsMetric = declareMetric("active_attempts", "Attempts that hold a concurrency slot.", "method")
	failingHooksMetric   = declareMetric("failing_hooks", "Hooks that have failed and not yet committed.", "method")

	retryingRunsMetric  = declareMetric("retrying_runs", "Open runs whose handler has failed three or more times in a row.", "method")
	suspendedRunsMetric = declareMetric("suspended_runs",
		"Open runs that keep failing without a retry limit, or do not fit the deployed code.", "method")
	pausedMetric               = declareMetric("paused", "1 while a pause keeps the instance from starting the handler.", "method")
	suspendedHooksMetric       = declareMetric("suspended_hooks", "Failing hooks whose payload does not fit the deployed code.", "method")
	failingCompensationsMetric = declareMetric("failing_compensations", "Calls of compensations that are being retried.", "method")

	rateLimitMetric   = declareMetric("rate_limit_per_second", "The limit of the whole service, divided by its period.", "limit")
	permitsMetric     = declareMetric("rate_limit_permits_total", "Permits that runs of this instance have taken.", "limit", "source")
	permitWaitsMetric = declareMetric("rate_limit_waiting_runs", "Runs that wait for a permit or a concurrency slot.", "limit")

	peersMetric           = declareMetric("peers", "Peers that are connected, or unreachable while calls or runs wait for them.", "state")
	creditCallsMetric     = declareMetric("credit_calls", "Credit that all peers grant to this instance.")
	creditCallsUsedMetric = declareMetric("credit_used_calls", "Credit in use.")

	databaseBytesMetric      = declareMetric("database_bytes", "Size of the database file.")
	freeBytesMetric          = declareMetric("database_free_bytes", "Size of the database's reusable pages.")
	walBytesMetric           = declareMetric("wal_bytes", "Size of the write-ahead log.")
	syncsMetric              = declareMetric("syncs_total", "Syncs to disk.")
	checkpointsMetric        = declareMetric("checkpoints_total", "Checkpoints of the write-ahead log.")
	blockedCheckpointsMetric = declareMetric("blocked_checkpoints_total", "Checkpoints that a reader kept from completing.")
)

// collector has the metrics of one kernel.
type collector struct {
	kernel *callkernel.Kernel
	// includesNode is false if a nodeCollector has the metrics of the kernel's node.
	includesNode bool
}

// NewCollector is [NewNodeCollector] for a kernel from callkernel.Open, whose own metrics have no label "instance_name".
// Several kernels in one registry need prometheus.WrapRegistererWith.
func NewCollector(k *callkernel.Kernel) prometheus.Collector { return collector{k, true} }

// NewHandler is [NewNodeHandler] for a kernel from callkernel.Open.
func NewHandler(k *callkernel.Kernel) http.Handler { return newHandler(NewCollector(k)) }

func newHandler(collector prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

func (collector) Describe(output chan<- *prometheus.Desc) {
	for _, descriptor := range descriptors {
		output <- descriptor
	}
}

func (c collector) Collect(output chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), statsTimeout)
	defer cancel()
	sink := metricSink(output)
	stats, err := c.kernel.GetStats(ctx)
	if errors.Is(err, callkernel.ErrMoved) {
		return
	}
	sink.addFlag(upMetric, err == nil)
	if err != nil {
		return
	}
	if c.includesNode {
		sink.addNode(stats.Node)
	}
	for _, mode := range []callkernel.Mode{callkernel.ModeActive, callkernel.ModeUnconfirmed, callkernel.ModeQuarantined, callkernel.ModeWaiting} {
		sink.addFlag(modeMetric, stats.Mode == mode, string(mode))
	}
	if stats.Mode == callkernel.ModeWaiting {
		return
	}
	sink.addFlag(drainingMetric, stats.Draining)
	sink.addGauge(timersMetric, float64(stats.PendingTimers))
	for event, total := range stats.Events {
		sink.addCounter(eventsMetric, total, event)
	}
	for index := range stats.Methods {
		sink.addMethod(&stats.Methods[index])
	}
	for _, limit := range stats.RateLimits {
		sink.addGauge(rateLimitMetric, float64(limit.Count)/limit.Period.Seconds(), limit.Name)
		sink.addCounter(permitsMetric, limit.IssuedPermits-limit.BorrowedPermits, limit.Name, "own")
		sink.addCounter(permitsMetric, limit.BorrowedPermits, limit.Name, "borrowed")
		sink.addGauge(permitWaitsMetric, float64(limit.WaitingRuns), limit.Name)
	}
	sink.addPeers(stats.Peers)
	sink.addStorage(stats.Storage)
}

type metricSink chan<- prometheus.Metric

func (s metricSink) addMethod(stats *callkernel.MethodStats) {
	s.addCounter(callsStartedMetric, stats.CallsStarted, stats.Method)
	s.addFinalCounts(callsFinishedMetric, stats.CallsFinished, stats.Method)
	s.addGauge(openCallsMetric, float64(stats.BacklogCalls), stats.Method, "backlog")
	s.addGauge(openCallsMetric, float64(stats.BoundCalls), stats.Method, "bound")
	s.addGauge(openCallsMetric, float64(stats.InDoubtCalls), stats.Method, "in_doubt")
	s.addHistogram(callDurationMetric, &stats.CallDuration, stats.Method)
	s.addFinalCounts(runsFinishedMetric, stats.RunsFinished, stats.Method)
	s.addGauge(openRunsMetric, float64(stats.OpenRuns), stats.Method)
	s.addGauge(activeAttemptsMetric, float64(stats.ActiveAttempts), stats.Method)
	s.addFlag(pausedMetric, stats.IsPaused, stats.Method)
	s.addGauge(failingHooksMetric, float64(stats.FailingHooks), stats.Method)
	s.addGauge(retryingRunsMetric, float64(stats.RetryingRuns), stats.Method)
	s.addGauge(suspendedRunsMetric, float64(stats.SuspendedRuns), stats.Method)
	s.addGauge(suspendedHooksMetric, float64(stats.SuspendedHooks), stats.Method)
	s.addGauge(failingCompensationsMetric, float64(stats.FailingCompensations), stats.Method)
}

// addPeers sums over the peers, because a label per peer makes a fleet's series quadratic.
func (s metricSink) addPeers(peers []callkernel.PeerStats) {
	var connectedCount, unreachableCount, creditCalls, creditCallsUsed int
	for _, peer := range peers {
		if peer.Connected {
			connectedCount++
		} else if peer.IsUnreachable() {
			unreachableCount++
		}
		creditCalls += peer.CreditCalls
		creditCallsUsed += peer.CreditCallsUsed
	}
	s.addGauge(peersMetric, float64(connectedCount), "connected")
	s.addGauge(peersMetric, float64(unreachableCount), "unreachable")
	s.addGauge(creditCallsMetric, float64(creditCalls))
	s.addGauge(creditCallsUsedMetric, float64(creditCallsUsed))
}

func (s metricSink) addStorage(stats callkernel.StorageStats) {
	s.addGauge(databaseBytesMetric, float64(stats.DatabaseBytes))
	s.addGauge(freeBytesMetric, float64(stats.FreeBytes))
	s.addGauge(walBytesMetric, float64(stats.WALBytes))
	s.addCounter(syncsMetric, stats.Syncs)
	s.addCounter(checkpointsMetric, stats.Checkpoints)
	s.addCounter(blockedCheckpointsMetric, stats.BlockedCheckpoints)
}

func (s metricSink) addFinalCounts(metric *prometheus.Desc, counts callkernel.FinalCounts, method string) {
	s.addCounter(metric, counts.Done, method, callkernel.StateDone.String())
	s.addCounter(metric, counts.Failed, method, callkernel.StateFailed.String())
	s.addCounter(metric, counts.Cancelled, method, callkernel.StateCancelled.String())
}

func (s metricSink) addHistogram(metric *prometheus.Desc, histogram *callkernel.Histogram, method string) {
	buckets, total := make(map[float64]uint64), uint64(0)
	for index, count := range histogram.Counts {
		total += count
		if index < len(histogram.Counts)-1 {
			buckets[histogram.UpperBound(index).Seconds()] = total
		}
	}
	s <- prometheus.MustNewConstHistogram(metric, total, histogram.SumSeconds, buckets, method)
}

func (s metricSink) addCounter(metric *prometheus.Desc, total uint64, labels ...string) {
	s <- prometheus.MustNewConstMetric(metric, prometheus.CounterValue, float64(total), labels...)
}

func (s metricSink) addGauge(metric *prometheus.Desc, value float64, labels ...string) {
	s <- prometheus.MustNewConstMetric(metric, prometheus.GaugeValue, value, labels...)
}

func (s metricSink) addFlag(metric *prometheus.Desc, isSet bool, labels ...string) {
	value := 0.0
	if isSet {
		value = 1
	}
	s.addGauge(metric, value, labels...)
}
