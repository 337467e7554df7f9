package mux

import (
	"bytes"
	"net"
	"sync"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// localConn is one end of the link that carries the streams between the endpoints of one node. It lasts as long as the Mux.
type localConn struct {
	mux        *Mux
	remote     *localConn
	isOutbound bool

	mutex sync.Mutex
	// frames waits for the task that delivers it to remote. That task ends while isPaused is set.
	frames            [][]byte
	queuedBytes       int
	hasTask, isPaused bool
}

func (m *Mux) openLocalLink(key linkKey) (*link, error) {
	if m.isClosed {
		return nil, net.ErrClosed
	}
	outbound := &localConn{mux: m, isOutbound: true}
	outbound.remote = &localConn{mux: m, remote: outbound}
	for _, conn := range []*localConn{outbound, outbound.remote} {
		l := m.newLink()
		l.conn, l.node, l.service, l.isInternal, l.isMultiplexed = conn, m.options.Node, m.options.Service, key.isInternal, true
		m.openLinks[conn] = l
	}
	l := m.openLinks[outbound]
	l.dialedTarget, m.sharedLinks[key] = m.options.Node, l
	return l, nil
}

func (c *localConn) Peer() string     { return c.mux.options.Node }
func (c *localConn) IsOutbound() bool { return c.isOutbound }
func (*localConn) Close()             {}

func (c *localConn) BufferedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queuedBytes
}

func (c *localConn) Send(frame []byte) {
	if len(frame) <= base.MaxCopiedFrameBytes {
		frame = bytes.Clone(frame)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.frames, c.queuedBytes = append(c.frames, frame), c.queuedBytes+len(frame)
	c.startTaskLocked()
}

func (c *localConn) PauseReading()  { c.remote.setPaused(true) }
func (c *localConn) ResumeReading() { c.remote.setPaused(false) }

func (c *localConn) setPaused(isPaused bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isPaused = isPaused
	c.startTaskLocked()
}

func (c *localConn) startTaskLocked() {
	if !c.hasTask && !c.isPaused && len(c.frames) > 0 {
		c.hasTask = true
		c.mux.options.Scheduler.Go(c.deliverFrames)
	}
}

func (c *localConn) deliverFrames() {
	for frames := c.takeFrames(nil); len(frames) > 0; frames = c.takeFrames(frames) {
		for _, frame := range frames {
			linkHandler{c.mux}.HandleFrame(c.remote, frame)
		}
	}
}

func (c *localConn) takeFrames(delivered [][]byte) (frames [][]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, frame := range delivered {
		c.queuedBytes -= len(frame)
	}
	if !c.isPaused {
		frames, c.frames = c.frames, nil
	}
	c.hasTask = len(frames) > 0
	return frames
}
