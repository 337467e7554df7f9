package mux_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/mux"
)

// runSurvey repeats a survey until it is complete, for up to 100 ms.
func (f *fixture) runSurvey(node *mux.Mux) (witness string, isComplete bool) {
	for range 10 {
		if witness, isComplete = node.SurveyOtherServices(); isComplete {
			break
		}
		f.Sleep(10 * time.Millisecond)
	}
	return witness, isComplete
}

// At some of the offsets the peer's connection arrives first, and the network abandons the dial of the survey.
func TestSurveyAsksPeerThatDialsSimultaneously(t *testing.T) {
	for offset := time.Duration(0); offset < 3*time.Millisecond; offset += 50 * time.Microsecond {
		runFixture(t, func(f *fixture) {
			surveyor, peer := f.startNode("a-1"), f.startNode("b-1")
			f.network.AddHost("b-2", "b-2:1") // It refuses connections, which must not delay the survey.
			peer.AddKnownService("a")
			endpoint := peer.NewInstanceEndpoint("b-1", 0)
			f.listen(endpoint)
			for _, name := range []string{"a-2", "a-3"} {
				f.network.AddHost(name, name+":1")
			}
			for _, instance := range f.snapshot.ListServiceNames("a") {
				endpoint.Dial(instance, "")
			}
			f.Sleep(offset)
			witness, isComplete := f.runSurvey(surveyor)
			assert.True(t, isComplete, "offset %s", offset)
			assert.Equal(t, "b-1", witness, "offset %s", offset)
		})
	}
}
