package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// progressTimeout bounds each wait of the driver. Its end fails the scenario.
const progressTimeout = 90 * time.Second

// driver runs one scenario in the working directory.
type driver struct {
	commandPath, outputDirectory string
	loadDuration                 time.Duration
	layout                       layout
	settings                     settings
	nodes                        []*node
	onProviderRequest            atomic.Pointer[func(providerRequest)]
	logState                     sync.Once
	keyCount                     atomic.Int64

	// mutex guards the fields below.
	mutex  sync.Mutex
	random *rand.Rand
	record record
}

// requireNoError ends the scenario after an error of the driver or its environment.
func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

func appendRecord[T any](d *driver, list *[]T, items ...T) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	*list = append(*list, items...)
}

func (d *driver) expectEqual(promise promiseName, subject string, expected, actual any) {
	appendRecord(d, &d.record.Expectations, expectation{promise, subject, fmt.Sprint(expected), fmt.Sprint(actual)})
}

func (d *driver) waitUntil(description string, isTrue func() bool) {
	for deadline := time.Now().Add(progressTimeout); !isTrue(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			d.logState.Do(func() { d.runCommand("status"); d.runCommand("calls", "list") })
			panic(fmt.Errorf("timeout of %v until %s", progressTimeout, description))
		}
	}
}

// drawIndex returns a random number from 0 to count-1.
func (d *driver) drawIndex(count int) int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.random.IntN(count)
}

func (d *driver) drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(d.drawIndex(int(maximum-minimum)))
}

func drawItem[T any](d *driver, items ...T) T { return items[d.drawIndex(len(items))] }

// newRequest returns a request with a new key, and with an account from a Zipf distribution.
func (d *driver) newRequest() request {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return request{Key: fmt.Sprint("key-", d.keyCount.Add(1)), Account: fmt.Sprint("account-", rand.NewZipf(d.random, 1.2, 1, 1000).Uint64())}
}

// runPhase runs the tasks with a context that ends after duration, and returns once all have returned.
func runPhase(duration time.Duration, tasks ...func(context.Context)) period {
	start := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	var group sync.WaitGroup
	for _, task := range tasks {
		group.Go(func() { task(ctx) })
	}
	group.Wait()
	return period{start, start.Add(duration)}
}

// newOpenLoop returns a task that starts operation at each interval, whether or not the earlier ones have returned.
func newOpenLoop(interval time.Duration, operation func()) func(context.Context) {
	return func(ctx context.Context) {
		var group sync.WaitGroup
		defer group.Wait()
		for ticks := time.Tick(interval); ctx.Err() == nil; <-ticks {
			group.Go(operation)
		}
	}
}

// newClosedLoop returns a task that repeats operation, with a random delay of up to maxDelay before each.
func (d *driver) newClosedLoop(maxDelay time.Duration, operation func()) func(context.Context) {
	return func(ctx context.Context) {
		for time.Sleep(d.drawDuration(0, maxDelay)); ctx.Err() == nil; time.Sleep(d.drawDuration(0, maxDelay)) {
			operation()
		}
	}
}
