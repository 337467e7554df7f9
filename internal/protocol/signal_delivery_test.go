package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// singleCallSignals adds the signals of one call to a storage.
type singleCallSignals struct {
	record.Storage
	signals []record.Signal
}

func (s *singleCallSignals) SaveSignal(_ base.RecordID, signal record.Signal) {
	s.signals = append(s.signals, signal)
}

func (s *singleCallSignals) ListSignals(_ base.RecordID, after uint64, _ int) []record.Signal {
	return s.signals[after:]
}

func (*singleCallSignals) LoadKey(string) (record.KeyRecord, bool) { return record.KeyRecord{}, false }

// A peer of version 2 would close the connection at a message of an unknown kind.
func TestSignalsWaitUntilCalleeIsUpgraded(t *testing.T) {
	pair := newTestPair(LongHandler)
	machine := pair.caller.machine
	machine.storage = &singleCallSignals{Storage: machine.storage}
	pair.startCall()
	pair.caller.getSession().hello.MaxVersion = wire.SignalVersion - 1
	pair.commit(pair.caller, func() {
		var draft Draft
		require.NoError(t, machine.DraftSignal(&draft, &SignalRequest{Call: pair.calls[0].id, Signal: wire.Signal{Name: "approval"}}))
		machine.ApplyDraft(&draft)
	})
	require.Zero(t, machine.GetEvents()["signal_sent"])

	pair.commit(pair.caller, func() { machine.closeSession(pair.caller.getSession(), errSessionReplaced) })
	pair.now.Monotonic += 2 * machine.limits.MaxDialBackoff
	pair.commit(pair.caller, func() { machine.Advance(machine.writerLoad) })
	require.Equal(t, uint64(1), machine.GetEvents()["signal_sent"])
}

func TestResubmittedRunRepeatsNoSignalUnderAnotherKey(t *testing.T) {
	for name, test := range map[string]struct {
		lostKeys, newKeys []string
		expectedCode      base.Code
		expectedCount     int
	}{
		"generated keys":     {[]string{"a"}, []string{"b", "b"}, base.CodeInDoubt, 1},
		"derived keys":       {[]string{"a"}, []string{"a", "b", "c"}, "", 3},
		"no signal was lost": {nil, []string{"a", "b"}, "", 2},
	} {
		t.Run(name, func(t *testing.T) {
			pair := newTestPair(LongHandler)
			pair.caller.machine.storage = &singleCallSignals{Storage: pair.caller.machine.storage}
			pair.startCall()
			var draft Draft
			sendSignal := func(key string, incarnation base.Incarnation) error {
				return pair.caller.machine.DraftSignal(&draft, &SignalRequest{
					Call: pair.calls[0].id, Signal: wire.Signal{Name: "approval"}, IdempotencyKey: key,
					Sender: SignalSender{base.CallID{Epoch: 7, Counter: 7}, incarnation},
				})
			}
			for _, key := range test.lostKeys {
				require.NoError(t, sendSignal(key, 0))
			}
			for _, key := range test.newKeys {
				require.Equal(t, test.expectedCode, base.GetCode(sendSignal(key, 2)))
			}
			require.Len(t, draft.signals, test.expectedCount)
		})
	}
}
