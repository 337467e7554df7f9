package engine

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/system"
)

func TestInboxHoldsWritingInputsUntilHoldEnd(t *testing.T) {
	const hold = 20 * time.Millisecond
	newWrite := func() input { return &operation{change: func() error { return nil }} }
	newRead := func() input { return notice(func() {}) }
	for name, testCase := range map[string]struct {
		newInputs    []func() input
		repeatCount  int
		expectedWait time.Duration
	}{
		"write":                {[]func() input{newWrite}, 1, hold},
		"read":                 {[]func() input{newRead}, 1, 0},
		"read behind a write":  {[]func() input{newWrite, newRead}, 1, hold},
		"write behind a read":  {[]func() input{newRead, newWrite}, 1, hold},
		"almost a full batch":  {[]func() input{newWrite}, maxHeldWeight - 1, hold},
		"a full batch":         {[]func() input{newWrite}, maxHeldWeight, 0},
		"a frame of a payload": {[]func() input{func() input { return &frameInput{size: largeCommitBytes} }}, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				scheduler := system.NewScheduler()
				b, start := newInbox(scheduler), scheduler.Now().Monotonic
				b.setHoldEnd(start + hold)
				for range testCase.repeatCount {
					for _, newInput := range testCase.newInputs {
						require.NoError(t, b.push(newInput()))
					}
				}
				require.NoError(t, b.signal.Wait(context.Background()))
				held := b.waitWhileHolding()
				require.Equal(t, testCase.expectedWait, scheduler.Now().Monotonic-start)
				require.Equal(t, testCase.expectedWait != 0, held.first != 0)
			})
		})
	}
}
