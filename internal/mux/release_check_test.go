package mux_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/mux"
)

// reportSender sends its report on each new stream.
type reportSender struct {
	recorder

	report string
}

func (s *reportSender) HandleOpen(conn base.Conn) { conn.Send([]byte(s.report)) }

func TestReplicationWithEarlierReleaseNeedsAnAcceptedReport(t *testing.T) {
	errRefused := errors.New("the release is refused")
	for _, report := range []string{"accepted", "refused", "no report"} {
		runFixture(t, func(f *fixture) {
			physical := f.newNetwork("a-1")
			current := mux.New(mux.Options{
				Node: "a-1", Service: "a", Scheduler: f.processes["a-1"], GetDirectory: func() *directory.Snapshot { return f.snapshot },
				CheckReport: func(frame []byte) (bool, error) {
					return string(frame) != "no report", map[string]error{"refused": errRefused}[string(frame)]
				},
			})
			assert.NoError(t, current.Listen(physical, "a-1:1"))
			earlier := f.startNodeOn("a-2", releasedNetwork{f.newNetwork("a-2")}, f.snapshot)
			assert.NoError(t, earlier.NewNodeEndpoint(mux.ReportProtocol, true).Listen("", &reportSender{report: report}))
			currentEndpoint, earlierEndpoint := current.NewNodeEndpoint("replication", true), earlier.NewNodeEndpoint("replication", true)
			currentEvents, earlierEvents := f.listen(currentEndpoint), f.listen(earlierEndpoint)
			if report == "accepted" {
				f.exchangeFrames(earlierEndpoint, earlierEvents, "a-1", currentEvents, time.Second)
				f.exchangeFrames(currentEndpoint, currentEvents, "a-2", earlierEvents, 10*time.Millisecond)
				return
			}
			earlierEndpoint.Dial("a-1", "")
			f.Sleep(time.Second)
			currentEndpoint.Dial("a-2", "")
			f.Sleep(time.Second)
			assert.Empty(t, currentEvents.conns, report)
			assert.Empty(t, earlierEvents.conns, report)
			if report == "refused" {
				assert.Equal(t, []error{errRefused}, currentEvents.errors)
			}
		})
	}
}
