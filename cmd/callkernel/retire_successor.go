package main

import (
	"context"
	"errors"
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
		return s.removeFromLock(lost)
	}
	generation, err := f.createSuccessor(ctx, s, lost, incarnations)
	for _, text := range incarnations {
		incarnation, _ := strconv.ParseUint(text, 16, 64) // A peer has formatted it.
		generation = max(generation, protocol.GetGeneration(base.Incarnation(incarnation))+1)
	}
	return errors.Join(err, s.updateLock(lost.Service, func(lock *directory.Lock) *directory.Lock {
		if !lock.HasInstance(lost.Name) {
			return lock
		}
		return lock.WithGeneration(lost.Name, generation)
	}))
}

// createSuccessor returns the generation of the successor, or 0 if there is no lock or no node to create one.
func (f *retireFlags) createSuccessor(ctx context.Context, s *session, lost adminapi.Target, incarnations []string) (generation uint16, _ error) {
	settings, _ := lost.Directory.GetService(lost.Service)
	service, _ := adminapi.Deployment{Services: s.knownServices}.GetService(lost.Service)
	nodes := new(adminapi.Monitor).ListNodes(ctx, service)
	index := slices.IndexFunc(nodes, func(node adminapi.NodeStatus) bool {
		return node.Error == nil && (settings.Instances > 0 || node.Node == lost.Name)
	})
	if index < 0 {
		s.printNotice("For an empty successor of %s, start its node with an empty disk and repeat this command.", lost.Name)
		return 0, nil
	}
	request := adminapi.SuccessorRequest{Instance: lost.Name, Incarnations: incarnations, Timeout: f.wait}
	result, err := nodes[index].Controller.CreateSuccessor(ctx, request)
	if errors.Is(err, adminapi.ErrUnknownRoute) {
		s.printNotice("Node %s runs release b445def9. For a successor of %s, restart it with an empty database file.", nodes[index].Node, lost.Name)
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	if s.printNotice("Instance %s runs with an empty database.", lost.Name); result.Lock == "" {
		return 0, nil
	}
	lock, err := directory.ParseLock("the lock from node "+nodes[index].Node, []byte(result.Lock))
	if err != nil {
		return 0, err
	}
	return lock.Generations[lost.Name], nil
}
