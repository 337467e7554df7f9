package callkernel

import (
	"context"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/membership"
	"github.com/gulmarfreight/callkernel/internal/node"
)

// InitOptions configures [Node.InitService].
type InitOptions struct {
	// Replace is the id of a service whose disks are all lost. The service gets a new id and empty instances, which are fenced
	// until a recovery. It is refused while a node has a replica under that id. A service that has been created anew without
	// its lock keeps its id and databases, which are fenced too.
	Replace string
	// Lock is the service's present lock, if the node's directory may lack it. The service is then not created again.
	Lock []byte
}

// InitService is what "callkernel init" does. It creates the node's service unless that exists, adds the instances that have been
// listed since, and returns the service's lock. Call it on any one node while all of them run.
//
// No instance runs until the nodes have that lock, and other services need it to exchange calls with this one. So pass it to
// [Directory.SetLock] in every process, and keep it apart from the nodes' disks: it is what stops the service from starting empty.
//
// It fails with [ErrWrongDatabase] if a node of any service knows this one by another id. With Development, it returns no lock.
func (n *Node) InitService(ctx context.Context, options InitOptions) (lock []byte, err error) {
	return initService(ctx, n.runtime, options)
}

// InitService is [Node.InitService] for the node of this kernel. The other methods of a kernel from [Open] wait for the lock.
func (k *Kernel) InitService(ctx context.Context, options InitOptions) (lock []byte, err error) {
	return initService(ctx, k.engine.Node, options)
}

func initService(ctx context.Context, runtime *node.Node, options InitOptions) (_ []byte, err error) {
	var parsed node.InitOptions
	if options.Replace != "" {
		if parsed.ReplacedID, err = directory.ParseServiceID(options.Replace); err != nil {
			return nil, base.Errorf(CodeInvalidArgument, "InitOptions.Replace: %w", err)
		}
	}
	if options.Lock != nil {
		if parsed.Lock, err = directory.ParseLock("InitOptions.Lock", options.Lock); err != nil {
			return nil, err
		}
	}
	lock, err := runtime.InitService(ctx, parsed)
	if lock == nil {
		return nil, err
	}
	return lock.Marshal(), nil
}

// ConfirmInstance is what "callkernel confirm" does. A single copy waits for its peers after a reboot, since only they can tell
// whether its disk was rolled back. This declares that it was not, and returns once the instance is active. A peer that knows of
// a lost commit still fences the instance, so never call it on each start.
func (n *Node) ConfirmInstance(ctx context.Context, instance string) error {
	return n.runtime.ConfirmInstance(ctx, instance)
}

// ConfirmInstance is [Node.ConfirmInstance] for the node of this kernel.
func (k *Kernel) ConfirmInstance(ctx context.Context, instance string) error {
	return k.engine.Node.ConfirmInstance(ctx, instance)
}

// SuccessorOptions configures [Node.CreateSuccessor].
type SuccessorOptions struct {
	// Incarnations are those by which the peers knew the lost database.
	Incarnations []string
	// Pauses apply before the successor starts any call. Pass [Stats].Pauses of another instance of the service.
	Pauses []Pause
}

// CreateSuccessor gives a retired instance of the node's service an empty database, as "callkernel retire" does after
// [Kernel.RetirePeer] on every peer. It needs every node of the service, is refused while one has a replica, and
// returns once the successor runs. The lock that it returns also keeps a peer that is
// restored from an older backup from accepting the lost database. With Development, it returns no lock.
func (n *Node) CreateSuccessor(ctx context.Context, instance string, options SuccessorOptions) (lock []byte, err error) {
	return createSuccessor(ctx, n.runtime, instance, options)
}

// CreateSuccessor is [Node.CreateSuccessor] for the node of this kernel.
func (k *Kernel) CreateSuccessor(ctx context.Context, instance string, options SuccessorOptions) (lock []byte, err error) {
	return createSuccessor(ctx, k.engine.Node, instance, options)
}

func createSuccessor(ctx context.Context, runtime *node.Node, instance string, options SuccessorOptions) ([]byte, error) {
	retired, err := parseIncarnations(options.Incarnations)
	if err != nil {
		return nil, err
	}
	lock, err := runtime.CreateSuccessor(ctx, instance, membership.Retirement{Incarnations: retired, Pauses: slices.Clone(options.Pauses)})
	if lock == nil {
		return nil, err
	}
	return lock.Marshal(), nil
}
