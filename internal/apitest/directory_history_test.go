package apitest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestServiceThatIsListedAgainKeepsItsInstanceCount(t *testing.T) {
	other := callkernel.Instance{Name: "booking-1", Service: "booking", Address: "booking:1"}
	original := callkernel.Service{Name: "trucks", Instances: 3, Keyed: true, DNS: "trucks:1"}
	directory, err := callkernel.NewDirectoryWithServices([]callkernel.Service{original}, other)
	require.NoError(t, err)
	require.NoError(t, directory.ReplaceWithServices(nil, other))

	fewer, unkeyed := original, original
	fewer.Instances, unkeyed.Keyed = 2, false
	for _, changed := range []callkernel.Service{fewer, unkeyed} {
		require.ErrorContains(t, directory.ReplaceWithServices([]callkernel.Service{changed}, other), "cannot change")
	}
	require.ErrorContains(t, directory.Replace(other, callkernel.Instance{Name: "trucks-1", Service: "trucks", Address: "trucks:1"}), "cannot change")
	require.NoError(t, directory.ReplaceWithServices([]callkernel.Service{original}, other))
}
