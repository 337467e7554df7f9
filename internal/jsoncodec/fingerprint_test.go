package jsoncodec

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type pallet struct{ Weight, Height int }

type cargo struct {
	From, To string
	Name     string `json:"name"`
	NAME     string
	Due      time.Time
	Limit    *int
	Pallets  []pallet
	Spare    *pallet
	Corners  [2]pallet
	ByTruck  map[string]pallet
	Counts   map[string]int
	Extra    any
}

func TestFingerprintDiffersForEachValue(t *testing.T) {
	values := []cargo{
		{}, {From: "a"}, {To: "a"}, {From: "a", To: "b"}, {From: "b", To: "a"}, {Name: "a"}, {NAME: "a"}, {Due: time.Unix(1, 0).UTC()},
		{Limit: new(0)}, {Limit: new(1)}, {Spare: &pallet{}}, {Spare: &pallet{Weight: 1}}, {Spare: &pallet{Height: 1}},
		{Pallets: []pallet{}}, {Pallets: []pallet{{}}}, {Pallets: []pallet{{}, {}}}, {Pallets: []pallet{{1, 0}, {}}}, {Pallets: []pallet{{}, {1, 0}}},
		{Corners: [2]pallet{{1, 0}, {}}}, {Corners: [2]pallet{{}, {1, 0}}},
		{ByTruck: map[string]pallet{"a": {}}}, {ByTruck: map[string]pallet{"a": {1, 0}, "b": {}}}, {ByTruck: map[string]pallet{"a": {}, "b": {1, 0}}},
		{Counts: map[string]int{"a": 0}}, {Extra: 0}, {Extra: "0"},
	}
	indexes := map[uint64]int{}
	for index, value := range values {
		fingerprint := ComputeFingerprint(value)
		require.NotZero(t, fingerprint)
		require.NotContains(t, indexes, fingerprint, "values %d and %d", indexes[fingerprint], index)
		indexes[fingerprint] = index
	}
}

func TestFingerprintSurvivesChangesOfType(t *testing.T) {
	type changedPallet struct {
		IsFragile bool
		Mass      float64 `callkernel:"formerly=Weight"`
	}
	type changedCargo struct {
		Added       time.Time
		ByTruck     map[string]*changedPallet
		Pallets     []changedPallet
		Destination string `callkernel:"formerly=Target,formerly=To"`
		Origin      string `json:"from"`
	}
	stored := ComputeFingerprint(cargo{From: "a", To: "b", Pallets: []pallet{{Weight: 7}}, ByTruck: map[string]pallet{"x": {}, "y": {Weight: 1}}})
	require.Equal(t, uint64(0xe834fa3874c69bf), stored, "databases hold fingerprints, so their definition must not change")
	changed := changedCargo{
		Origin: "a", Destination: "b", Pallets: []changedPallet{{Mass: 7}}, ByTruck: map[string]*changedPallet{"x": {}, "y": {Mass: 1}},
	}
	require.Contains(t, ListFormerFingerprints(changed), stored)
	changed.Pallets[0].IsFragile = true
	require.NotContains(t, ListFormerFingerprints(changed), stored)
}

type selfEncodedPallet struct{ Weight int }

func (p selfEncodedPallet) MarshalJSON() ([]byte, error) { return json.Marshal(p.Weight) }

func TestStructWithOwnMarshalerHasNoFingerprint(t *testing.T) {
	require.Zero(t, ComputeFingerprint([]selfEncodedPallet{{1}}))
}
