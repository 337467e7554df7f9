package netfault

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

const defaultMaxCaptures = 16384

// Options configures a Layer.
type Options struct {
	Seed uint64
	// MaxCaptures bounds the messages that wait for their replay. Default: 16,384.
	MaxCaptures int
	// AnswerTimeout, unless 0, is the time after which a replayed call without an answer is replayed again.
	AnswerTimeout time.Duration
	// OnSend sees each message that the kernel sends, before any fault. OnReceive sees each message
	// that reaches the kernel. Both are optional, run on any goroutine and must not retain message.
	OnSend, OnReceive func(peer string, message wire.Message)
}

// Layer holds the faults and the captured messages of one instance. It can outlive a kernel and wrap
// the network of the next one. It is safe for concurrent use.
type Layer struct {
	observers     [directionCount]func(peer string, message wire.Message)
	maxCaptures   int
	answerTimeout time.Duration
	// Frames bypass the mutex while both flags are false.
	hasFaults, hasUnansweredReplays atomic.Bool
	// linkDelay is a time.Duration.
	linkDelay atomic.Int64
	// refusedStreamCount is the result of CountRefusedStreams.
	refusedStreamCount atomic.Uint64

	mutex      sync.Mutex
	random     *rand.Rand
	faults     map[link]Faults
	partitions map[link]bool
	counters   Counters
	captures   []capture
	// unansweredReplays counts the replays of each call that await an answer.
	unansweredReplays map[replayedCall]int
	// network is the wrapped network that is open, or nil.
	network *network
}

type link struct {
	peer      string
	direction Direction
}

// CountRefusedStreams returns how often the node has refused a direct stream, as it does while no engine listens. It does so before its handler
// returns, and the messages that OnReceive has seen of that frame reach no engine.
func (l *Layer) CountRefusedStreams() uint64 { return l.refusedStreamCount.Load() }

// New returns a Layer without faults.
func New(options Options) *Layer {
	return &Layer{
		observers:         [directionCount]func(string, wire.Message){Outbound: options.OnSend, Inbound: options.OnReceive},
		maxCaptures:       cmp.Or(options.MaxCaptures, defaultMaxCaptures),
		random:            rand.New(rand.NewPCG(options.Seed, 0)),
		faults:            make(map[link]Faults),
		partitions:        make(map[link]bool),
		answerTimeout:     options.AnswerTimeout,
		unansweredReplays: make(map[replayedCall]int),
	}
}

// Wrap returns inner with the layer's faults. It supersedes the network that was wrapped before.
func (l *Layer) Wrap(inner base.Network, scheduler base.Scheduler) base.Network {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.network = &network{Network: inner, layer: l, scheduler: scheduler, established: make(map[string][]*connection)}
	l.scheduleReplayLocked()
	return l.network
}

// SetFaults replaces the faults of one direction of the link to peer. The faults for AllPeers apply
// to each link whose own Faults are zero.
func (l *Layer) SetFaults(peer string, direction Direction, faults Faults) {
	l.updateLinks(func() { setOrDelete(l.faults, link{peer, direction}, faults) })
}

// SetPartitioned starts or ends the loss of everything in one direction of the link to peer.
func (l *Layer) SetPartitioned(peer string, direction Direction, isPartitioned bool) {
	l.updateLinks(func() { setOrDelete(l.partitions, link{peer, direction}, isPartitioned) })
}

// Heal removes all faults and partitions. Delayed and captured messages are still delivered.
func (l *Layer) Heal() {
	l.SetRoundTrip(0)
	l.updateLinks(func() {
		clear(l.faults)
		clear(l.partitions)
	})
}

// GetCounters returns the totals since New.
func (l *Layer) GetCounters() Counters {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.counters
}

func (l *Layer) updateLinks(update func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	update()
	l.hasFaults.Store(len(l.faults)+len(l.partitions) > 0)
}

func setOrDelete[K, V comparable](values map[K]V, key K, value V) {
	if value == *new(V) {
		delete(values, key)
	} else {
		values[key] = value
	}
}

func (l *Layer) getFaults(key link) Faults {
	if !l.hasFaults.Load() {
		return Faults{}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	defaultKey := link{AllPeers, key.direction}
	if l.partitions[key] || l.partitions[defaultKey] {
		return Faults{Loss: 1}
	}
	return cmp.Or(l.faults[key], l.faults[defaultKey])
}
