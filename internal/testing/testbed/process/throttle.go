package process

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// throttleInterval is how long a limited process runs between two readings of its CPU time.
	throttleInterval = time.Millisecond
	// throttlePeriod is the time whose share a limited process may use at once. A shorter one would spend much
	// of a small share on stopping and waking threads. A container's CPU limit has a period of 100 ms.
	throttlePeriod = 50 * time.Millisecond
	// stopDelay lets the threads of a process end the writes that they were in when SIGSTOP arrived.
	stopDelay = 10 * time.Millisecond
)

// stopReason is a set of reasons for which a process is stopped. It runs when the set is empty.
type stopReason uint8

const (
	stoppedByPause stopReason = 1 << iota
	stoppedByThrottle
	stoppedByCaller
)

// Pause stops the process with SIGSTOP.
func (p *Process) Pause() { p.setStopped(stoppedByPause, true) }

// Resume ends a Pause.
func (p *Process) Resume() { p.setStopped(stoppedByPause, false) }

// RunWhileStopped calls action while the process writes nothing.
func (p *Process) RunWhileStopped(action func() error) error {
	p.setStopped(stoppedByCaller, true)
	defer p.setStopped(stoppedByCaller, false)
	time.Sleep(stopDelay)
	return action()
}

func (p *Process) setStopped(reason stopReason, isStopped bool) {
	p.stopMutex.Lock()
	defer p.stopMutex.Unlock()
	if isStopped {
		p.stopReasons |= reason
		p.SendSignal(syscall.SIGSTOP)
	} else if p.stopReasons &^= reason; p.stopReasons == 0 {
		p.SendSignal(syscall.SIGCONT)
	}
}

// LimitCPU holds the process to share of one core until ctx ends or the process exits. It is a token bucket
// over the process's CPU clock that stops the process from an overdraft until the bucket is full, so it needs no privilege.
// It works on Linux only.
func (p *Process) LimitCPU(ctx context.Context, share float64) error {
	quota := time.Duration(share * float64(throttlePeriod))
	balance := quota
	previousTime := time.Now()
	previousCPU, err := p.readCPUClock()
	for err == nil && ctx.Err() == nil {
		if balance < 0 {
			p.setStopped(stoppedByThrottle, true)
			Sleep(ctx, time.Duration(float64(quota-balance)/share))
			p.setStopped(stoppedByThrottle, false)
		}
		time.Sleep(throttleInterval)
		var cpu time.Duration
		cpu, err = p.readCPUClock()
		now := time.Now()
		balance += time.Duration(share*float64(now.Sub(previousTime))) - (cpu - previousCPU)
		balance = min(balance, quota)
		previousTime, previousCPU = now, cpu
	}
	if err == nil || p.command.Process.Signal(syscall.Signal(0)) != nil {
		return nil // The clock of a process ends with it.
	}
	return fmt.Errorf("read the CPU clock of process %d: %w", p.command.Process.Pid, err)
}

// readCPUClock returns the CPU time of all threads of the process.
func (p *Process) readCPUClock() (time.Duration, error) {
	// This is the clock id that clock_getcpuclockid(3) returns on Linux.
	const schedulerClock = 2
	var value unix.Timespec
	err := unix.ClockGettime(int32(^p.command.Process.Pid<<3|schedulerClock), &value)
	return time.Duration(value.Nano()), err
}
