//go:build !linux

package process

import (
	"sync"
	"time"
)

// Timer uses the runtime's timers on systems without a timerfd.
type Timer struct {
	closed    chan struct{}
	closeOnce sync.Once
}

// NewTimer returns a Timer.
func NewTimer() (*Timer, error) { return &Timer{closed: make(chan struct{})}, nil }

// Sleep returns after duration, or once the timer is closed.
func (t *Timer) Sleep(duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-t.closed:
	}
}

// Close may be called during Sleep.
func (t *Timer) Close() error {
	t.closeOnce.Do(func() { close(t.closed) })
	return nil
}
