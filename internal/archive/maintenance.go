package archive

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// maxMaintenanceInterval is the period of runMaintenance, unless a quarter of Limits.Retention is less.
const maxMaintenanceInterval = 10 * time.Minute

// maintenancesPerSweep is the number of runs of runMaintenance that share one search for leftovers, which reads every directory of the instance.
const maintenancesPerSweep = 6

// maintenanceResult has the bases that were stored while the Shipper's chain had knownBase.
type maintenanceResult struct {
	knownBase *baseName
	bases     []baseName
	// damage says why knownBase cannot be restored, or is nil.
	damage error
}

func (s *Shipper) getMaintenanceInterval() time.Duration {
	return min(maxMaintenanceInterval, s.archiver.options.Limits.Retention/4)
}

// superviseMaintenance acts on the result of the latest runMaintenance, and starts the next one when it is due. That also happens while
// writes fail, since the retention may free a full store.
func (s *Shipper) superviseMaintenance() {
	a := s.archiver
	var result *maintenanceResult
	var isDue bool
	a.update(func() {
		result, s.maintenance = s.maintenance, nil
		isDue = !s.isMaintaining && !s.isRefused && a.getTime() >= s.maintenanceAt
		s.isMaintaining = s.isMaintaining || isDue
	})
	if result != nil && s.chain != nil && s.chain.base != nil && s.chain.base == result.knownBase {
		s.checkBases(result.bases, result.damage)
	}
	if !isDue {
		return
	}
	var knownBase *baseName
	if s.maintenanceAt = a.getTime() + s.getMaintenanceInterval(); s.chain != nil {
		knownBase = s.chain.base
	}
	isSweepDue := s.maintenanceCount%maintenancesPerSweep == 0
	s.maintenanceCount++
	a.options.Scheduler.Go(func() {
		err := s.runMaintenance(s.running, knownBase)
		if isSweepDue {
			err = cmp.Or(err, s.client.deleteLeftovers(s.running, s.client.prefix))
		}
		s.reportResult(maintaining, err)
		a.update(func() { s.isMaintaining = false })
	})
}

// checkBases drops a chain that a restore would no longer find.
func (s *Shipper) checkBases(bases []baseName, damage error) {
	switch {
	case damage != nil:
		s.logger.Warn("the archive has lost objects of the instance's base copy, so another follows", "error", damage)
		s.hasLostEntries, s.minOrdinal = true, s.chain.history.ordinal
	case bases[len(bases)-1].history == s.chain.history:
		return
	}
	s.dropChain()
}

func (s *Shipper) runMaintenance(ctx context.Context, knownBase *baseName) error {
	bases, err := s.client.listBases(ctx)
	if err != nil {
		return err
	}
	var damage error
	hasOtherWriter := knownBase != nil && len(bases) > 0 && bases[len(bases)-1].history.compare(knownBase.history) > 0
	if knownBase != nil && !hasOtherWriter {
		if damage = s.client.checkBase(ctx, *knownBase, bases); damage != nil && base.GetCode(damage) != base.CodeCorrupt {
			return damage
		}
	}
	s.archiver.update(func() { s.maintenance = &maintenanceResult{knownBase, bases, damage} })
	if hasOtherWriter {
		return errOtherWriter
	} else if damage != nil {
		return nil // A restore needs the earlier bases until the next one is stored.
	}
	cutoff, err := s.pruneMarks(ctx)
	if err != nil {
		return err
	}
	if err := s.client.pruneHistories(ctx, bases, knownBase, cutoff, s.archiver.options.Scheduler.Now().Wall); err != nil {
		return err
	}
	return s.pruneRemovedInstances(ctx, cutoff)
}

// checkBase fails with CodeCorrupt if a restore of b would miss its entry in listedBases, a part, or a segment of its period. Another
// program can have deleted those even before the manifest was stored.
func (c instanceClient) checkBase(ctx context.Context, b baseName, listedBases []baseName) error {
	if !slices.Contains(listedBases, b) {
		return newMissingObjectError(c.formatManifestName(b))
	}
	if err := c.checkParts(ctx, b, func(Object) error { return nil }); err != nil {
		return err
	}
	_, err := c.findPath(ctx, b, selection{at: b.time, span: timeSpan{end: b.end}})
	return err
}

// pruneMarks deletes the marks of the nodes that have left, and returns the time from which the retention keeps every state. The store's
// own clock bounds that, so a node whose clock is far ahead shortens the retention by at most a half.
func (s *Shipper) pruneMarks(ctx context.Context) (cutoff base.WallTime, _ error) {
	options := &s.archiver.options
	var objects []Object
	var latest base.WallTime
	for object, err := range s.client.listObjects(ctx, s.servicePrefix+marksDirectory, "") {
		if err != nil {
			return 0, err
		}
		objects, latest = append(objects, object), max(latest, base.NewWallTime(object.ModifiedAt))
	}
	retention := options.Limits.Retention
	cutoff = min(options.Scheduler.Now().Wall, latest.Add(retention/2)).Add(-retention)
	for _, object := range objects {
		if base.NewWallTime(object.ModifiedAt) < cutoff {
			if err := s.client.deleteObject(ctx, object.Name); err != nil {
				return 0, err
			}
		}
	}
	return cutoff, nil
}

// pruneHistories keeps the latest of bases that precedes cutoff, and everything after it. It also keeps checkedBase, which may be
// nil, since the damaged base that it has replaced can have the same time.
func (c instanceClient) pruneHistories(ctx context.Context, bases []baseName, checkedBase *baseName, cutoff, now base.WallTime) error {
	discontinuities, err := c.listDiscontinuities(ctx)
	if err != nil {
		return err
	}
	// A base with a wrong time neither expires the bases before it, nor keeps those after it.
	keptIndex := -1
	for index, listed := range bases {
		storedAt := listed.time
		for _, d := range discontinuities[listed.history] {
			if d.index < listed.end && d.before <= now {
				storedAt = max(storedAt, d.before)
			}
		}
		if storedAt <= cutoff {
			keptIndex = index
		} else if storedAt <= now {
			break
		}
		if checkedBase != nil && listed == *checkedBase {
			break
		}
	}
	if keptIndex < 0 {
		return nil
	}
	for _, expired := range bases[:keptIndex] {
		if err := c.deleteObject(ctx, c.formatManifestName(expired)); err != nil {
			return err
		}
	}
	first := bases[keptIndex]
	for _, kept := range bases[keptIndex:] {
		if kept.history == first.history {
			first.start = min(first.start, kept.start)
		}
	}
	if err := c.deleteDiscontinuitiesBefore(ctx, first); err != nil {
		return err
	}
	// The earlier histories precede the log of this one, which precedes its pages.
	if err := c.deleteDataBefore(ctx, c.prefix, first); err != nil {
		return err
	}
	return c.deleteDataBefore(ctx, c.formatPagesPrefix(first.history), first)
}

// deleteDataBefore deletes the segments and parts below prefix, up to the first that first or a later base can need.
func (c instanceClient) deleteDataBefore(ctx context.Context, prefix string, first baseName) error {
	for object, err := range c.listObjects(ctx, prefix, "") {
		if err != nil {
			return err
		}
		h, index, isValid := c.parseDataName(object.Name)
		if !isValid {
			continue
		}
		if order := h.compare(first.history); order > 0 || order == 0 && index >= first.start {
			return nil
		}
		if err := c.deleteObject(ctx, object.Name); err != nil {
			return err
		}
	}
	return nil
}
