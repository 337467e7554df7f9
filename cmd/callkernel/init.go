package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

// initPollInterval separates the attempts to reach nodes that are still starting.
const initPollInterval = 250 * time.Millisecond

type initFlags struct {
	selectsAll, printsLock bool
	// isForced exists for its error message.
	isForced   bool
	replacedID string
	wait       time.Duration
}

// initResult is the output of the command for one service.
type initResult struct {
	Service string `json:"service"`
	// ID and Lock are empty in development mode.
	ID   string `json:"id,omitempty"`
	Lock string `json:"lock,omitempty"`
	// IsCreated says that the command has drawn ID.
	IsCreated bool `json:"created"`
	// LockFile is empty with --print.
	LockFile string `json:"lock_file,omitempty"`

	isLockChanged bool
}

func newInitCommand(c *cli) *cobra.Command {
	var flags initFlags
	command := &cobra.Command{
		Use:   "init {SERVICE... | --all}",
		Short: "Create a service, and write its lock file",
		Long: `Create a service whose nodes are running, and write its lock file DIRECTORY.SERVICE.lock. Distribute that file with the
directory: no instance runs without it, and other services need it to exchange calls with this one.

The command is safe to repeat. For a service that exists, it reports the id, adds newly listed instances and writes the lock.
It never creates a service of which it has a lock, or which a running node of any service knows by another id.
It needs every listed node, or as many nodes from DNS as "replicas". If it was interrupted and one of those has left
since, it starts again with a new id.

After the loss of all disks and backups, --replace OLD_ID creates empty instances under a new id. Each is fenced until
"callkernel recover". If an init without the lock has already created the service anew, it keeps that id and fences its instances.
One that has run then needs "callkernel recover --force".

To add an instance to a service that does not set "instances", list it without shards, reload the directory, start its
node, run init and distribute the lock. It gets the calls that have no routing key. That is refused during a pause.

If the nodes have backups and there is no lock, init creates the service from those, and fences each instance without
one. It refuses a shard move that release b445def9 has not finished. Finish it with that release, or copy the rows and
run "callkernel recover --force". If an upgraded single copy has taken the id of a wrong lock, restart it with the
right one, and without the files "membership" and "locks" in its directory NODE.db.replicas.`,
		Example: `  callkernel init --all --directory directory.yaml --ca certs/ca.crt --cert certs/operators/alice.crt
  callkernel init trucks --print > trucks.lock`,
		ValidArgsFunction: c.completeServiceName,
		Args:              func(_ *cobra.Command, names []string) error { return flags.validateArguments(c, names) },
		RunE:              c.runChange(flags.initServices),
	}
	command.Flags().BoolVar(&flags.selectsAll, "all", false, "use every service of the directory")
	command.Flags().BoolVar(&flags.printsLock, "print", false, "print the lock instead of writing its file")
	command.Flags().StringVar(&flags.replacedID, "replace", "", "declare that all disks of the service with `OLD_ID` are lost")
	command.Flags().DurationVar(&flags.wait, "wait", time.Minute, "time to wait for the nodes to start and to create the instances")
	command.Flags().BoolVar(&flags.isForced, "force", false, "")
	command.Flags().Lookup("force").Hidden = true
	return command
}

func (f *initFlags) validateArguments(c *cli, names []string) error {
	switch {
	case f.isForced:
		return errors.New(`--force no longer exists. A new service needs only "init". For a single copy that waits after a reboot, run ` +
			`"callkernel confirm INSTANCE"; after the loss of all disks, "callkernel init SERVICE --replace OLD_ID"`)
	case f.selectsAll == (len(names) > 0):
		return errors.New("name at least one service, or pass --all without a name")
	case len(names) != 1 && f.replacedID != "":
		return errors.New("--replace needs exactly one service")
	case len(names) != 1 && f.printsLock && !c.isJSON:
		return errors.New("--print needs exactly one service, or --json")
	case f.wait <= 0:
		return fmt.Errorf("--wait %s is not positive", f.wait)
	case c.instanceNames != nil || c.serviceNames != nil:
		return errors.New("init takes its services as arguments, not from --instance or --service")
	case c.address != "":
		return errors.New("init needs --directory instead of --address")
	case f.replacedID != "":
		_, err := directory.ParseServiceID(f.replacedID)
		return err
	}
	return nil
}

func (f *initFlags) initServices(ctx context.Context, s *session, names []string) error {
	snapshot, err := s.loadDirectory()
	if err != nil {
		return err
	}
	if names = slices.Compact(slices.Sorted(slices.Values(names))); f.selectsAll {
		names = snapshot.ListAllServices()
	}
	for _, name := range names {
		if _, isListed := snapshot.GetService(name); !isListed {
			return newExitError(exitUsage, "service %q is not in %s", name, s.directoryFile)
		}
	}
	results, failures := make([]initResult, len(names)), make([]error, len(names))
	var group sync.WaitGroup
	for index, name := range names {
		group.Go(func() {
			if results[index], failures[index] = f.initService(ctx, s, snapshot, name); failures[index] != nil {
				results[index], failures[index] = initResult{}, fmt.Errorf("service %s: %w", name, failures[index])
			}
		})
	}
	group.Wait()
	results = slices.DeleteFunc(results, func(result initResult) bool { return result.Service == "" })
	return errors.Join(errors.Join(failures...), f.printResults(s, results))
}

func (f *initFlags) initService(ctx context.Context, s *session, snapshot *directory.Snapshot, name string) (initResult, error) {
	result := initResult{Service: name}
	previous, err := directory.LoadLock(s.directoryFile, name)
	if err != nil {
		return result, fmt.Errorf("%w. Restore that file, or delete it if the service's nodes run with their disks", err)
	}
	if f.replacedID == "" {
		if err := snapshot.WithLocks(directory.Locks{name: {Lock: previous}}).CheckLayout(name); err != nil {
			return result, err
		}
	}
	if err := cmp.Or(checkAdminAddresses(snapshot, name), s.checkNoPauseIsEvaded(ctx, snapshot, name, previous)); err != nil {
		return result, err
	}
	service, _ := adminapi.Deployment{Services: s.knownServices}.GetService(name)
	request := initRequest{
		service: service, instances: s.known, snapshot: snapshot, previous: previous, replacedID: f.replacedID, deadline: time.Now().Add(f.wait),
	}
	lock, err := request.obtainLock(ctx)
	if lock == nil {
		return result, err
	}
	names := snapshot.WithLocks(directory.Locks{name: {Lock: lock}}).ListServiceNames(name)
	if missing := slices.DeleteFunc(slices.Clone(names), lock.HasInstance); len(missing) > 0 {
		return result, fmt.Errorf("it has id %s, but the directory of its nodes lacks %s. Reload the directory on every node, and repeat the command",
			lock.ID, strings.Join(missing, ", "))
	}
	result.ID, result.Lock, result.isLockChanged = lock.ID.String(), string(lock.Marshal()), !lock.Equals(previous)
	result.IsCreated = !slices.Contains(request.knownIDs, result.ID) && (previous == nil || previous.ID != lock.ID) && !request.isAdopted
	if f.printsLock {
		return result, nil
	}
	if result.LockFile = directory.GetLockPath(s.directoryFile, name); result.isLockChanged {
		if err := directory.SaveLock(s.directoryFile, lock); err != nil {
			return result, fmt.Errorf("the service has id %s, but its lock is not saved: %w. Repeat the command with --print", lock.ID, err)
		}
	}
	return result, nil
}

func checkAdminAddresses(snapshot *directory.Snapshot, name string) error {
	service, _ := snapshot.GetService(name)
	if service.AdminPort != 0 || slices.ContainsFunc(snapshot.ListNodes(name), func(node directory.Instance) bool { return node.AdminAddress != "" }) {
		return nil
	}
	return newExitError(exitUsage, `the directory has no "admin_address" or "admin_port" for it. Serve the admin API on one of its nodes, `+
		"or call Node.InitService there")
}

func (f *initFlags) printResults(s *session, results []initResult) error {
	if f.printsLock && !s.isJSON {
		for _, result := range results {
			s.printNotice("%s", result.describeService())
			if _, err := io.WriteString(s.stdout, result.Lock); err != nil {
				return err
			}
		}
		return nil
	}
	return s.printResult(results, func(p *printer) {
		for _, result := range results {
			if result.isLockChanged {
				p.printLine("%s Distribute %s with the directory.", result.describeService(), result.LockFile)
			} else {
				p.printLine("%s", result.describeService())
			}
			if result.isLockChanged && f.replacedID != "" {
				p.printLine(`Then run "callkernel recover" for each instance that "callkernel status" shows as fenced, with --force if it has run under this id.`)
			}
		}
	})
}

func (r initResult) describeService() string {
	switch {
	case r.ID == "":
		return fmt.Sprintf("Service %s sets Development, and needs no lock.", r.Service)
	case r.IsCreated:
		return fmt.Sprintf("Service %s was created with id %s.", r.Service, r.ID)
	}
	return fmt.Sprintf("Service %s exists with id %s.", r.Service, r.ID)
}

// initRequest is the work of the command on one service.
type initRequest struct {
	service adminapi.Service
	// instances has those of all services.
	instances adminapi.Fleet
	snapshot  *directory.Snapshot
	// previous is the content of the lock file, or nil.
	previous   *directory.Lock
	replacedID string
	deadline   time.Time

	// knownIDs are those that the nodes had before the request. isAdopted says that they have data without one.
	knownIDs  []string
	isAdopted bool
}

// obtainLock returns nil and no error in development mode. It repeats the request while the nodes are unreachable.
func (r *initRequest) obtainLock(ctx context.Context) (*directory.Lock, error) {
	for {
		lock, err := r.askNodes(ctx, new(adminapi.Monitor).ListNodes(ctx, r.service))
		code := base.GetCode(err)
		if code != adminapi.CodeUnreachable && code != base.CodeStopped || time.Until(r.deadline) < initPollInterval {
			return lock, err
		}
		select {
		case <-ctx.Done():
			return nil, err
		case <-time.After(initPollInterval):
		}
	}
}

// askNodes sends the request to the node that knows most about the service.
func (r *initRequest) askNodes(ctx context.Context, nodes []adminapi.NodeStatus) (*directory.Lock, error) {
	getRank := func(node adminapi.NodeStatus) int {
		return len(node.Result.Membership.Lock) + len(node.Result.Membership.Deployment)
	}
	answered := slices.DeleteFunc(slices.Clone(nodes), func(node adminapi.NodeStatus) bool { return node.Error != nil })
	if len(answered) == 0 {
		return nil, findUnresponsiveNode(nodes)
	}
	slices.SortStableFunc(answered, func(a, b adminapi.NodeStatus) int { return cmp.Compare(getRank(b), getRank(a)) })
	for _, node := range answered {
		membership := node.Result.Membership
		r.knownIDs = append(r.knownIDs, membership.Lock)
		hasData := slices.ContainsFunc(node.Result.Replicas, func(r base.ReplicaStats) bool { return r.HasData })
		if hasData && membership.Deployment == "" {
			r.isAdopted = true
		} else if membership.Formed {
			r.knownIDs = append(r.knownIDs, membership.Deployment)
		}
	}
	request := adminapi.InitRequest{Service: r.service.Name, Replace: r.replacedID, Timeout: max(time.Until(r.deadline), initPollInterval)}
	if r.previous != nil {
		request.Lock = string(r.previous.Marshal())
	}
	for _, node := range answered {
		switch result, err := node.Controller.InitService(ctx, request); {
		case errors.Is(err, adminapi.ErrUnknownRoute):
		case err != nil || result.Lock == "":
			return nil, err
		default:
			return directory.ParseLock("the lock from node "+node.Node, []byte(result.Lock))
		}
	}
	lock, err := r.adoptReleasedService(ctx, nodes)
	if err == nil {
		err = r.checkStoredShards(ctx)
	}
	if err != nil {
		return nil, err
	}
	return lock, nil
}

// findUnresponsiveNode returns the error of the first node that has not answered, or nil.
func findUnresponsiveNode(nodes []adminapi.NodeStatus) error {
	for _, node := range nodes {
		if node.Error != nil {
			return base.Errorf(node.Error.Code, "node %s: %s", cmp.Or(node.Node, "of its DNS name"), node.Error.Message)
		}
	}
	return nil
}
