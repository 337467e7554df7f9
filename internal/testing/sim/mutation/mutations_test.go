package main

import (
	"go/format"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const moduleDirectory = "../../../.."

func TestEveryMutationAppliesToCurrentSource(t *testing.T) {
	all := slices.Clone(mutations)
	for _, scripted := range scriptedMutations {
		all = append(all, scripted.mutation)
	}
	for _, planted := range all {
		t.Run(planted.name, func(t *testing.T) {
			mutated, err := planted.mutateSource(moduleDirectory)
			require.NoError(t, err)
			_, err = format.Source(mutated.source)
			assert.NoError(t, err, mutated.path)
		})
	}
}

func TestMutationWithoutMatchIsAnError(t *testing.T) {
	_, err := mutation{directory: "engine", function: "Open", fragment: "absentFragment"}.mutateSource(moduleDirectory)
	assert.ErrorContains(t, err, "0 matches")
}
