package archive

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// The names of a service's objects begin with SERVICE/ID/. Numbers are hexadecimal and have a fixed width, so names sort by them. Times are
// Unix nanoseconds, and HISTORY is ORDINAL-LINEAGE.
//
//	nodes/NODE                                                     the marks of a node; the only object whose content changes
//	removed/INSTANCE                                               empty; its age is the time since the service has lacked the instance
//	processes/NODE-PROCESS                                         empty; shows the other nodes that a process writes to this archive
//	instances/INSTANCE/replaced/LINEAGE                            empty; another history has followed one of that lineage
//	instances/INSTANCE/times/HISTORY-INDEX-BEFORE-AFTER            empty; a discontinuity of the times of commits
//	instances/INSTANCE/bases/HISTORY-END-START-TIME-COPY           the manifest of a base
//	instances/INSTANCE/HISTORY/pages/START-COPY/NUMBER             a part of its pages
//	instances/INSTANCE/HISTORY/log/LAST-AFTER-TIME-BYTES           a segment. LAST has two slashes, which keep directories small.
//
// Any other name is ignored, and never deleted.
const (
	marksDirectory     = "nodes/"
	removedDirectory   = "removed/"
	instancesDirectory = "instances/"
	processesDirectory = "processes/"
	replacedDirectory  = "replaced/"
	timesDirectory     = "times/"
	basesDirectory     = "bases/"
	pagesDirectory     = "pages/"
	logDirectory       = "log/"
)

func formatServicePrefix(service, id string) string { return service + "/" + id + "/" }

// history identifies a history of an instance. Its lineage is that of the instance's group.
type history struct{ ordinal, lineage uint64 }

func (h history) String() string { return fmt.Sprintf("%08x-%016x", h.ordinal, h.lineage) }

func (h history) compare(other history) int {
	return cmp.Or(cmp.Compare(h.ordinal, other.ordinal), cmp.Compare(h.lineage, other.lineage))
}

// parseNumbers reports whether text consists of one number for each of numbers, with '-' between them.
func parseNumbers(text string, numbers ...*uint64) bool {
	fields := strings.Split(text, "-")
	if len(fields) != len(numbers) {
		return false
	}
	for index, field := range fields {
		var err error
		if *numbers[index], err = strconv.ParseUint(field, 16, 64); err != nil {
			return false
		}
	}
	return true
}

// baseName identifies a base, whose pages are of the versions from the index start up to the index end. time is that of the commit end.
type baseName struct {
	history    history
	start, end uint64
	time       base.WallTime
	// copyID tells the pages of two nodes apart.
	copyID uint64
}

// segmentName identifies the segment with the entries that follow after, up to and including last. time is that of its last commit.
type segmentName struct {
	history     history
	after, last uint64
	time        base.WallTime
	// changeBytes is the size of its commits, which a restore needs in memory.
	changeBytes uint64
}

// listedSegment is a segment with the size of its object.
type listedSegment struct {
	segmentName
	size int64
}

// instanceClient addresses the objects of one instance.
type instanceClient struct {
	*client
	instance, prefix string
}

func (c *client) selectInstance(servicePrefix, instance string) instanceClient {
	return instanceClient{c, instance, servicePrefix + instancesDirectory + instance + "/"}
}

func (c instanceClient) formatManifestName(b baseName) string {
	return fmt.Sprintf("%s%s%v-%016x-%016x-%016x-%016x", c.prefix, basesDirectory, b.history, b.end, b.start, b.time, b.copyID)
}

func (c instanceClient) formatPagesPrefix(h history) string {
	return c.prefix + h.String() + "/" + pagesDirectory
}

func (c instanceClient) formatCopyPrefix(b baseName) string {
	return fmt.Sprintf("%s%016x-%016x/", c.formatPagesPrefix(b.history), b.start, b.copyID)
}

func (c instanceClient) formatPartName(b baseName, number int) string {
	return fmt.Sprintf("%s%08x", c.formatCopyPrefix(b), number)
}

// formatLogPosition returns a name that follows those of the segments that end before index, and precedes all others.
func (c instanceClient) formatLogPosition(h history, index uint64) string {
	return fmt.Sprintf("%s%v/%s%010x/%03x/%03x", c.prefix, h, logDirectory, index>>24, index>>12&0xfff, index&0xfff)
}

func (c instanceClient) formatSegmentName(s segmentName) string {
	return fmt.Sprintf("%s-%016x-%016x-%08x", c.formatLogPosition(s.history, s.last), s.after, s.time, s.changeBytes)
}

// parseDataName returns the history of a segment or part, and its last or start index.
func (c instanceClient) parseDataName(name string) (h history, index uint64, isValid bool) {
	directory, rest, _ := strings.Cut(strings.TrimPrefix(name, c.prefix), "/")
	if !parseNumbers(directory, &h.ordinal, &h.lineage) {
		return h, 0, false
	}
	if segment, isSegment := c.parseSegmentName(h, name); isSegment {
		return h, segment.last, true
	}
	part := baseName{history: h}
	var number uint64
	isValid = parseNumbers(strings.ReplaceAll(strings.TrimPrefix(rest, pagesDirectory), "/", "-"), &part.start, &part.copyID, &number)
	return h, part.start, isValid && c.formatPartName(part, int(number)) == name
}

func (c instanceClient) parseSegmentName(h history, name string) (s segmentName, isValid bool) {
	var wallTime uint64
	_, numbers, _ := strings.Cut(strings.TrimPrefix(name, c.prefix), "/"+logDirectory)
	isValid = parseNumbers(strings.ReplaceAll(numbers, "/", ""), &s.last, &s.after, &wallTime, &s.changeBytes)
	s.history, s.time = h, base.WallTime(wallTime)
	return s, isValid && s.after <= s.last && c.formatSegmentName(s) == name
}

// listBases returns the complete bases, in order of their histories and ends.
func (c instanceClient) listBases(ctx context.Context) (bases []baseName, _ error) {
	for object, err := range c.listObjects(ctx, c.prefix+basesDirectory, "") {
		if err != nil {
			return nil, err
		}
		var b baseName
		var wallTime uint64
		numbers := strings.TrimPrefix(object.Name, c.prefix+basesDirectory)
		isValid := parseNumbers(numbers, &b.history.ordinal, &b.history.lineage, &b.end, &b.start, &wallTime, &b.copyID)
		if b.time = base.WallTime(wallTime); isValid && c.formatManifestName(b) == object.Name {
			bases = append(bases, b)
		}
	}
	return bases, nil
}

// findLatestBase returns the last of bases that matches, or nil.
func findLatestBase(bases []baseName, matches func(baseName) bool) *baseName {
	for index, candidate := range slices.Backward(bases) {
		if matches(candidate) {
			return &bases[index]
		}
	}
	return nil
}

// listSegments yields the segments of h that end at firstIndex or later, in order of their ends, or one error.
func (c instanceClient) listSegments(ctx context.Context, h history, firstIndex uint64) iter.Seq2[listedSegment, error] {
	return func(yield func(listedSegment, error) bool) {
		for object, err := range c.listObjects(ctx, c.prefix+h.String()+"/"+logDirectory, c.formatLogPosition(h, firstIndex)) {
			if name, isValid := c.parseSegmentName(h, object.Name); (isValid || err != nil) && !yield(listedSegment{name, object.Size}, err) {
				return
			}
		}
	}
}
