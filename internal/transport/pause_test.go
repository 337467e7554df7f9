package transport

import (
	"testing"
	"time"
)

func TestPausedConnectionDeliversAfterResumeAndReportsClose(t *testing.T) {
	runInBothModes(t, func(t *testing.T, client, server *endpoint) {
		outbound, inbound := client.connectTo(t, server)
		outbound.Send(newFrame(1))
		requireFrame(t, 1, server.receiveFrame(t))
		inbound.PauseReading()
		outbound.Send(newFrame(2)) // A read that has already begun may deliver this frame.
		outbound.Send(newFrame(3))
		nextLength := 2
		for range 2 {
			select {
			case frame := <-server.frames:
				requireFrame(t, 2, frame)
				nextLength = 3
			case <-time.After(50 * time.Millisecond):
			}
		}
		inbound.ResumeReading()
		for ; nextLength <= 3; nextLength++ {
			requireFrame(t, nextLength, server.receiveFrame(t))
		}
		inbound.PauseReading()
		inbound.Close()
		_ = receiveEvent(t, server.closeErrors)
	})
}
