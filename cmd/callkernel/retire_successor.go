package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// replaceInstance follows the retirement of lost on its peers, which knew it by incarnations.
func (f *retireFlags) replaceInstance(ctx context.Context, s *session, lost adminapi.Target, incarnations []string) error {
	if f.removesName {
		return s.removeFromLock(lost, "")
	}
	received, err := f.createSuccessor(ctx, s, lost, incarnations)
	var generation uint16
	for _, text := range incarnations {
		incarnation, _ := strconv.ParseUint(text, 16, 64) // A peer has formatted it.
		generation = max(generation, protocol.GetGeneration(base.Incarnation(incarnation))+1)
	}
	return errors.Join(err, s.updateLock(lost.Service, received, func(lock *directory.Lock) *directory.Lock {
		if !lock.HasInstance(lost.Name) {
			return lock
		}
		return lock.WithGeneration(lost.Name, generation)
	}))
}

// createSuccessor returns the lock with the generation of the successor, or "" if there is no lock or no node to create one.
func (f *retireFlags) createSuccessor(ctx context.Context, s *session, lost adminapi.Target, incarnations []string) (lock string, _ error) {
	settings, _ := lost.Directory.GetService(lost.Service)
	service, _ := adminapi.Deployment{Services: s.knownServices}.GetService(lost.Service)
	nodes := new(adminapi.Monitor).ListNodes(ctx, service)
	index := slices.IndexFunc(nodes, func(node adminapi.NodeStatus) bool {
		return node.Error == nil && (settings.Instances > 0 || node.Node == lost.Name)
	})
	if index < 0 {
		s.printNotice("For an empty successor of %s, start its node with an empty disk and repeat this command.", lost.Name)
		return "", nil
	}
	request := adminapi.SuccessorRequest{Instance: lost.Name, Incarnations: incarnations, Timeout: f.wait}
	for _, pause := range s.findPauses(ctx, lost.Service, func(instance string) bool { return instance != lost.Name }) {
		request.Pauses = append(request.Pauses, base.Pause{Method: pause.Method, Reason: pause.Reason, Operator: pause.Operator, PausedAt: pause.PausedAt})
	}
	result, err := nodes[index].Controller.CreateSuccessor(ctx, request)
	if errors.Is(err, adminapi.ErrUnknownRoute) {
		s.printNotice("Node %s runs release b445def9. For a successor of %s, restart it with an empty database file.", nodes[index].Node, lost.Name)
		return "", nil
	} else if err != nil {
		return "", err
	}
	s.printNotice("Instance %s runs with an empty database.", lost.Name)
	s.copyPauses(ctx, lost)
	return result.Lock, nil
}

// checkNameRemoval refuses --remove unless lost is removable and every other node of its service has shown that it has no replica.
// Unlike a retirement, which a recovery can follow, the removal leaves no way back to the rows.
func (s *session) checkNameRemoval(ctx context.Context, lost adminapi.Target) error {
	if err := lost.Directory.CheckRemovable(lost.Name); err != nil {
		return err
	}
	service, _ := adminapi.Deployment{Services: s.knownServices}.GetService(lost.Service)
	nodes := slices.DeleteFunc(new(adminapi.Monitor).ListNodes(ctx, service), func(node adminapi.NodeStatus) bool { return node.Node == lost.Name })
	if err := findUnresponsiveNode(nodes); err != nil {
		return fmt.Errorf("--remove needs every other node of service %s, which may have a replica of %s: %w", lost.Service, lost.Name, err)
	}
	hasLock := func(node adminapi.NodeStatus) bool {
		return node.Result.Membership.Lock != "" && node.Result.Membership.Lock != directory.DevelopmentID.String()
	}
	if lost.Directory.GetLock(lost.Service) == nil && slices.ContainsFunc(nodes, hasLock) {
		return newExitError(exitUsage, "--remove changes %s, which is missing or invalid; 'callkernel init %s' writes it",
			directory.GetLockPath(s.directoryFile, lost.Service), lost.Service)
	}
	return nil
}
