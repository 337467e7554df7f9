package main

import (
	"io"
	"net"
	"sync/atomic"
	"time"
)

// proxy forwards the connections that one instance opens to another.
type proxy struct {
	listener net.Listener
	target   atomic.Pointer[string]
	// isClosing closes each connection at its next byte.
	isClosing atomic.Bool
	// generation closes the connections that were opened before it changed, at their next byte.
	generation atomic.Int64
	// A stalled direction holds its bytes, and delivers them late, even after their sender has died.
	isForwardStalled, isReverseStalled atomic.Bool
}

func (p *proxy) acceptConnections() {
	for {
		client, err := p.listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer client.Close()
			if server, err := net.Dial("tcp", *p.target.Load()); err == nil {
				go p.forwardBytes(server, client, &p.isForwardStalled)
				p.forwardBytes(client, server, &p.isReverseStalled)
			}
		}()
	}
}

func (p *proxy) forwardBytes(destination io.WriteCloser, source io.Reader, isStalled *atomic.Bool) {
	defer destination.Close()
	buffer, generation := make([]byte, 32<<10), p.generation.Load()
	for {
		byteCount, err := source.Read(buffer)
		for isStalled.Load() {
			time.Sleep(5 * time.Millisecond)
		}
		if err != nil || p.isClosing.Load() || p.generation.Load() != generation {
			return
		}
		if _, err := destination.Write(buffer[:byteCount]); err != nil {
			return
		}
	}
}
