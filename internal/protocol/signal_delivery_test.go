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
