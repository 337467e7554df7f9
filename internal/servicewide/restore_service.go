package servicewide

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/placement"
	"github.com/gulmarfreight/callkernel/internal/system"
)

const (
	// downloadPollInterval is how long one request waits for a download.
	downloadPollInterval = time.Second
	// minCopyBytesPerSecond extends ServiceRestore.Wait by the time that the replicas of large databases need for their snapshots.
	minCopyBytesPerSecond = 10 << 20
	// maxReadCount bounds the recoveries of an instance that miss another instance of the service, as one that is being moved.
	maxReadCount = 3
)

// ServiceRestore continues the instances of a service that have lost all their replicas, on its running nodes. It can be repeated.
//
//  1. The nodes download those instances from their archive, unless they have a backup file. Only if all succeed do they install them.
//  2. All instances are recovered at once, and start. Those recoveries cannot read each other.
//  3. Each is recovered again in turn, which reads the running others, and so finds the calls among them.
type ServiceRestore struct {
	Service   adminapi.Service
	Instances adminapi.Fleet
	Options   base.RestoreOptions
	// Recovery.Force applies only to an instance whose recovery is refused without it.
	Recovery base.RecoverOptions
	// Wait bounds each wait for the nodes, for a leader, and for the start of an instance.
	Wait time.Duration

	// step, doneCount and problem describe the progress.
	step, problem atomic.Pointer[string]
	doneCount     atomic.Int64
	// mutex guards the remaining fields.
	mutex     sync.Mutex
	downloads map[string]base.RestoreStatus
	nodes     []adminapi.NodeStatus
	listedAt  time.Time
}

// DescribeProgress is safe for concurrent use with Run.
func (r *ServiceRestore) DescribeProgress() (description string, byteCount, totalBytes int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, status := range r.downloads {
		byteCount, totalBytes = byteCount+min(status.Bytes, status.TotalBytes), totalBytes+status.TotalBytes
	}
	description = fmt.Sprintf("%s: %d of %d instances", *cmp.Or(r.step.Load(), new("starting")), r.doneCount.Load(), len(r.Instances))
	if problem := r.problem.Load(); problem != nil {
		description += "; " + *problem
	}
	return description, byteCount, totalBytes
}

// Run returns once every instance runs. After an error before the second step, nothing has changed.
func (r *ServiceRestore) Run(ctx context.Context) (RestoreReport, error) {
	r.downloads = map[string]base.RestoreStatus{}
	restored, err := r.installDownloads(ctx)
	if err != nil {
		return RestoreReport{}, err
	}
	_, _, totalBytes := r.DescribeProgress()
	wait := r.Wait + time.Duration(totalBytes/minCopyBytesPerSecond)*time.Second
	targets, isServiceRunning := r.selectRecoveredInstances(ctx, restored)
	reports := make([][]base.RecoveryReport, len(targets))
	recoverTarget := func(ctx context.Context, index int, restore *base.RestoreOptions) error {
		report, err := r.recoverInstance(ctx, targets[index], restore, wait)
		if report != nil {
			reports[index] = append(reports[index], *report)
		}
		return err
	}
	if err := r.runStep(ctx, "recovering", len(targets), maxConcurrentInstances, func(ctx context.Context, index int) error {
		return recoverTarget(ctx, index, &r.Options)
	}); err != nil {
		return RestoreReport{}, err
	}
	// A running instance of another time has refused to stop. It is read only once the command is known to continue or repeat a restore.
	if !r.Options.At.IsZero() && (!isServiceRunning || len(listRecoveries(reports)) > 0) {
		if err := r.runStep(ctx, "reading earlier recoveries", len(targets), maxConcurrentInstances, func(ctx context.Context, index int) error {
			if len(reports[index]) > 0 {
				return nil
			}
			return recoverTarget(ctx, index, nil)
		}); err != nil {
			return RestoreReport{}, err
		}
	}
	lacksSibling := func(report base.RecoveryReport) bool {
		return slices.ContainsFunc(report.UnreachablePeers, func(peer base.UnreachablePeer) bool {
			_, isSibling := r.Instances.GetTarget(peer.Instance)
			return isSibling
		})
	}
	if err := r.runStep(ctx, "comparing the instances", len(targets), 1, func(ctx context.Context, index int) (err error) {
		for count := 1; err == nil && count < maxReadCount && len(reports[index]) == count && lacksSibling(reports[index][count-1]); count++ {
			err = recoverTarget(ctx, index, nil)
		}
		return err
	}); err != nil {
		return RestoreReport{}, err
	}
	report := buildRestoreReport(r.Service.Name, r.downloads, reports)
	switch {
	case isServiceRunning && !r.Options.At.IsZero() && !slices.ContainsFunc(report.Instances, func(instance RestoredInstance) bool {
		return instance.restoreTime.Equal(r.Options.At)
	}):
		return RestoreReport{}, fmt.Errorf("%w. Without --at, the command prints the report of the latest restore, if any", r.newNotLostError())
	case len(report.Instances) == 0:
		return report, r.newNotLostError()
	}
	return report, nil
}

func (r *ServiceRestore) newNotLostError() error {
	return base.Errorf(base.CodeInvalidArgument, "every instance of service %s runs, and a restore in place never replaces a replica. "+
		`To undo changes of rows, restore files with --to and run "callkernel repair". With Development, a service that has lost its disks starts empty`,
		r.Service.Name)
}

func (r *ServiceRestore) runStep(ctx context.Context, step string, count, taskCount int, run func(ctx context.Context, index int) error) error {
	r.step.Store(&step)
	r.doneCount.Store(int64(len(r.Instances) - count))
	return archive.RunForEach(ctx, system.NewScheduler(), count, taskCount, func(ctx context.Context, index int) error {
		defer r.doneCount.Add(1)
		return run(ctx, index)
	})
}

// repeatUntilReady repeats attempt for up to wait while a node or an instance is not ready for it.
func (r *ServiceRestore) repeatUntilReady(ctx context.Context, wait time.Duration, attempt func() error) error {
	defer r.problem.Store(nil)
	for deadline := time.Now().Add(wait); ; {
		err := attempt()
		if !isTransient(err) && base.GetCode(err) != base.CodeNotReady || time.Now().After(deadline) {
			return err
		}
		r.problem.Store(new(err.Error()))
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(nodeListInterval):
		}
	}
}

// nodeListInterval is how long all instances share a result of listNodes.
const nodeListInterval = 100 * time.Millisecond

func (r *ServiceRestore) listNodes(ctx context.Context) []adminapi.NodeStatus {
	r.mutex.Lock()
	nodes, isRecent := r.nodes, time.Since(r.listedAt) < nodeListInterval
	if !isRecent {
		r.listedAt = time.Now()
	}
	r.mutex.Unlock()
	if !isRecent {
		nodes = new(adminapi.Monitor).ListNodes(ctx, r.Service)
		r.mutex.Lock()
		r.nodes = nodes
		r.mutex.Unlock()
	}
	return nodes
}

// chooseNodes returns, once all nodes answer, the node that is to download each instance. That is usually the one that will run it.
func (r *ServiceRestore) chooseNodes(ctx context.Context) (map[string]adminapi.NodeController, error) {
	var nodes []adminapi.NodeStatus
	if err := r.repeatUntilReady(ctx, r.Wait, func() error {
		nodes = r.listNodes(ctx)
		if index := slices.IndexFunc(nodes, func(node adminapi.NodeStatus) bool { return node.Error != nil }); index >= 0 {
			return base.Errorf(nodes[index].Error.Code, "a restore needs every node of the service, on an empty disk if its own is lost, but %s fails: %s",
				cmp.Or(nodes[index].Node, "their list"), nodes[index].Error.Message)
		}
		if len(nodes) == 0 {
			return base.Errorf(base.CodeNotReady, "service %s has no node", r.Service.Name)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	var names []string
	var candidates []placement.Node
	controllers, chosen := map[string]adminapi.NodeController{}, map[string]adminapi.NodeController{}
	for _, node := range nodes {
		if controllers[node.Node] == nil { // DNS can have several addresses of one node.
			candidates, controllers[node.Node] = append(candidates, placement.Node{Name: node.Node}), node.Controller
		}
	}
	for _, target := range r.Instances {
		names = append(names, target.Name)
	}
	placed := placement.Compute(names, candidates, 1)
	for _, name := range names {
		chosen[name] = controllers[placed[name][0]]
	}
	return chosen, nil
}

// installDownloads returns the instances that it has installed.
func (r *ServiceRestore) installDownloads(ctx context.Context) (installed adminapi.Fleet, _ error) {
	r.step.Store(new("waiting for the nodes"))
	nodes, err := r.chooseNodes(ctx)
	if err != nil {
		return nil, err
	}
	sendRequest := func(ctx context.Context, request adminapi.RestoreRequest) (status base.RestoreStatus, err error) {
		if err = r.repeatUntilReady(ctx, r.Wait, func() (err error) {
			status, err = nodes[request.Instance].RestoreInstance(ctx, request)
			return err
		}); err != nil {
			return status, fmt.Errorf("instance %s: %w", request.Instance, err)
		}
		return status, nil
	}
	if err := r.runStep(ctx, "downloading", len(r.Instances), maxConcurrentInstances, func(ctx context.Context, index int) error {
		for name := r.Instances[index].Name; ; {
			status, err := sendRequest(ctx, adminapi.RestoreRequest{Instance: name, RestoreOptions: r.Options, Timeout: downloadPollInterval})
			r.mutex.Lock()
			r.downloads[name] = status
			if r.mutex.Unlock(); err != nil || status.State != base.RestoreDownloading {
				return err
			}
		}
	}); err != nil {
		return nil, fmt.Errorf("%w. No instance was changed", err)
	}
	installed = slices.DeleteFunc(slices.Clone(r.Instances), func(target adminapi.Target) bool {
		return r.downloads[target.Name].State != base.RestoreDownloaded
	})
	return installed, r.runStep(ctx, "installing", len(installed), maxConcurrentInstances, func(ctx context.Context, index int) error {
		_, err := sendRequest(ctx, adminapi.RestoreRequest{Instance: installed[index].Name, Install: true, Timeout: r.Wait})
		return err
	})
}

// selectRecoveredInstances omits the running instances if others had to be installed, since an interrupted restore starts none before all
// are. Otherwise they may be from such a restore, whose report is read again.
func (r *ServiceRestore) selectRecoveredInstances(ctx context.Context, installed adminapi.Fleet) (_ adminapi.Fleet, isServiceRunning bool) {
	var stopped adminapi.Fleet
	for index, reply := range adminapi.Broadcast(r.Instances, func(target adminapi.Target) (struct{}, error) {
		if _, isInstalled := installed.GetTarget(target.Name); isInstalled {
			return struct{}{}, errors.ErrUnsupported
		}
		return struct{}{}, checkIsActive(ctx, target)
	}) {
		if reply.Error != nil {
			stopped = append(stopped, r.Instances[index])
		}
	}
	if len(installed) > 0 {
		return stopped, false
	}
	return r.Instances, len(stopped) == 0
}

func checkIsActive(ctx context.Context, target adminapi.Target) error {
	summary, err := target.Inspector.GetSummary(ctx)
	if err != nil || !summary.Started || summary.Mode != base.ModeActive {
		return base.Errorf(base.CodeNotReady, "instance %s does not run: %v", target.Name, cmp.Or(err, errors.New(string(summary.Mode))))
	}
	return nil
}

// isRestoreFieldUnknown reports whether err is from a node of release 6209476b, whose downloads do not store their time.
func isRestoreFieldUnknown(err error) bool {
	return base.GetCode(err) == base.CodeInvalidArgument && strings.Contains(err.Error(), `unknown field "restore"`)
}

// isOverriddenByForce reports whether err is the refusal of a database that needs a recovery. The admin API keeps only the text of an error.
// Force after any other refusal could reach a healthy instance between two leaders, and put its open calls in doubt.
func isOverriddenByForce(err error) bool {
	return base.GetCode(err) == base.CodeInvalidArgument &&
		(strings.Contains(err.Error(), base.ErrNoPeerAnswered.Error()) || strings.Contains(err.Error(), base.ErrDatabaseReplaced.Error()))
}

// recoverInstance returns once target runs. The report is nil if it has never needed a recovery, or if it runs and was not restored
// to the time of restore. A nil restore accepts any database.
func (r *ServiceRestore) recoverInstance(
	ctx context.Context, target adminapi.Target, restore *base.RestoreOptions, wait time.Duration,
) (report *base.RecoveryReport, _ error) {
	if err := r.repeatUntilReady(ctx, wait, func() error {
		nodes := r.listNodes(ctx)
		replicas := adminapi.GroupReplicas(nodes)[target.Name]
		if len(replicas) == 0 || !replicas[0].IsLeader() {
			return base.Errorf(base.CodeNotReady, "it has no leader. %s", adminapi.ExplainAbsence(target.Name, nodes))
		}
		request := adminapi.RecoverRequest{Instance: target.Name, Timeout: r.Recovery.Timeout, Restore: restore}
		result, err := replicas[0].Controller.RecoverInstance(ctx, request)
		if isRestoreFieldUnknown(err) {
			if !r.Options.At.IsZero() && checkIsActive(ctx, target) == nil {
				return nil
			}
			request.Restore = nil
			result, err = replicas[0].Controller.RecoverInstance(ctx, request)
		}
		if base.GetCode(err) == base.CodeInvalidArgument && checkIsActive(ctx, target) == nil {
			return nil
		}
		if request.Force = r.Recovery.Force; request.Force && isOverriddenByForce(err) {
			result, err = replicas[0].Controller.RecoverInstance(ctx, request)
		}
		if err == nil {
			report = &result
		}
		return err
	}); err != nil {
		return nil, fmt.Errorf("recover instance %s: %w", target.Name, err)
	}
	return report, r.repeatUntilReady(ctx, wait, func() error { return checkIsActive(ctx, target) })
}
