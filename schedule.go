package callkernel

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/protocol/schedule"
)

// Schedule describes a recurring call; see [DeclareSchedule].
//
// In Cron, "L" is the last day of the month, and "FRI#3" the third Friday. If both day fields are restricted, either may match. "?"
// is allowed only as a whole day field, and there is no field for the year.
type Schedule struct {
	// Name identifies the schedule within its service, so it must stay the same across releases.
	Name string
	// Cron has the five fields of a crontab, as in "30 2 * * MON-FRI", with an optional field for seconds before them. It
	// can also be "@hourly", "@daily", "@weekly", "@monthly" or "@yearly".
	Cron string
	// Location is the time zone of Cron. Unless that selects every hour, a tick in the hour that daylight saving time skips
	// fires when the clocks change, and one in the hour that is repeated fires once. Default: UTC.
	Location *time.Location
	// Missed applies to ticks that could not fire in time. Default: FireLatestMissed.
	Missed MissedPolicy
	// Overlap applies to a tick whose predecessor's call is still open. Default: SkipOverlap.
	Overlap OverlapPolicy
	// EveryInstance makes each instance of the service call the method on itself for each tick, instead of one call for the whole
	// service. Missed and Overlap then apply to each instance separately. The method must belong to the service, and takes no routing key.
	EveryInstance bool
}

// Tick is the request of a call that a [Schedule] makes.
type Tick struct {
	// Schedule is Schedule.Name.
	Schedule string `json:"schedule"`
	// Time is when the tick was due, with the offset of Schedule.Location. The call can start later.
	Time time.Time `json:"time"`
}

// MissedPolicy says what becomes of the ticks that were due while no instance could fire them.
type MissedPolicy = schedule.MissedPolicy

// The policies for missed ticks.
const (
	// FireLatestMissed fires the latest of them, however late.
	FireLatestMissed = schedule.FireLatestMissed
	// FireAllMissed fires each of them, in order. It needs QueueOverlap or AllowOverlap.
	FireAllMissed = schedule.FireAllMissed
	// SkipMissed fires the latest of them only if it is at most a minute late.
	SkipMissed = schedule.SkipMissed
)

// OverlapPolicy says what becomes of a tick while the call of the previous one has no final state.
type OverlapPolicy = schedule.OverlapPolicy

// The policies for overlapping ticks.
const (
	// SkipOverlap drops the tick, and logs a warning.
	SkipOverlap = schedule.SkipOverlap
	// QueueOverlap sends the tick's call after the previous one, as [WithOrderingKey] does.
	QueueOverlap = schedule.QueueOverlap
	// AllowOverlap sends the tick's call at once.
	AllowOverlap = schedule.AllowOverlap
)

// DeclareSchedule makes k's service call method once for each tick of declaration, with options. Declare it on every
// instance of the service: one of them fires the ticks, and failovers, drains and directory changes pass that on. The first
// tick is the one after the first start with the declaration. The method of a keyed service needs [WithRoutingKey] or [WithAnyInstance],
// unless Schedule.EveryInstance is set.
//
// To change or remove a schedule, deploy a release that declares it differently or not at all. An instance declares at most
// 256 schedules. Like every registration, DeclareSchedule panics after [Kernel.Start], and Start reports any other misuse.
//
// A schedule that is declared again after its removal starts with the next tick, and a changed one catches up on a minute at most.
// During a drain, ticks continue only while earlier work is open. After a step of the clock forward that lasts 10 minutes, or
// through a restart of all replicas, the skipped ticks count as missed. If the clock then steps back, those that have not fired do
// so at their time, for the last four such steps.
//
// While releases differ, the declaration of the instance that fires the ticks applies. Calls that were already made continue.
func DeclareSchedule[Resp any](k *Kernel, declaration Schedule, method *Method[Tick, Resp], options ...CallOption) {
	options = slices.Clone(options)
	if declaration.EveryInstance {
		options = append(options, WithInstance(k.instance.Name))
	}
	ticks, err := schedule.ParseTicks(declaration.Cron, declaration.Location)
	declared := &protocol.Schedule{
		Definition: schedule.Definition{Name: declaration.Name, Ticks: ticks, Missed: declaration.Missed, Overlap: declaration.Overlap},
		Method:     method.name, IsOnEveryInstance: declaration.EveryInstance,
		FillRequest: func(request *protocol.CallRequest, tick time.Time) error {
			return method.fillCall(request, Tick{Schedule: declaration.Name, Time: tick}, options)
		},
	}
	sample := &declared.Sample
	switch err = cmp.Or(err, declared.Validate(), declared.FillRequest(sample, time.Unix(0, 0).UTC())); {
	case err != nil:
	case sample.IdempotencyKey != "":
		err = base.Errorf(CodeInvalidArgument, "WithIdempotencyKey would give all ticks the same key")
	case sample.Instance != "" && sample.RoutingKey != "":
		err = base.Errorf(CodeInvalidArgument, "EveryInstance and WithInstance exclude WithRoutingKey")
	case declaration.EveryInstance && method.name.Service != k.instance.Service:
		err = base.Errorf(CodeInvalidArgument, "EveryInstance needs a method of service %s; let its handler use CallAll for %s", k.instance.Service, method)
	}
	if err != nil {
		err = fmt.Errorf("schedule %q: %w", declaration.Name, err)
	}
	k.engine.RegisterSchedule(declared, err)
}
