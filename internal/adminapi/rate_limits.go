package adminapi

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// ServiceRateLimit sums the instances of a service that have a rate limit with the same values. A rollout of other values gives two.
type ServiceRateLimit struct {
	Service       string        `json:"service"`
	Name          string        `json:"name"`
	Count         int           `json:"count"`
	Period        time.Duration `json:"period"`
	InstanceCount int           `json:"instance_count"`
	WaitingRuns   int           `json:"waiting_runs"`
}

func listRateLimits(instances []InstanceStatus) (limits []ServiceRateLimit) {
	for _, instance := range instances {
		for _, stats := range instance.Result.RateLimits {
			index := slices.IndexFunc(limits, func(l ServiceRateLimit) bool {
				return l.Service == instance.Service && l.Name == stats.Name && l.Count == stats.Count && l.Period == stats.Period
			})
			if index < 0 {
				index = len(limits)
				limits = append(limits, ServiceRateLimit{Service: instance.Service, Name: stats.Name, Count: stats.Count, Period: stats.Period})
			}
			limits[index].InstanceCount++
			limits[index].WaitingRuns += stats.WaitingRuns
		}
	}
	return limits
}

// describeRateLimit returns a noun phrase for limit.
func describeRateLimit(limit *base.RateLimitStats) string {
	return fmt.Sprintf("the rate limit %s of %d per %s", limit.Name, limit.Count, limit.Period)
}

// describeMissingShare returns why the instance has less of limit than it should, or "".
func describeMissingShare(limit *base.RateLimitStats) string {
	switch {
	case len(limit.UnconfirmedInstances) > 0:
		return fmt.Sprintf("its share of %s needs %s to run and to list the same instances; start them, or give all nodes the current directory",
			describeRateLimit(limit), strings.Join(limit.UnconfirmedInstances, ", "))
	case !limit.CanBorrow && limit.Share == 0 && limit.WaitingRuns > 0:
		return fmt.Sprintf("it has no share of %s, and cannot borrow before database format 8; finish the upgrade, without KeepOldFormats",
			describeRateLimit(limit))
	default:
		return ""
	}
}

func listRateLimitProblems(limits []base.RateLimitStats) (problems []string) {
	for index := range limits {
		if problem := describeMissingShare(&limits[index]); problem != "" {
			problems = append(problems, problem)
		}
	}
	return problems
}

// DescribePermitWait returns a clause about a run that is queued behind limit on instance.
func DescribePermitWait(limit *base.RateLimitStats, instance string) string {
	clause := fmt.Sprintf("waits on %s for a permit of %s, or for a concurrency slot, among %d runs",
		instance, describeRateLimit(limit), limit.WaitingRuns)
	if problem := describeMissingShare(limit); problem != "" {
		return clause + "; " + problem
	}
	return clause
}

// describeCalleeRateLimit returns a clause if runs of the callee with stats wait for the limit of method, and otherwise "".
func describeCalleeRateLimit(stats *base.Stats, method string) string {
	for _, target := range stats.Methods {
		for index := range stats.RateLimits {
			if limit := &stats.RateLimits[index]; target.Method == method && target.RateLimit == limit.Name && limit.WaitingRuns > 0 {
				return fmt.Sprintf("%d runs wait on %s for %s", limit.WaitingRuns, stats.Instance, describeRateLimit(limit))
			}
		}
	}
	return ""
}
