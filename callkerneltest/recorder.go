package callkerneltest

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
)

// failureRecorder is a testing.TB that records failures and skips, and does not pass them on.
type failureRecorder struct {
	testing.TB
	output               strings.Builder
	hasFailed, isSkipped bool
	cleanups             []func()
}

func (r *failureRecorder) Cleanup(cleanup func()) { r.cleanups = append(r.cleanups, cleanup) }

// runCleanups gives each function a goroutine, which FailNow exits.
func (r *failureRecorder) runCleanups() {
	for last := len(r.cleanups) - 1; last >= 0; last = len(r.cleanups) - 1 {
		var group sync.WaitGroup
		cleanup := r.cleanups[last]
		r.cleanups = r.cleanups[:last]
		group.Go(cleanup)
		group.Wait()
	}
}

func (r *failureRecorder) Failed() bool { return r.hasFailed }

func (r *failureRecorder) Fail() { r.hasFailed = true }

func (r *failureRecorder) FailNow() {
	r.Fail()
	runtime.Goexit()
}

func (r *failureRecorder) Error(args ...any) {
	fmt.Fprintln(&r.output, args...)
	r.Fail()
}

func (r *failureRecorder) Errorf(format string, args ...any) { r.Error(fmt.Sprintf(format, args...)) }

func (r *failureRecorder) Fatal(args ...any) {
	r.Error(args...)
	r.FailNow()
}

func (r *failureRecorder) Fatalf(format string, args ...any) { r.Fatal(fmt.Sprintf(format, args...)) }

func (r *failureRecorder) Skipped() bool { return r.isSkipped }

func (r *failureRecorder) SkipNow() {
	r.isSkipped = true
	runtime.Goexit()
}

func (r *failureRecorder) Skip(args ...any) {
	r.Log(args...)
	r.SkipNow()
}

func (r *failureRecorder) Skipf(format string, args ...any) { r.Skip(fmt.Sprintf(format, args...)) }
