package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

// adoptReleasedService returns the lock of a service whose nodes all run b445def9, which has no locks. Its replicated services have
// drawn an id themselves. Its single copies have none, and adopt the lock's when they are upgraded.
func (r *initRequest) adoptReleasedService(ctx context.Context, nodes []adminapi.NodeStatus) (*directory.Lock, error) {
	if err := findUnresponsiveNode(nodes); err != nil {
		return nil, err
	}
	id, err := findReleasedID(nodes)
	if err != nil {
		return nil, err
	}
	replicas := adminapi.GroupReplicas(nodes)
	for _, name := range r.snapshot.ListServiceNames(r.service.Name) {
		if !slices.ContainsFunc(replicas[name], func(replica adminapi.Replica) bool { return replica.HasData }) {
			return nil, base.Errorf(adminapi.CodeUnreachable, `no node has a replica of instance %s. Follow "callkernel status" before the upgrade`, name)
		}
	}
	replacedID, _ := directory.ParseServiceID(r.replacedID) // It is valid or empty.
	switch r.isAdopted = true; {
	case id == 0 && r.previous != nil:
		id = r.previous.ID
	case id == 0:
		if id, err = r.deriveID(ctx); err != nil {
			return nil, err
		}
	}
	lock := r.snapshot.NewLock(r.service.Name, id)
	if replacedID == id {
		return nil, newExitError(exitUsage, "id %s is not replaced, because its nodes hold replicas", id)
	} else if replacedID != 0 {
		lock = lock.WithReplaced(replacedID)
	}
	if lock, err = r.previous.Merge(lock); err != nil {
		return nil, fmt.Errorf("the nodes contradict the lock file: %w. If the service was restored since, pass --replace %s", err, r.previous.ID)
	}
	return lock, nil
}

// deriveID returns the id of a service of single copies. Its nodes cannot store one, so it follows from the random incarnation of an
// instance that the service never loses. Each run of the command then gets the same id, also without the lock file.
func (r *initRequest) deriveID(ctx context.Context) (directory.ServiceID, error) {
	owner, _ := r.instances.GetTarget(r.snapshot.GetScheduleOwner(r.service.Name))
	stats, err := owner.Inspector.GetStats(ctx)
	if err != nil || stats.Incarnation == "" {
		return 0, base.Errorf(adminapi.CodeUnreachable,
			`instance %s does not report its incarnation. Follow "callkernel status" before the upgrade`, owner.Name)
	}
	return directory.NewServiceID(xxhash.Sum64String(stats.Incarnation)), nil
}

// findReleasedID returns the id that all nodes with a record have, or 0 if no node has a record.
func findReleasedID(nodes []adminapi.NodeStatus) (id directory.ServiceID, _ error) {
	var firstNode string
	for _, node := range nodes {
		membership := node.Result.Membership
		if len(membership.Nodes) == 0 && membership.Replicas == 0 {
			continue
		}
		reported, err := directory.ParseServiceID(membership.Deployment)
		switch {
		case err != nil || !membership.Formed:
			return 0, base.Errorf(adminapi.CodeUnreachable, "node %s runs b445def9 or older, and has no id yet. %s", node.Node, node.Result.Problem)
		case id != 0 && reported != id:
			return 0, fmt.Errorf("node %s has id %s, but node %s has %s; correct the directory or DNS", firstNode, id, node.Node, reported)
		}
		id, firstNode = reported, node.Node
	}
	return id, nil
}
