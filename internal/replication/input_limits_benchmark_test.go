//go:build linux

package replication

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// inboundConn counts its closes, and drops what it is sent.
type inboundConn struct {
	base.Conn

	peer       string
	closeCount *atomic.Int64
}

func (c *inboundConn) Peer() string     { return c.peer }
func (*inboundConn) IsOutbound() bool   { return false }
func (*inboundConn) Send([]byte)        {}
func (*inboundConn) BufferedBytes() int { return 0 }
func (c *inboundConn) Close()           { c.closeCount.Add(1) }

// BenchmarkInputLimits delivers the frames of 64 peers at once, and reports the peak memory of the process, which includes one copy
// of the frames. So run each case in a process of its own. Package integration measures the transport.
func BenchmarkInputLimits(b *testing.B) {
	const peerCount, frameBytes = 64, 12 << 20
	for name, buildFrames := range map[string]func() [][]byte{
		"ReplicationEntries": func() [][]byte {
			return [][]byte{encodeHello(protocolVersion), encodeAppend(frameBytes/3, false, nil)}
		},
		"ReplicationFirstFrame": func() [][]byte {
			return [][]byte{append(encodeHello(protocolVersion-1), encodeAppend(frameBytes/3, false, nil)...)}
		},
		"ReplicationConfiguration": func() [][]byte {
			return [][]byte{encodeHello(protocolVersion), encodeAppend(1, true, bytes.Repeat([]byte(emptyChange), frameBytes/2))}
		},
	} {
		b.Run(name, func(b *testing.B) {
			node, err := openLog(b, nil, nil)
			require.NoError(b, err)
			handler, frames := networkHandler{node}, buildFrames()
			var closeCount atomic.Int64
			for b.Loop() {
				var peers sync.WaitGroup
				for index := range peerCount {
					peers.Go(func() {
						conn := &inboundConn{peer: fmt.Sprint("peer-", index), closeCount: &closeCount}
						handler.HandleOpen(conn)
						for _, frame := range frames {
							handler.HandleFrame(conn, frame)
						}
					})
				}
				peers.Wait()
			}
			var usage syscall.Rusage
			require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
			b.ReportMetric(float64(usage.Maxrss>>10), "peak-MiB")
			b.ReportMetric(float64(closeCount.Load())/float64(b.N), "closes/op")
		})
	}
}
