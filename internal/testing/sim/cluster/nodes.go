package cluster

import (
	"fmt"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/system"
)

// DataDirectory is the NodeConfig.DataDirectory on each disk.
const DataDirectory = "data"

// runNode is runKernel for a process that calls OpenNode.
func (p *Process) runNode() error {
	ctx, shared, err := p.prepareKernel()
	if err != nil {
		return err
	}
	environment := system.GetEnvironment(ctx)
	config := callkernel.NodeConfig{
		Name: p.Instance.Name, Service: p.Instance.Service, DataDirectory: DataDirectory, Directory: shared.Directory,
		Insecure: true, Logger: shared.Logger,
	}
	p.Instance.application.ConfigureNode(p, &config, &environment)
	if p.Node, err = callkernel.OpenNode(base.WithEnvironment(ctx, environment), config); err != nil {
		return err
	}
	p.isDevelopment = config.Development
	p.Instance.Cluster.startInitIfDue(p.Instance.Service)
	p.Instance.Cluster.WaitClosed(p.serving.Done())
	if shutDownNode := p.Instance.application.ShutDownNode; shutDownNode != nil {
		return shutDownNode(p)
	}
	checkResult := p.BeginShutdown()
	return checkResult(p.Node.Shutdown(p.Context()))
}

// IsRunning reports whether the instance has a process that has not been asked to shut down.
func (i *Instance) IsRunning() bool { return i.Process != nil && i.Process.serving.Err() == nil }

// IsNode reports whether the instance's processes call OpenNode.
func (i *Instance) IsNode() bool { return i.application.ConfigureNode != nil }

// CheckNodeOpen returns an error unless the instance has a running process whose OpenNode has returned.
func (i *Instance) CheckNodeOpen() error {
	if !i.IsRunning() || i.Process.Node == nil {
		return fmt.Errorf("node %s is not open", i.Name)
	}
	return nil
}

// CheckNodeReady is the readiness probe of a node.
func (i *Instance) CheckNodeReady() error {
	if err := i.CheckNodeOpen(); err != nil {
		return err
	}
	if err := i.Process.Node.CheckReady(); err != nil {
		return fmt.Errorf("node %s is not ready: %w", i.Name, err)
	}
	return nil
}
