package world

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCPUPreemptsTaskAfterTimeSlice(t *testing.T) {
	w := New(Options{})
	w.WakeDelay = Latency{}
	process := w.NewProcess("slow", new(Clock))
	process.CPU = &CPU{Slowdown: 2}
	var taskEnd, callbackEnd time.Duration
	process.Go(func() {
		for range 8 {
			process.ConsumeCPU(time.Millisecond)
		}
		taskEnd = w.Elapsed()
	})
	process.AfterFunc(time.Millisecond, func() {
		process.ChargeCPU(time.Millisecond / 2)
		process.RunOnCPU(3*time.Millisecond, func() { callbackEnd = w.Elapsed() })
	})
	require.NoError(t, w.Run(func() { w.Sleep(time.Second) }))
	require.Equal(t, 17*time.Millisecond, callbackEnd, "11 ms of the task with the charge, and its own 6 ms")
	require.Equal(t, 23*time.Millisecond, taskEnd)
	require.NoError(t, w.Close())
}
