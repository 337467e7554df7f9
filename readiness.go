package callkernel

// CheckReady is the readiness check. The next node of a service may stop once it returns nil on all of them. It never waits.
//
// It returns [ErrNotReady], with the reason, until this node votes with current data in every group that is placed on it. After
// a start, it also waits until every instance runs and has all of its copies, and until this node has started an instance, if one
// prefers it. A release whose Setup fails is therefore not ready. While an instance runs nowhere, one node of the
// service keeps returning the error, so that a load balancer keeps the other nodes. A rollout must therefore check all of them.
// A new node that waits only for "callkernel init" or its first lock is ready.
func (n *Node) CheckReady() error { return n.runtime.CheckReady() }

// CheckReady is [Node.CheckReady] for the kernel's node. A kernel from [Open] is not ready before [Kernel.Start].
func (k *Kernel) CheckReady() error { return k.engine.Node.CheckReady() }
