package transport

import (
	"fmt"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/certs/certstest"
)

func newTLSPair(b *testing.B) (client, server *endpoint) {
	b.Helper()
	authority := certstest.NewAuthority(b)
	return newEndpoint(b, "client", authority), newEndpoint(b, "server", authority)
}

func getCPUTime(b *testing.B) time.Duration {
	b.Helper()
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func getLiveBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc + statistics.StackInuse)
}

func BenchmarkRoundTrip(b *testing.B) {
	for _, length := range []int{300, 64 << 10, 4 << 20} {
		b.Run(fmt.Sprintf("bytes=%d", length), func(b *testing.B) {
			client, server := newTLSPair(b)
			outbound, inbound := client.connectTo(b, server)
			frame, startCPU := newFrame(length), getCPUTime(b)
			b.SetBytes(2 * int64(length))
			for b.Loop() {
				outbound.Send(frame)
				inbound.Send(server.receiveFrame(b))
				client.receiveFrame(b)
			}
			b.ReportMetric(float64(getCPUTime(b)-startCPU)/float64(b.N), "cpu-ns/op")
		})
	}
}

// BenchmarkThousandPeers connects 1,000 peers at once and leaves them idle. The metrics cover
// both ends of each connection.
func BenchmarkThousandPeers(b *testing.B) {
	const peerCount, idleDuration = 1000, 20 * time.Second
	for b.Loop() {
		client, server := newTLSPair(b)
		startBytes, startCPU, startTime := getLiveBytes(), getCPUTime(b), time.Now()
		for range peerCount {
			client.Dial("server", server.address)
		}
		failureCount := 0
		for openCount := 0; openCount < peerCount; {
			select {
			case conn := <-client.opened:
				conn.Send(newFrame(300))
				server.receiveFrame(b)
				openCount++
			case err := <-client.dialErrors:
				b.Log(err)
				client.Dial("server", server.address)
				failureCount++
			}
		}
		b.ReportMetric(time.Since(startTime).Seconds(), "connect-s")
		b.ReportMetric(float64(failureCount), "failed-dials")
		b.ReportMetric(float64((getCPUTime(b)-startCPU).Microseconds())/peerCount, "cpu-us/handshake")
		b.ReportMetric((getLiveBytes()-startBytes)/peerCount, "B/connection")
		startCPU = getCPUTime(b)
		time.Sleep(idleDuration)
		b.ReportMetric(100*float64(getCPUTime(b)-startCPU)/float64(idleDuration), "idle-cpu-%")
	}
}

// BenchmarkHandshake opens and closes one connection at a time. The metrics cover both ends.
func BenchmarkHandshake(b *testing.B) {
	client, server := newTLSPair(b)
	startCPU := getCPUTime(b)
	b.ReportAllocs()
	for b.Loop() {
		outbound, _ := client.connectTo(b, server)
		client.verifyConnections()
		server.verifyConnections()
		outbound.Close()
		require.Error(b, receiveEvent(b, client.closeErrors))
		require.Error(b, receiveEvent(b, server.closeErrors))
	}
	b.ReportMetric(float64(getCPUTime(b)-startCPU)/float64(b.N), "cpu-ns/op")
}
