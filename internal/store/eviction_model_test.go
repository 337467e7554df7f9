package store

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// evictionModel fails, re-drives and cancels calls at random, under retentions that evict them in any order.
type evictionModel struct {
	*testStore

	random *rand.Rand
	// chains holds each first call, followed by its re-drives.
	chains [][]*record.CallRecord
}

func (m *evictionModel) isStored(call *record.CallRecord) bool {
	_, err := m.FindCall(call.ID)
	return err == nil
}

func (m *evictionModel) addCall(options record.CallOptions) *record.CallRecord {
	call := m.newBoundCall(strings.Repeat("r", m.random.IntN(2000)))
	call.Method = base.MethodName{Service: "payments", Name: "refund"}
	if call.Options = &options; !options.Compensates.IsZero() {
		m.AddEntry(record.CompensationIndex, call.GetCompensationEntry())
	}
	return call
}

func (m *evictionModel) startChain() {
	var options record.CallOptions
	if m.random.IntN(2) == 0 {
		options.HasIdempotencyKey, options.IdempotencyKey = true, fmt.Sprint("key-", len(m.chains))
	}
	if m.random.IntN(2) == 0 {
		options.Compensates = base.CallID{Epoch: 99, Counter: base.RecordID(1 + len(m.chains))}
	}
	call := m.addCall(options)
	if options.HasIdempotencyKey {
		m.SaveKey(options.IdempotencyKey, record.KeyRecord{CallID: call.ID}, m.now)
	}
	m.commitCalls(call)
	m.chains = append(m.chains, []*record.CallRecord{call})
}

// advanceChain fails the latest call of a chain, re-drives it, or saves one of its calls again, as a cancel request does.
func (m *evictionModel) advanceChain(index int) {
	chain := m.chains[index]
	switch latest, other := chain[len(chain)-1], chain[m.random.IntN(len(chain))]; {
	case !latest.State.IsFinal():
		m.commitCalls(failCall(latest))
	case m.random.IntN(4) == 0 && m.isStored(other):
		m.commitCalls(other)
	case m.isStored(latest):
		entry, options := latest.GetCompensationEntry(), latest.GetOptions()
		redrive := m.addCall(record.CallOptions{IdempotencyKey: options.IdempotencyKey, Redrives: latest.ID, Compensates: options.Compensates})
		if latest.RedrivenAs = redrive.ID; entry.Call != 0 {
			m.SettleCompensation(entry)
		}
		m.commitCalls(latest, redrive)
		m.chains[index] = append(chain, redrive)
	}
}

func failCall(call *record.CallRecord) *record.CallRecord {
	call.State, call.Phase = base.StateFailed, record.PhaseFinished
	return call
}

func (m *evictionModel) checkChain(chain []*record.CallRecord) {
	options := chain[0].GetOptions()
	if options.HasIdempotencyKey && m.isStored(chain[0]) {
		for _, call := range chain {
			require.True(m.t, m.isStored(call), "the re-drive %s of the stored call %s has expired", call.ID, chain[0].ID)
		}
	}
	if latest := chain[len(chain)-1]; !options.Compensates.IsZero() {
		key := record.GetCompensationKey(options.Compensates)
		if entries := m.ListEntries(record.CompensationIndex, record.Entry{Key: key}, key, 2); len(entries) > 0 {
			require.Equal(m.t, []record.Entry{latest.GetCompensationEntry()}, entries)
			require.True(m.t, m.isStored(latest))
			require.Zero(m.t, m.FindReleasedCompensation(options.Compensates))
		} else {
			require.Equal(m.t, latest.ID, m.FindReleasedCompensation(options.Compensates))
		}
	}
}

func TestEvictionKeepsRedrivesAndUnsettledCompensations(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := &evictionModel{random: rand.New(rand.NewPCG(seed, 0))}
			m.testStore = openTestStore(t, func(limits *base.Limits) {
				limits.Retention, limits.FailureRetentionBytes = time.Hour, 1<<(10+m.random.IntN(6))
				limits.FailureRetention, limits.IdempotencyKeyRetention = time.Hour<<m.random.IntN(4), time.Hour<<m.random.IntN(6)
			})
			for range 150 {
				if len(m.chains) == 0 || m.random.IntN(8) == 0 {
					m.startChain()
				}
				m.advanceChain(len(m.chains) - 1 - m.random.IntN(min(len(m.chains), 4)))
				if m.advanceTime(time.Duration(m.random.Int64N(int64(time.Hour)))); m.random.IntN(20) == 0 {
					m.reopen()
				}
				for _, chain := range m.chains {
					m.checkChain(chain)
				}
			}
			for _, chain := range m.chains {
				if latest := chain[len(chain)-1]; !latest.State.IsFinal() {
					m.commitCalls(failCall(latest))
				}
			}
			m.advanceTime(1000 * time.Hour)
			for _, source := range []string{"callkernel_records WHERE kind <> 0", "callkernel_payloads", "callkernel_expiry"} {
				require.Zero(t, m.queryInt(`SELECT count(*) FROM `+source), source)
			}
		})
	}
}
