package handoff

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	firstStallTimeout = 14 * time.Second
	longWait          = 100 * time.Second
)

// methodModel describes the record that each call of a method leaves. Its zero kind is a run that does not wait.
type methodModel struct {
	name string
	kind RecordKind
	// duration is the mean lifetime of the record. With a sender, that method is called after this time, and closes the record.
	duration time.Duration
	sender   *methodModel
	// isSignalHidden says that the method sends its signal through other code, so NoteSender is not called.
	isSignalHidden bool
	// cancelsTimer says that the method calls NoteSender when its record closes.
	cancelsTimer bool
}

type recordModel struct {
	id     base.RecordID
	method *methodModel
	dueAt  time.Duration
}

// releaseModel advances a SenderAdmission once per second.
type releaseModel struct {
	admission      SenderAdmission
	random         *rand.Rand
	records        []recordModel
	lastID         base.RecordID
	now            time.Duration
	maxSenderDelay time.Duration
}

func (m *releaseModel) addRecord(method *methodModel) {
	m.lastID++
	m.records = append(m.records, recordModel{m.lastID, method, m.now + time.Duration(m.random.Int64N(int64(2*method.duration)))})
}

func (m *releaseModel) offerCall(method *methodModel) (isAdmitted bool) {
	name := base.MethodName{Name: method.name}
	if isAdmitted = m.admission.IsAdmitted(name); isAdmitted {
		m.addRecord(method)
		m.admission.NoteRecord(name, method.kind, m.lastID)
	}
	return isAdmitted
}

func (m *releaseModel) scanRecords() {
	m.admission.Advance(m.records[0].id, m.lastID, m.now, firstStallTimeout)
	for _, record := range m.records {
		if record.method.kind != 0 {
			m.admission.NoteWait()
		}
		if record.method.kind >= Parent {
			m.admission.NoteRecord(base.MethodName{Name: record.method.name}, record.method.kind, m.lastID)
		}
	}
	m.admission.EndScan()
}

func (m *releaseModel) closeDueRecords() {
	for _, record := range slices.Clone(m.records) {
		if record.dueAt > m.now {
			continue
		}
		if sender := record.method.sender; sender != nil {
			if !m.offerCall(sender) {
				continue
			}
			if !sender.isSignalHidden {
				m.admission.NoteSender(base.MethodName{Name: sender.name}, record.method.kind == Receiver)
			}
			m.maxSenderDelay = max(m.maxSenderDelay, (m.now - record.dueAt).Truncate(time.Second))
		}
		if record.method.cancelsTimer {
			m.admission.NoteSender(base.MethodName{Name: record.method.name}, false)
		}
		m.records = slices.DeleteFunc(m.records, func(other recordModel) bool { return other.id == record.id })
	}
}

func TestSenderAdmissionServesSendersAndEndsRelease(t *testing.T) {
	quote := &methodModel{name: "quote", duration: 2 * time.Second}
	pay := &methodModel{name: "pay", kind: CallWithHook, duration: 5 * time.Second}
	newBooking := func(duration time.Duration, sender *methodModel) *methodModel {
		return &methodModel{name: "book", kind: Receiver, duration: duration, sender: sender}
	}
	newApproval := func(kind RecordKind, isSignalHidden bool) *methodModel {
		return &methodModel{name: "approve", kind: kind, duration: 2 * time.Second, isSignalHidden: isSignalHidden}
	}
	newTimedBooking := func(sender *methodModel) *methodModel {
		return &methodModel{name: "book", kind: Receiver, duration: 5 * time.Second, sender: sender, cancelsTimer: true}
	}
	rebook := &methodModel{name: "rebook", kind: Receiver, duration: longWait}
	sameMethodApproval := &methodModel{name: "book", duration: time.Second}
	for name, mix := range map[string]struct {
		// booking has 40 open records at the start. It is also called every second unless isStopped, like each of otherMethods.
		booking        *methodModel
		isStopped      bool
		otherMethods   []*methodModel
		maxSenderDelay time.Duration
	}{
		"short waits":                 {booking: newBooking(2*time.Second, nil), otherMethods: []*methodModel{quote, pay}},
		"long waits of two methods":   {booking: newBooking(longWait, nil), otherMethods: []*methodModel{rebook, quote, pay}},
		"only hooks":                  {booking: pay, otherMethods: []*methodModel{quote}},
		"plain sender":                {booking: newBooking(longWait, newApproval(0, false)), otherMethods: []*methodModel{quote, pay}},
		"sender with a hook":          {booking: newBooking(longWait, newApproval(CallWithHook, false)), otherMethods: []*methodModel{quote, pay}},
		"indirect sender with a hook": {booking: newBooking(longWait, newApproval(CallWithHook, true))},
		"sender that waits":           {booking: newBooking(longWait, newApproval(Receiver, false)), otherMethods: []*methodModel{quote}},
		"timer and sender with hook":  {booking: newTimedBooking(newApproval(CallWithHook, false))},
		"timer and sender with child": {booking: newTimedBooking(newApproval(Parent, false))},
		"timer and sender with timer": {booking: newTimedBooking(newApproval(Timer, false))},
		"timer and sender that waits": {booking: newTimedBooking(newApproval(Receiver, false))},
		"timer that a call cancels": {
			booking: &methodModel{name: "book", kind: Timer, duration: 5 * time.Second, sender: newApproval(CallWithHook, false), cancelsTimer: true},
		},
		"indirect sender that waits": {
			booking: newBooking(5*time.Second, newApproval(Receiver, true)), isStopped: true, maxSenderDelay: 2 * firstStallTimeout,
		},
		"sender of the same method": {booking: newBooking(longWait, sameMethodApproval), isStopped: true, maxSenderDelay: firstStallTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			traffic := mix.otherMethods
			if !mix.isStopped {
				traffic = append(traffic, mix.booking)
			}
			for seed := range uint64(10) {
				model := releaseModel{random: rand.New(rand.NewPCG(seed, 0))}
				for range 40 {
					model.addRecord(mix.booking)
				}
				for ; len(model.records) > 0; model.now += time.Second {
					// A record lives for at most 2*longWait, which exceeds the timeout in at most four generations.
					require.Less(t, model.now, 10*2*longWait, "seed %d: the release does not end", seed)
					model.scanRecords()
					for _, method := range traffic {
						model.offerCall(method)
					}
					model.closeDueRecords()
				}
				require.LessOrEqual(t, model.maxSenderDelay, mix.maxSenderDelay, "seed %d", seed)
			}
		})
	}
}

func TestSenderAdmissionFollowsWaitsBeforeScanEnds(t *testing.T) {
	var admission SenderAdmission
	method := base.MethodName{Name: "approve"}
	require.False(t, admission.IsAdmitted(method))
	admission.NoteWait()
	require.True(t, admission.IsAdmitted(method))
	admission.EndScan()
	require.True(t, admission.IsAdmitted(method))
	admission.EndScan()
	require.False(t, admission.IsAdmitted(method))
}
