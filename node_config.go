package callkernel

import (
	"cmp"
	"context"
	"net"
	"path/filepath"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/node"
)

func (c *NodeConfig) validateNodeFields() error {
	switch {
	case c.Instance != "" || c.Path != "":
		return base.Errorf(CodeInvalidArgument, "NodeConfig.Instance and Path are only for Open and Recover; OpenNode takes Name and DataDirectory")
	case c.DataDirectory == "":
		return base.Errorf(CodeInvalidArgument, "NodeConfig.DataDirectory is empty")
	case c.Setup == nil:
		return base.Errorf(CodeInvalidArgument, "NodeConfig.Setup is nil")
	case c.SchemaVersion < 0:
		return base.Errorf(CodeInvalidArgument, "NodeConfig.SchemaVersion is negative: %d", c.SchemaVersion)
	}
	for index, method := range c.ResultHooks {
		if method == nil || method.getName() == (base.MethodName{}) {
			return base.Errorf(CodeInvalidArgument, "NodeConfig.ResultHooks[%d] is not a result of NewMethod", index)
		}
	}
	return cmp.Or(base.ValidateName("node", c.Name), directory.ValidateZone(c.Zone), database.ValidatePath(c.DataDirectory))
}

// buildNodeOptions converts the configuration of OpenNode.
func (c *NodeConfig) buildNodeOptions(ctx context.Context) (node.Options, error) {
	if err := c.validateNodeFields(); err != nil {
		return node.Options{}, err
	}
	options, err := c.buildCommonOptions(ctx)
	if err != nil {
		return options, err
	}
	options.Path, options.Host, options.SchemaVersion = filepath.Join(c.DataDirectory, c.Name+".db"), c.Host, c.SchemaVersion
	for _, method := range c.ResultHooks {
		options.ResultHooks = append(options.ResultHooks, method.getName())
	}
	snapshot := c.Directory.getSnapshot()
	listed, isListed := snapshot.GetNode(c.Name)
	service, _ := snapshot.GetService(c.Service)
	_, isInstance := snapshot.GetInstance(c.Name)
	switch {
	case isListed && c.Service != "" && c.Service != listed.Service:
		err = base.Errorf(CodeInvalidArgument, "NodeConfig.Service is %q, but the directory has node %q in service %q", c.Service, c.Name, listed.Service)
	case isListed:
		options.Self, options.ListenAddress = listed, cmp.Or(c.ListenAddress, listed.Address)
	case service.DNS == "":
		err = base.Errorf(CodeInvalidArgument, `NodeConfig.Name %q is not in the directory, and NodeConfig.Service %q has no "dns" name there`,
			c.Name, c.Service)
	case isInstance:
		err = base.Errorf(CodeInvalidArgument, "NodeConfig.Name %q is the name of an instance", c.Name)
	case options.Credentials != nil && options.Credentials.GetIdentity().Role != certs.RoleService:
		err = base.Errorf(CodeInvalidArgument, `a node that is found through DNS needs the certificate of its service; run "callkernel certs service %s"`,
			c.Service)
	default:
		_, port, _ := net.SplitHostPort(service.DNS) // The directory has validated it.
		options.Self, options.ListenAddress = directory.Instance{Name: c.Name, Service: c.Service, Zone: c.Zone}, cmp.Or(c.ListenAddress, ":"+port)
	}
	return options, cmp.Or(err, checkDevelopment(options))
}

// buildPinnedOptions converts the configuration of Open and Recover, whose node runs only the instance of its own name.
func (c *NodeConfig) buildPinnedOptions(ctx context.Context) (node.Options, error) {
	if cmp.Or(c.Name, c.Service, c.DataDirectory, c.Host, c.Zone) != "" || c.SchemaVersion != 0 || c.Setup != nil || len(c.ResultHooks) > 0 {
		return node.Options{}, base.Errorf(CodeInvalidArgument,
			"Config.Name, Service, DataDirectory, Host, Zone, SchemaVersion, Setup and ResultHooks are only for OpenNode; unset them, or call that")
	}
	if c.Path == "" {
		return node.Options{}, base.Errorf(CodeInvalidArgument, "Config.Path is empty")
	}
	options, err := c.buildCommonOptions(ctx)
	if err != nil {
		return options, err
	}
	snapshot := c.Directory.getSnapshot()
	self, ok := snapshot.GetNode(c.Instance)
	if !ok {
		return options, base.Errorf(CodeInvalidArgument, "Config.Instance %q is not in the directory", c.Instance)
	}
	if service, _ := snapshot.GetService(self.Service); service.Instances > 0 {
		return options, base.Errorf(CodeInvalidArgument, `service %q sets "instances", so its nodes need OpenNode, not Open`, self.Service)
	}
	options.Self, options.Path, options.ListenAddress = self, c.Path, cmp.Or(c.ListenAddress, self.Address)
	return options, checkDevelopment(options)
}

// buildKernelConfig returns the configuration of one of the node's kernels, in the form that Open takes.
func (c *NodeConfig) buildKernelConfig(instance, path string) Config {
	config := *c
	config.Name, config.Service, config.DataDirectory, config.Host, config.Zone = "", "", "", "", ""
	config.SchemaVersion, config.Setup, config.ResultHooks = 0, nil, nil
	config.Instance, config.Path = instance, path
	return config
}
