package protocol

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// Each recovery and retirement raises the generation of an instance. The lock of its service has a lower bound, which is stored
// outside every database. So even a peer that was restored from an older backup refuses a database that has been given up.

// Succession describes the new database of a retired instance. The zero value is that of an instance's first database.
type Succession struct {
	Generation   uint16
	Predecessors []base.Incarnation
	Pauses       []base.Pause
}

// ListHolds returns s.Pauses as holds of an instance of service. Their ids are above any that the instance allocates.
func (s Succession) ListHolds(service string) (holds []*record.Hold) {
	for index, pause := range s.Pauses {
		method := base.MethodName{Service: service, Name: strings.TrimPrefix(pause.Method, service+".")}
		holds = append(holds, &record.Hold{
			ID: base.RecordID(math.MaxInt64 - int64(len(s.Pauses)-index)), ExpiresAt: record.Never,
			Pause: &record.Pause{Method: method, Reason: pause.Reason, Operator: pause.Operator, PausedAt: base.NewWallTime(pause.PausedAt)},
		})
	}
	return holds
}

// DrawIncarnation returns a random incarnation that has at least s.Generation, and a higher one than each of s.Predecessors.
func (s Succession) DrawIncarnation(random *rand.Rand) base.Incarnation {
	generation := max(s.Generation, getSuccessorGeneration(s.Predecessors))
	return base.Incarnation(generation)<<incarnationRandomBits | base.Incarnation(1+random.Uint64N(1<<incarnationRandomBits-1))
}

// GetGeneration returns the generation with which incarnation was drawn.
func GetGeneration(incarnation base.Incarnation) uint16 {
	return uint16(incarnation >> incarnationRandomBits)
}

func getSuccessorGeneration(predecessors []base.Incarnation) uint16 {
	if len(predecessors) == 0 {
		return 0
	}
	return GetGeneration(slices.Max(predecessors)) + 1
}

// getMinGeneration returns the lower bound of the generation of instance.
func (m *Machine) getMinGeneration(instance string) uint16 {
	return getLockedGeneration(m.directory, instance)
}

func getLockedGeneration(snapshot *directory.Snapshot, instance string) uint16 {
	listed, _ := snapshot.GetInstance(instance)
	if lock := snapshot.GetLock(listed.Service); lock != nil {
		return lock.Generations[instance]
	}
	return 0
}

// isSuperseded reports whether a later database of instance exists or has been admitted. The predecessors count, because release
// b445def9 drew the empty successor of a retired database with generation 0.
func (m *Machine) isSuperseded(instance string, incarnation base.Incarnation, predecessors []base.Incarnation) bool {
	return getEffectiveGeneration(incarnation, predecessors) < m.getMinGeneration(instance)
}

func getEffectiveGeneration(incarnation base.Incarnation, predecessors []base.Incarnation) uint16 {
	return max(GetGeneration(incarnation), getSuccessorGeneration(predecessors))
}

func (m *Machine) fenceIfSuperseded() { m.FenceIfSupersededIn(m.directory) }

// FenceIfSupersededIn fences the database if snapshot has a later generation of it. Unlike SetDirectory, it may be called inside a transaction.
func (m *Machine) FenceIfSupersededIn(snapshot *directory.Snapshot) {
	minGeneration := getLockedGeneration(snapshot, m.self.Name)
	if getEffectiveGeneration(m.meta.Incarnation, m.meta.Predecessors) < minGeneration && !m.meta.HasLostCommits() {
		m.applyFence(fmt.Sprintf(`a recovery, a retirement or "init --replace" has given the instance generation %d, and this database has %d`,
			minGeneration, GetGeneration(m.meta.Incarnation)))
	}
}

// retireIfSuperseded retires the database that sent hello, unless the live channel of p is that of another one, which refuses it
// already. At wire version 5, the sender can be a successor of release b445def9 that has yet to learn its predecessors.
func (m *Machine) retireIfSuperseded(p *peer, hello *wire.Hello) {
	if hello.MaxVersion < wire.Version6 || p.name == m.self.Name || !m.isReady() || !m.isSuperseded(p.name, hello.Incarnation, hello.Predecessors) {
		return
	}
	if live := p.getLiveChannel(); live == nil || live.Incarnation == hello.Incarnation || slices.Contains(hello.Predecessors, live.Incarnation) {
		m.retireIncarnations(p, hello.Incarnation)
	}
}

// publishGeneration reports generation as a lower bound for instance.
func (m *Machine) publishGeneration(instance string, generation uint16) {
	if m.noteGeneration != nil && generation > m.getMinGeneration(instance) {
		m.noteGeneration(instance, generation)
	}
}

// publishOwnGeneration reports each committed generation of this database once, since the record of its service may lack it.
func (m *Machine) publishOwnGeneration() {
	if generation := GetGeneration(m.meta.Incarnation); m.noteGeneration != nil && generation > m.publishedGeneration {
		m.publishedGeneration = generation
		m.noteGeneration(m.self.Name, generation)
	}
}
