package base

import "time"

// Network opens connections that carry opaque frames between instances. No method blocks on a
// peer.
type Network interface {
	// Listen accepts connections on address. It is called once, before Dial, and handler receives
	// the events of both inbound and outbound connections.
	Listen(address string, handler NetworkHandler) error
	// Dial connects to the instance named peer. Exactly one HandleOpen or HandleDialError follows,
	// within a bounded time.
	Dial(peer, address string)
	// AbandonDial may make a dial fail early, unless peer has answered it.
	AbandonDial(peer string)
	// Close closes the listener and every connection. No event follows its return.
	Close() error
}

// AcceptLimiter is a Network whose inbound handshakes can wait for other work.
type AcceptLimiter interface {
	// LimitAccepts precedes Listen. Each inbound connection then waits until admit returns true, which is asked again every
	// AcceptPollInterval. No two calls of admit overlap.
	LimitAccepts(admit func() bool)
}

// DialObserver is a Network that can tell a silent process from an unreachable host.
type DialObserver interface {
	// HasAcceptedDial reports whether the host of peer has accepted a dial whose handshake has not ended.
	HasAcceptedDial(peer string) bool
}

// AcceptPollInterval is explained at AcceptLimiter.
const AcceptPollInterval = 10 * time.Millisecond

// NetworkHandler receives a Network's events, from any goroutine. The events of one connection
// arrive in order: HandleOpen, any number of HandleFrame, HandleClose.
type NetworkHandler interface {
	HandleOpen(conn Conn)
	HandleDialError(peer string, err error)
	// HandleFrame may retain a frame longer than MaxBorrowedFrameBytes, which the caller must then leave unchanged.
	// An empty frame reports that part of a large frame has arrived, which shows that the peer is alive.
	HandleFrame(conn Conn, frame []byte)
	HandleClose(conn Conn, err error)
}

// TakeoverError is the error of a dial to an instance that is changing its node. Its next leader will announce itself.
type TakeoverError struct {
	Cause error
	// FollowsOutage says that the peer has had no leader for longer than a takeover.
	FollowsOutage bool
}

func (e TakeoverError) Error() string { return e.Cause.Error() }
func (e TakeoverError) Unwrap() error { return e.Cause }

// MaxBorrowedFrameBytes is the length of the largest received frame whose buffer is reused.
const MaxBorrowedFrameBytes = 48 << 10

// MaxCopiedFrameBytes is the length of the largest frame whose buffer can be reused after Conn.Send.
const MaxCopiedFrameBytes = 128 << 10

// Conn is one connection. Implementations are comparable, and no method blocks or calls the
// handler. The protocol tolerates frames that are lost, duplicated, delayed or reordered.
type Conn interface {
	// Peer returns the dialed instance name, or the one in an inbound peer's certificate. It is
	// empty for an inbound connection without TLS.
	Peer() string
	IsOutbound() bool
	// Send queues frame for delivery. It may retain a frame longer than MaxCopiedFrameBytes, which the
	// caller must then leave unchanged.
	Send(frame []byte)
	// BufferedBytes returns the number of queued bytes that the operating system has not accepted.
	BufferedBytes() int
	// PauseReading stops the delivery of frames, so that TCP slows the peer, until ResumeReading or Close.
	// Frames that were already read may still be delivered. Both methods are idempotent.
	PauseReading()
	ResumeReading()
	// Close ends the connection. Frames that the operating system has accepted are still sent.
	Close()
}

// HostMonitor is a Conn that can tell a host that is unreachable from a process that is only slow, whose host still acknowledges packets.
type HostMonitor interface {
	// IsHostUnreachable reports whether TCP has repeated a packet twice without an acknowledgement. It does not block.
	IsHostUnreachable() bool
}

// IsHostUnreachable returns false if conn is no HostMonitor.
func IsHostUnreachable(conn Conn) bool {
	monitor, isMonitor := conn.(HostMonitor)
	return isMonitor && monitor.IsHostUnreachable()
}
