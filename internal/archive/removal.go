package archive

import (
	"context"
	"math"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// pruneRemovedInstances deletes the archive of each instance that the service has lacked since cutoff. A removed instance has no Shipper, so
// that of the service's first instance does it.
func (s *Shipper) pruneRemovedInstances(ctx context.Context, cutoff base.WallTime) error {
	c, listed := s.archiver.client, s.archiver.options.ListInstances()
	prefix := formatServicePrefix(s.archiver.options.Service, s.source.ServiceID)
	if len(listed) == 0 || s.source.Instance != listed[0] {
		return nil
	}
	archived, err := c.listDirectories(ctx, prefix+instancesDirectory)
	if err != nil {
		return err
	}
	for record, err := range c.listObjects(ctx, prefix+removedDirectory, "") {
		if err != nil {
			return err
		}
		instance := strings.TrimPrefix(record.Name, prefix+removedDirectory)
		archived = slices.DeleteFunc(archived, func(name string) bool { return name == instance })
		if isListed := slices.Contains(listed, instance); !isListed && base.NewWallTime(record.ModifiedAt) >= cutoff {
			continue
		} else if !isListed {
			err = c.deleteUnlistedInstance(ctx, prefix, instance)
		}
		if err == nil {
			err = c.deleteObject(ctx, record.Name)
		}
		if err != nil {
			return err
		}
	}
	for _, instance := range archived {
		if !slices.Contains(listed, instance) {
			if _, err := c.putObject(ctx, prefix+removedDirectory+instance, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// deleteUnlistedInstance deletes nothing if the marks of a node list instance, since the directory of this node may be stale.
func (c *client) deleteUnlistedInstance(ctx context.Context, servicePrefix, instance string) error {
	for object, err := range c.listObjects(ctx, servicePrefix+marksDirectory, "") {
		var content nodeMarks
		if err == nil {
			err = c.getContent(ctx, object.Name, &content)
		}
		if err != nil || slices.Contains(content.instances, instance) {
			return err
		}
	}
	return c.selectInstance(servicePrefix, instance).deleteHistories(ctx)
}

// deleteHistories deletes the manifests first, so that an interruption leaves no incomplete base.
func (c instanceClient) deleteHistories(ctx context.Context) error {
	bases, err := c.listBases(ctx)
	if err != nil {
		return err
	}
	for _, expired := range bases {
		if err := c.deleteObject(ctx, c.formatManifestName(expired)); err != nil {
			return err
		}
	}
	for object, err := range c.listObjects(ctx, c.prefix+replacedDirectory, "") {
		if err == nil {
			err = c.deleteObject(ctx, object.Name)
		}
		if err != nil {
			return err
		}
	}
	end := baseName{history: history{ordinal: math.MaxUint64}}
	if err := c.deleteDiscontinuitiesBefore(ctx, end); err != nil {
		return err
	}
	if err := c.deleteDataBefore(ctx, c.prefix, end); err != nil {
		return err
	}
	return c.deleteLeftovers(ctx, c.prefix)
}
