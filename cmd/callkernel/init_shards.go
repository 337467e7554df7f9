package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

// maxEagerInstanceCount is the largest service in which release b445def9 claims listed shards at once. In a larger one, and in
// one of a single instance, it claims them with the first keyed call.
const maxEagerInstanceCount = 32

// checkStoredShards refuses to fix the shards of a service of release b445def9 while a move is unfinished.
func (r *initRequest) checkStoredShards(ctx context.Context) error {
	if settings, _ := r.snapshot.GetService(r.service.Name); settings.Instances > 0 {
		return nil
	}
	members := slices.DeleteFunc(slices.Clone(r.instances), func(target adminapi.Target) bool { return target.Service != r.service.Name })
	for _, reply := range adminapi.Broadcast(members, func(target adminapi.Target) (base.Stats, error) { return target.Inspector.GetStats(ctx) }) {
		if reply.Error != nil || reply.Result.Mode == base.ModeWaiting {
			return base.Errorf(adminapi.CodeUnreachable, `instance %s does not report its shards; see "callkernel status"`, reply.Instance)
		}
		if problem := findUnfinishedMove(r.snapshot, r.service.Name, reply.Instance, &reply.Result); problem != "" {
			return newExitError(exitUnhealthy, "instance %s: %s. After this command a shard never changes its instance. So first give every node "+
				"this directory, and finish or undo each shard move and drain under release b445def9", reply.Instance, problem)
		}
	}
	return nil
}

// findUnfinishedMove returns how the stats of an instance of release b445def9 differ from the shards of snapshot, or "".
func findUnfinishedMove(snapshot *directory.Snapshot, service, instance string, stats *base.Stats) string {
	assigned, instanceCount := snapshot.GetShards(instance), len(snapshot.ListServiceNames(service))
	_, isSharded := snapshot.GetOwner(service, 0)
	hasDeferredClaim := stats.OwnedShards == "" && !stats.Draining && (instanceCount == 1 || instanceCount > maxEagerInstanceCount)
	ownsOnlySchedules := !isSharded && stats.OwnedShards == "0" && snapshot.GetScheduleOwner(service) == instance
	switch {
	case stats.ShardHandoff != "":
		return stats.ShardHandoff
	case stats.OwnedShards == assigned.String() || hasDeferredClaim || ownsOnlySchedules:
		return ""
	}
	return fmt.Sprintf("it owns shards %q, but the directory assigns %q", stats.OwnedShards, assigned.String())
}
