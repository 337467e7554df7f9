package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

// BenchmarkServiceSize reports what one node receives and computes during a first start, 10 idle seconds, and the crash of
// another node. A figure that rises with the node count grows quadratically for the service.
func BenchmarkServiceSize(b *testing.B) {
	for _, nodeCount := range []int{30, 60, 150, 300} {
		b.Run(fmt.Sprintf("listed/nodes=%d", nodeCount), func(b *testing.B) {
			measureServicePhases(b, callkernel.Service{Name: "trucks"}, nodeCount)
		})
		b.Run(fmt.Sprintf("counted/nodes=%d", nodeCount), func(b *testing.B) {
			measureServicePhases(b, callkernel.Service{Name: "trucks", Instances: nodeCount}, nodeCount)
		})
	}
}

func measureServicePhases(b *testing.B, trucks callkernel.Service, nodeCount int) {
	b.Helper()
	scenario := Scenario{Name: b.Name(), run: func(s *simulation) error {
		f, err := newFleet(s, trucks, nodeCount)
		if err != nil {
			return err
		}
		measurePhase := func(name string, action func()) {
			f.Network.FrameCount, f.Network.ByteCount = 0, 0
			startTime := time.Now()
			action()
			f.Sleep(10 * time.Second)
			b.ReportMetric(float64(f.Network.FrameCount/nodeCount), name+"-frames/node")
			b.ReportMetric(float64(f.Network.ByteCount/nodeCount)/1000, name+"-kB/node")
			b.ReportMetric(time.Since(startTime).Seconds()*1000/float64(nodeCount), name+"-ms/node")
		}
		measurePhase("start", func() { err = f.startFleet() })
		f.Sleep(10 * time.Second)
		measurePhase("idle", func() {})
		measurePhase("crash", f.machines[nodeCount/2].Kill)
		connectionCount := 0
		for _, other := range f.machines {
			connectionCount += f.machines[1].Host.CountConnections(other.Host)
		}
		b.ReportMetric(float64(connectionCount), "connections/node")
		return err
	}}
	require.Empty(b, scenario.runOnce(1, nil).Failure)
}
