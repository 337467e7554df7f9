package ratelimit

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// fleet runs the limiters of one service in virtual time. Each process has a clock with its own origin.
type fleet struct {
	random    *rand.Rand
	now       time.Duration
	events    eventHeap
	instances map[string]*instance
	// messageDelay bounds the delay of a message and of a commit, and requestDuration that of a request to the provider.
	messageDelay, requestDuration time.Duration
	// faultRate is the probability that a message is lost, that it is repeated seconds later, and that a commit fails.
	faultRate    float64
	messageCount int
	// requests has the arrival times at the provider.
	requests []time.Duration
}

type instance struct {
	fleet   *fleet
	name    string
	rate    Rate
	members Members
	// limiter is nil while the instance is down.
	limiter      *Limiter
	processCount uint64
	incarnation  base.Incarnation
	clockOffset  time.Duration
	wakeAt       time.Duration
	stored       *record.RateLimit
	// unsaved and unsent belong to the current transaction.
	unsaved  *record.RateLimit
	unsent   []receivedMessage
	load     Load
	requests []time.Duration
}

type event struct {
	at  time.Duration
	run func()
}

type eventHeap []event

func (h *eventHeap) Len() int           { return len(*h) }
func (h *eventHeap) Less(i, j int) bool { return (*h)[i].at < (*h)[j].at }
func (h *eventHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *eventHeap) Push(item any)      { added, _ := item.(event); *h = append(*h, added) }
func (h *eventHeap) Pop() any           { last := (*h)[len(*h)-1]; *h = (*h)[:len(*h)-1]; return last }

func listNames(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("i%03d", index))
	}
	return names
}

func newFleet(seed uint64, instanceCount int, rate Rate, isFixed bool) *fleet {
	f := &fleet{
		random: rand.New(rand.NewPCG(seed, 0)), instances: map[string]*instance{},
		messageDelay: 4 * time.Millisecond, requestDuration: 5 * time.Millisecond,
	}
	names := listNames(instanceCount)
	for _, name := range names {
		f.addInstance(name, rate, Members{Names: names, IsFixed: isFixed, CanExchange: true})
	}
	return f
}

func (f *fleet) addInstance(name string, rate Rate, members Members) {
	f.instances[name] = &instance{fleet: f, name: name, rate: rate, members: members}
	f.instances[name].restart()
}

func (f *fleet) getInstance(index int) *instance { return f.instances[fmt.Sprintf("i%03d", index)] }

func (f *fleet) schedule(delay time.Duration, run func()) {
	heap.Push(&f.events, event{f.now + delay, run})
}

func (f *fleet) drawDelay(limit time.Duration) time.Duration {
	return 1 + time.Duration(f.random.Int64N(int64(limit)))
}

func (f *fleet) runFor(duration time.Duration) {
	end := f.now + duration
	for len(f.events) > 0 && f.events[0].at <= end {
		next, _ := heap.Pop(&f.events).(event)
		f.now = next.at
		next.run()
	}
	f.now = end
}

func (i *instance) getClock() time.Duration { return i.fleet.now + i.clockOffset }

func (i *instance) restart() {
	i.processCount++
	i.clockOffset, i.wakeAt = i.fleet.drawDelay(time.Hour)-i.fleet.now, 0
	options := Options{Name: "provider", Rate: i.rate, Self: i.name, Incarnation: i.incarnation, Stored: i.stored, Host: i, Random: i.fleet.random}
	i.limiter = New(options, i.members, i.getClock())
	i.advance()
}

func (i *instance) GetSession(name string) uint64 {
	if peer := i.fleet.instances[name]; peer != nil && peer.limiter != nil && i.members.CanExchange {
		return peer.processCount
	}
	return 0
}

func (i *instance) Send(name string, message wire.Message) {
	i.unsent = append(i.unsent, receivedMessage{name, message})
}
func (*instance) NoteMissingAnswer(string) {}

func (i *instance) Save(limit *record.RateLimit) {
	i.unsaved = new(*limit)
	i.unsaved.Division.Positions = slices.Clone(limit.Division.Positions)
}

func (i *instance) addWork(count, priority int) {
	i.load = Load{WaitingCount: i.load.WaitingCount + count, Priority: priority}
	i.advance()
}

// advance is one transaction.
func (i *instance) advance() {
	f, limiter := i.fleet, i.limiter
	if limiter == nil {
		return
	}
	var permits []*Permit
	wakeAt := limiter.Advance(i.getClock(), i.load)
	for i.load.WaitingCount > 0 && limiter.CanIssue() {
		for ; i.load.WaitingCount > 0 && limiter.CanIssue(); i.load.WaitingCount-- {
			permits = append(permits, limiter.IssuePermit())
		}
		wakeAt = limiter.Advance(i.getClock(), i.load)
	}
	unsaved, unsent := i.unsaved, i.unsent
	if i.unsaved, i.unsent = nil, nil; unsaved != nil && f.random.Float64() < f.faultRate {
		limiter.EndTransaction(false)
		unsent = nil
	} else if unsaved != nil {
		limiter.EndTransaction(true)
		i.stored = unsaved
	}
	for _, permit := range permits { // A short handler runs even if its transaction fails.
		i.usePermit(permit)
	}
	delay := f.drawDelay(f.messageDelay)
	if limiter.NeedsAdvance() {
		wakeAt = i.getClock() + delay
	}
	for index, sent := range unsent {
		f.deliver(i.name, sent, delay+time.Duration(index))
	}
	if wakeAt != 0 && (i.wakeAt <= i.getClock() || wakeAt < i.wakeAt) {
		i.wakeAt = wakeAt
		f.schedule(max(wakeAt-i.getClock(), time.Microsecond), func() {
			if i.limiter == limiter && i.wakeAt == wakeAt {
				i.advance()
			}
		})
	}
}

// usePermit also runs in a process that has been replaced, as it does in a deposed leader.
func (i *instance) usePermit(permit *Permit) {
	f, clockOffset := i.fleet, i.clockOffset
	f.schedule(f.drawDelay(f.messageDelay), func() {
		if !permit.StartStep(f.now + clockOffset) {
			return
		}
		f.schedule(f.drawDelay(min(f.requestDuration, i.rate.getMargin())), func() {
			f.requests, i.requests = append(f.requests, f.now), append(i.requests, f.now)
		})
		f.schedule(f.requestDuration, func() { permit.End(f.now + clockOffset) })
	})
}

func (f *fleet) deliver(from string, sent receivedMessage, delay time.Duration) {
	receive := func() {
		if receiver := f.instances[sent.instance]; receiver.limiter != nil {
			receiver.limiter.Receive(from, sent.message)
			receiver.advance()
		}
	}
	if f.messageCount++; f.random.Float64() >= f.faultRate {
		f.schedule(delay, receive)
	}
	if f.random.Float64() < f.faultRate {
		f.schedule(f.drawDelay(3*time.Second), receive)
	}
}

// countWindows returns the fewest and the most of times in a window of period that starts at one of them, from start on.
func (f *fleet) countWindows(times []time.Duration, start, period time.Duration) (fewest, most int) {
	fewest = len(times)
	for index, first := range times {
		end, _ := slices.BinarySearch(times, first+period+1)
		if first >= start {
			most = max(most, end-index)
		}
		if first >= start && first+period <= f.now {
			fewest = min(fewest, end-index-1)
		}
	}
	return fewest, most
}

const endlessWork = 1 << 30

func TestRateIsReachedAndNotExceeded(t *testing.T) {
	for _, test := range []struct {
		name                     string
		instanceCount, busyCount int
		rate                     Rate
		requestDuration          time.Duration
		minCount                 int
	}{
		{"one busy instance", 16, 1, Rate{100, time.Second}, 5 * time.Millisecond, 90},
		{"slow provider", 16, 1, Rate{100, time.Second}, 3 * time.Second, 88},
		{"some busy instances", 16, 5, Rate{100, time.Second}, 5 * time.Millisecond, 84},
		{"single instance", 1, 1, Rate{100, time.Second}, 5 * time.Millisecond, 90},
		{"more instances than permits", 16, 1, Rate{5, time.Second}, 5 * time.Millisecond, 4},
		{"large service", 200, 1, Rate{100, time.Second}, 5 * time.Millisecond, 90},
		{"high rate", 16, 1, Rate{5000, time.Second}, 5 * time.Millisecond, 4400},
		{"long period", 16, 1, Rate{100, 5 * time.Minute}, time.Second, 90},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFleet(1, test.instanceCount, test.rate, true)
			f.requestDuration = test.requestDuration
			for index := range test.busyCount {
				f.getInstance(index).addWork(endlessWork, 0)
			}
			f.runFor(10 * test.rate.Period)
			_, most := f.countWindows(f.requests, 0, test.rate.Period)
			fewest, _ := f.countWindows(f.requests, 3*test.rate.Period, test.rate.Period)
			t.Logf("%d to %d requests in a period; %d requests, %d messages", fewest, most, len(f.requests), f.messageCount)
			require.LessOrEqual(t, most, test.rate.Count)
			require.GreaterOrEqual(t, fewest, test.minCount)
			require.GreaterOrEqual(t, len(f.requests), 9*test.rate.Count)
		})
	}
}

func TestEveryBusyInstanceGetsItsPart(t *testing.T) {
	for _, count := range []int{4, 100} {
		f := newFleet(1, 16, Rate{count, time.Second}, true)
		for index := range 16 {
			f.getInstance(index).addWork(endlessWork, 0)
		}
		f.runFor(40 * time.Second)
		t.Logf("limit %d: %d requests, %d messages", count, len(f.requests), f.messageCount)
		for _, i := range f.instances {
			require.GreaterOrEqual(t, len(i.requests), 40*count/16*8/10, "limit %d, instance %s", count, i.name)
		}
	}
}

func TestIdleInstanceGetsItsShareBack(t *testing.T) {
	f := newFleet(1, 16, Rate{100, time.Second}, true)
	f.getInstance(0).addWork(endlessWork, 0)
	for index := 1; index < 16; index++ {
		f.runFor(time.Second + f.drawDelay(time.Second))
		f.getInstance(index).addWork(1, 0)
		f.runFor(400 * time.Millisecond)
		require.Len(t, f.getInstance(index).requests, 1)
	}
}

func TestHigherPriorityTakesTheSharesOfBusyInstances(t *testing.T) {
	f := newFleet(1, 16, Rate{100, time.Second}, true)
	for index := range 16 {
		f.getInstance(index).addWork(endlessWork, index/15)
	}
	f.runFor(10 * time.Second)
	require.GreaterOrEqual(t, len(f.getInstance(15).requests), 800)
}

func TestInstancesGetPermitsInProportionToTheirKeys(t *testing.T) {
	for _, rate := range []Rate{{100, time.Second}, {20, 10 * time.Second}, {5, time.Second}} {
		for _, keyCounts := range [][]int{{3}, {21}, {2, 4, 8, 16}} {
			f, totalKeyCount := newFleet(1, 16, rate, true), 0
			keyCounts = append(keyCounts, slices.Repeat([]int{1}, 16-len(keyCounts))...)
			for index, keyCount := range keyCounts {
				f.getInstance(index).load = Load{WaitingCount: endlessWork, KeyCount: keyCount}
				f.getInstance(index).advance()
				totalKeyCount += keyCount
			}
			periodCount := 2000 / rate.Count
			f.runFor(time.Duration(periodCount) * rate.Period)
			_, most := f.countWindows(f.requests, 0, rate.Period)
			require.LessOrEqual(t, most, rate.Count)
			require.GreaterOrEqual(t, len(f.requests), periodCount*rate.Count*9/10)
			var counts []int
			for index, keyCount := range keyCounts {
				count := len(f.getInstance(index).requests)
				counts = append(counts, count)
				assert.GreaterOrEqual(t, count, len(f.requests)*keyCount/totalKeyCount*2/3, "%v, keys %v, instance %d", rate, keyCounts, index)
			}
			t.Logf("%v: the keys %v got %v requests", rate, keyCounts, counts)
		}
	}
}

func TestSingleCallsWaitLittleBelowTheLimit(t *testing.T) {
	f := newFleet(1, 16, Rate{100, time.Second}, true)
	var delays []time.Duration
	for range 500 {
		busy, startedAt, count := f.getInstance(0), f.now, len(f.requests)
		for busy.addWork(1, 0); len(f.requests) == count; {
			f.runFor(time.Millisecond)
		}
		delays = append(delays, f.now-startedAt)
	}
	t.Logf("%d sequential calls took %s and %d messages; the slowest waited %s", len(delays), f.now, f.messageCount, slices.Max(delays))
	require.Less(t, f.now, 8*time.Second)
}

func TestFaultsNeverRaiseTheRate(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 1))
		instanceCount, rate := 1+random.IntN(8), Rate{1 + random.IntN(30), time.Duration(1+random.IntN(3)) * time.Second}
		f := newFleet(seed, instanceCount, rate, seed%2 == 0)
		f.faultRate, f.messageDelay = 0.05, f.drawDelay(800*time.Millisecond)
		f.requestDuration = f.drawDelay(2 * rate.getMargin())
		for range 60 {
			switch i := f.getInstance(random.IntN(instanceCount)); random.IntN(8) {
			case 0:
				i.limiter = nil
			case 1, 2, 3:
				i.restart()
			default:
				i.addWork(random.IntN(3*rate.Count), random.IntN(2))
			}
			f.runFor(f.drawDelay(rate.Period))
		}
		_, most := f.countWindows(f.requests, 0, rate.Period)
		require.LessOrEqual(t, most, rate.Count, "seed %d", seed)
		require.NotEmpty(t, f.requests, "seed %d", seed)
	}
}

func TestRestartNeitherRenewsNorLosesALongPeriod(t *testing.T) {
	f := newFleet(1, 1, Rate{100, time.Hour}, true)
	i := f.getInstance(0)
	i.addWork(endlessWork, 0)
	for range 600 {
		f.runFor(time.Minute)
		i.restart()
	}
	_, most := f.countWindows(f.requests, 0, time.Hour)
	require.LessOrEqual(t, most, 100)
	require.GreaterOrEqual(t, len(f.requests), 600)
}

func TestRecoveredInstanceWaitsForAPeriod(t *testing.T) {
	f := newFleet(1, 1, Rate{100, time.Minute}, true)
	i := f.getInstance(0)
	i.addWork(1, 0)
	f.runFor(2 * time.Minute)
	backup := i.stored
	i.addWork(endlessWork, 0)
	f.runFor(2 * time.Minute)
	i.stored, i.incarnation = backup, 2
	i.restart()
	count := len(f.requests)
	f.runFor(time.Minute)
	require.Len(t, f.requests, count)
	f.runFor(time.Minute)
	require.Greater(t, len(f.requests), count)
}

func TestRolloutOfAnotherCountStaysWithinTheHigherOne(t *testing.T) {
	for _, counts := range [][2]int{{20, 3}, {3, 20}} {
		f := newFleet(1, 8, Rate{counts[0], time.Second}, true)
		for index := range 8 {
			f.getInstance(index).addWork(endlessWork, 0)
		}
		for index := range 8 {
			f.runFor(3 * time.Second)
			f.getInstance(index).rate.Count = counts[1]
			f.getInstance(index).restart()
		}
		endedAt := f.now + 2*time.Second
		f.runFor(10 * time.Second)
		_, most := f.countWindows(f.requests, 0, time.Second)
		require.LessOrEqual(t, most, 20)
		_, most = f.countWindows(f.requests, endedAt, time.Second)
		require.InDelta(t, counts[1]-1, most, 1)
	}
}

func TestDifferentListsOfInstancesNeverRaiseTheRate(t *testing.T) {
	rate := Rate{60, time.Second}
	f := newFleet(1, 2, rate, false)
	setNames := func(index, count int) {
		i := f.getInstance(index)
		i.members.Names = listNames(count)
		i.limiter.SetMembers(i.members)
		i.advance()
		f.runFor(5 * time.Second)
	}
	requireFullRate := func() {
		f.runFor(20 * time.Second)
		fewest, _ := f.countWindows(f.requests, f.now-3*time.Second, time.Second)
		require.GreaterOrEqual(t, fewest, 54)
	}
	f.getInstance(0).addWork(endlessWork, 0)
	f.getInstance(1).addWork(endlessWork, 0)
	requireFullRate()

	f.addInstance("i002", rate, Members{Names: listNames(3), CanExchange: true})
	f.getInstance(2).addWork(endlessWork, 0)
	setNames(0, 3)
	require.Equal(t, []string{"i001"}, f.getInstance(2).limiter.GetStats().UnconfirmedInstances)
	setNames(1, 3)
	requireFullRate()

	f.getInstance(2).load = Load{} // It has been drained, and still lends.
	setNames(0, 2)
	setNames(1, 2)
	requireFullRate()
	_, most := f.countWindows(f.requests, 0, time.Second)
	require.LessOrEqual(t, most, rate.Count)
}

func TestInstanceUsesOnlyItsShareBeforeTheFormatGate(t *testing.T) {
	f := newFleet(1, 0, Rate{}, false)
	for _, name := range listNames(4) {
		f.addInstance(name, Rate{100, time.Second}, Members{Names: listNames(4)})
	}
	f.getInstance(0).addWork(endlessWork, 0)
	f.runFor(5 * time.Second)
	_, most := f.countWindows(f.requests, 0, time.Second)
	require.Equal(t, 25, most)
	require.Zero(t, f.messageCount)
}

func TestStepTakesOverOnlyThePermitOfARunningHandler(t *testing.T) {
	permit := &Permit{grant: grantReference{expiresAt: 10}}
	require.False(t, permit.StartHandler(10), "expired")
	require.True(t, permit.StartHandler(1))
	require.True(t, permit.StartStep(2))
	require.False(t, permit.StartStep(3))
	ended := &Permit{grant: grantReference{expiresAt: 10}}
	require.True(t, ended.StartHandler(1))
	ended.End(2)
	require.False(t, ended.StartStep(3))
}
