package mux_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/mux"
)

// fleetDirectory describes a directory with the service "p" from DNS and its listed caller c-1.
type fleetDirectory struct {
	dnsName, callerAddress string
	dnsAnswer              []string
}

func (f *fixture) startFleetNode(name string, deployment uint64, fleet fleetDirectory) *mux.Mux {
	snapshot, err := directory.NewWithServices([]directory.Service{{Name: "p", Instances: 1, DNS: fleet.dnsName + ":1"}},
		directory.Instance{Name: "c-1", Service: "c", Address: fleet.callerAddress})
	assert.NoError(f.t, err)
	physical := f.newNetwork(name)
	started := mux.New(mux.Options{
		Node: name, Service: name[:1], Scheduler: f.processes[name],
		GetDirectory:   func() *directory.Snapshot { return snapshot },
		ListAddresses:  func(directory.Service) ([]string, error) { return fleet.dnsAnswer, nil },
		FindLeader:     func(string) (string, uint64) { return "", 0 },
		CanDenyService: func() bool { return true },
	})
	assert.NoError(f.t, started.Listen(physical, name+":1"))
	started.SetDeployment(deployment)
	return started
}

// The caller's survey dials both deployments, and staging then uses that link for a dial of its own.
func TestOtherDeploymentOpensNoStreamOnDialedLink(t *testing.T) {
	for _, callerAddress := range []string{"c-1:1", "c-staging:1"} {
		runFixture(t, func(f *fixture) {
			production := fleetDirectory{"production", "c-1:1", []string{"p-production:1", "p-staging:1"}}
			f.network.AddHost("c-staging", "c-staging:1")
			stagingEndpoint := f.startFleetNode("p-staging", 1, fleetDirectory{"staging", callerAddress, nil}).NewInstanceEndpoint("p.0", 1)
			productionEndpoint := f.startFleetNode("p-production", 2, production).NewInstanceEndpoint("p.0", 1)
			caller := f.startFleetNode("c-1", 3, production)
			callerEvents, productionEvents := f.listen(caller.NewInstanceEndpoint("c-1", 0)), f.listen(productionEndpoint)
			f.listen(stagingEndpoint)
			f.runSurvey(caller)

			stagingEndpoint.Dial("c-1", "")
			f.Sleep(time.Second)
			assert.Empty(t, callerEvents.conns, "callerAddress=%s", callerAddress)
			f.exchangeFrames(productionEndpoint, productionEvents, "c-1", callerEvents, time.Second)
		})
	}
}

func TestDeploymentThatListsCallerElsewhereGetsNoStream(t *testing.T) {
	runFixture(t, func(f *fixture) {
		stagingEvents := f.listen(f.startFleetNode("p-staging", 1, fleetDirectory{"shared", "c-staging:1", nil}).NewInstanceEndpoint("p.0", 1))
		endpoint := f.startFleetNode("c-1", 3, fleetDirectory{"shared", "c-1:1", []string{"p-staging:1"}}).NewInstanceEndpoint("c-1", 0)
		callerEvents := f.listen(endpoint)
		endpoint.Dial("p.0", "")
		f.Sleep(time.Second)
		if assert.Empty(t, stagingEvents.conns) && assert.Len(t, callerEvents.errors, 1) {
			assert.ErrorIs(t, callerEvents.errors[0], mux.ErrOtherDeployment)
		}
	})
}
