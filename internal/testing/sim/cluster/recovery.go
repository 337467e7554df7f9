package cluster

import (
	"errors"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
)

// NewClone returns a stopped second machine with the instance's name and an empty disk. It is not in
// the directory, so it can only dial out.
func (i *Instance) NewClone(application Application) *Instance {
	clone := i.Cluster.newInstance(Entry{Name: i.Name, Service: i.Service, Address: "clone." + i.Address}, application)
	i.Cluster.clones = append(i.Cluster.clones, clone)
	return clone
}

// RequestRecovery makes the instance's next processes run callkernel.Recover, until one completes it
// and passes the report to handleReport.
func (i *Instance) RequestRecovery(handleReport func(callkernel.RecoveryReport)) {
	i.handleRecoveryReport = handleReport
	i.Restart()
}

func (p *Process) runRecovery() error {
	ctx, config, err := p.prepareKernel()
	if err != nil {
		return err
	}
	instance := p.Instance
	instance.Tracef("recovery starts")
	report, err := callkernel.Recover(ctx, config, callkernel.RecoverOptions{Force: instance.forcesRecovery})
	// Recover has closed the network of this process, so the next one repeats it.
	instance.forcesRecovery = errors.Is(err, base.ErrNoPeerAnswered) || errors.Is(err, base.ErrDatabaseReplaced) && instance.MayBeReplaced
	if instance.forcesRecovery {
		return nil
	}
	if callkernel.GetCode(err) == callkernel.CodeUnaccounted { // The handler of the report checks the periods.
		err = nil
	}
	if handleReport := instance.handleRecoveryReport; err == nil && p.IsAlive() {
		instance.Tracef("recovery ends: reason=%q unreachable=%v", report.Reason, report.UnreachablePeers)
		instance.handleRecoveryReport = nil
		handleReport(report)
	}
	return err
}
