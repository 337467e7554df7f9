package forwarding

import (
	"bytes"
	"encoding/binary"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// A burst of small requests or responses travels in batches, which share one system call on each side (journal/mass-cancels.md).
//
// A batch is batchPrefix, followed by frames with their lengths. At its first burst, the dialing side sends a request of kindOfferBatches,
// which the other side answers with an empty batch. Release b445def9 refuses that request instead, and so gets no batch.

const (
	// Of the frames that a connection sends within batchInterval, the first maxUnbatchedFrames leave at once, and the others at its end.
	batchInterval      = time.Millisecond
	maxUnbatchedFrames = 8
	// maxBatchedFrameBytes and maxBatchBytes keep a batch below base.MaxCopiedFrameBytes.
	maxBatchedFrameBytes = 1 << 10
	maxBatchBytes        = 16 << 10
)

var (
	// batchPrefix begins with the id 0, which no request has.
	batchPrefix = []byte{0, 0x7f}
	batchOffer  = encodeBareRequest(kindOfferBatches, 0, "")
)

// batchingHandler passes the events of each connection to handler as those of a batchingConn.
type batchingHandler struct {
	handler   base.NetworkHandler
	scheduler base.Scheduler
	// conns maps each base.Conn to its *batchingConn.
	conns sync.Map
}

func (h *batchingHandler) HandleOpen(conn base.Conn) {
	batching := &batchingConn{Conn: conn, scheduler: h.scheduler}
	h.conns.Store(conn, batching)
	h.handler.HandleOpen(batching)
}

func (h *batchingHandler) HandleDialError(peer string, err error) {
	h.handler.HandleDialError(peer, err)
}

func (h *batchingHandler) HandleFrame(conn base.Conn, frame []byte) {
	batching := h.getConn(conn)
	frames, isBatch := bytes.CutPrefix(frame, batchPrefix)
	if !isBatch && (conn.IsOutbound() || !bytes.Equal(frame, batchOffer)) {
		h.handler.HandleFrame(batching, frame)
		return
	}
	if batching.enableBatches(); !isBatch {
		conn.Send(batchPrefix)
		return
	}
	for len(frames) > 0 {
		size, prefixSize := binary.Uvarint(frames)
		if prefixSize <= 0 || size > uint64(len(frames)-prefixSize) {
			conn.Close()
			return
		}
		h.handler.HandleFrame(batching, frames[prefixSize:][:size])
		frames = frames[prefixSize:][size:]
	}
}

func (h *batchingHandler) HandleClose(conn base.Conn, err error) {
	h.handler.HandleClose(h.getConn(conn), err)
	h.conns.Delete(conn)
}

func (h *batchingHandler) getConn(conn base.Conn) *batchingConn {
	stored, _ := h.conns.Load(conn)
	batching, _ := stored.(*batchingConn)
	return batching
}

// batchingConn keeps the order of its frames.
type batchingConn struct {
	base.Conn

	scheduler base.Scheduler
	// mutex guards the remaining fields.
	mutex                   sync.Mutex
	isEnabled, hasSentOffer bool
	// frameCount counts the frames of the interval that ends at intervalEnd.
	frameCount  int
	intervalEnd time.Duration
	// batch is empty unless an alarm will call endInterval.
	batch    []byte
	hasAlarm bool
}

func (c *batchingConn) enableBatches() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isEnabled = true
}

func (c *batchingConn) Send(frame []byte) {
	now := c.scheduler.Now().Monotonic
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now >= c.intervalEnd && !c.hasAlarm {
		c.frameCount, c.intervalEnd = 0, now+batchInterval
	}
	c.frameCount++
	isBurst := c.frameCount > maxUnbatchedFrames && len(frame) <= maxBatchedFrameBytes
	if !isBurst || !c.isEnabled {
		c.sendBatch()
		if c.Conn.Send(frame); isBurst && c.IsOutbound() && !c.hasSentOffer {
			c.hasSentOffer = true
			c.Conn.Send(batchOffer)
		}
		return
	}
	if len(c.batch) == 0 {
		c.batch = append(c.batch, batchPrefix...)
	}
	if c.batch = append(binary.AppendUvarint(c.batch, uint64(len(frame))), frame...); len(c.batch) >= maxBatchBytes {
		c.sendBatch()
	}
	if !c.hasAlarm {
		c.hasAlarm = true
		c.scheduler.AfterFunc(c.intervalEnd-now, c.endInterval)
	}
}

// endInterval sends the batch. The next interval has no unbatched frames if this one's batch had as many.
func (c *batchingConn) endInterval() {
	now := c.scheduler.Now().Monotonic
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sendBatch()
	if c.hasAlarm = false; c.frameCount >= 2*maxUnbatchedFrames {
		c.frameCount, c.intervalEnd = maxUnbatchedFrames, now+batchInterval
	}
}

func (c *batchingConn) sendBatch() {
	if len(c.batch) > 0 {
		c.Conn.Send(c.batch)
		c.batch = c.batch[:0]
	}
}

func (c *batchingConn) Close() {
	c.mutex.Lock()
	c.sendBatch()
	c.mutex.Unlock()
	c.Conn.Close()
}
