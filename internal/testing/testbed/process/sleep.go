package process

import (
	"context"
	"time"
)

// Sleep returns after duration, or when ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) {
	if duration <= 0 {
		return
	}
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}

// SleepUntil returns nil at deadline, or ctx.Err() when ctx ends first.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	Sleep(ctx, time.Until(deadline))
	return ctx.Err()
}
