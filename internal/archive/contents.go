package archive

import (
	"context"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
	"github.com/gulmarfreight/callkernel/internal/database"
)

// chainState is what a writer needs in order to continue a chain after a segment.
type chainState struct {
	// origin is the index after which the chain begins.
	origin uint64
	// completeIndex is the end of the latest whole commit. A later entry is a slice of a large one, which a further segment completes.
	completeIndex uint64
	// checksum is that of the database after the latest commit that has begun.
	checksum uint64
	// replayBytes estimates the work of a restore from the latest base.
	replayBytes int64
	// generation is that of the instance's incarnation.
	generation uint16

	// The remaining fields are zero in the segments of release 6209476b.

	// term is that of the latest commit. takeover precedes the first commit of that term, or the longest pause among those that another
	// process has archived. After a discontinuity it is zero, or the part that a measured step does not explain.
	term     uint64
	takeover discontinuity
	// keyID identifies the key of all segments of the chain that end at keyIndex or later. It is zero without encryption.
	keyID    [keyIDBytes]byte
	keyIndex uint64
}

// segment is the content of an object with a segmentName.
type segment struct {
	chainState
	commits []timedEntry
}

// timedEntry is a commit or a slice of one, in the encoding of package pagefile.
type timedEntry struct {
	database.Entry
	time base.WallTime
}

func (s *segment) codeFields(c *binenc.Coder) {
	binenc.Uint(c, &s.origin)
	binenc.Uint(c, &s.completeIndex)
	binenc.Fixed64(c, &s.checksum)
	binenc.Int(c, &s.replayBytes)
	binenc.Uint(c, &s.generation)
	binenc.Slice(c, &s.commits, func(c *binenc.Coder, commit *timedEntry) {
		binenc.Uint(c, &commit.Index)
		binenc.Fixed64(c, &commit.time)
		binenc.Uint(c, &commit.Span)
		c.Bytes(&commit.Changes)
	})
	if c.IsDecoding() && len(c.Buffer()) == 0 {
		return
	}
	binenc.Uint(c, &s.term)
	binenc.Uint(c, &s.takeover.index)
	binenc.Fixed64(c, &s.takeover.before)
	binenc.Fixed64(c, &s.takeover.after)
	c.Array(s.keyID[:])
	binenc.Uint(c, &s.keyIndex)
}

// manifest is the content of an object with a baseName.
type manifest struct {
	// checksum is that of the database at the base's start.
	checksum uint64
	// Each part of the pages has partBytes, except for the last.
	size, partBytes int64
}

func (m *manifest) codeFields(c *binenc.Coder) {
	binenc.Fixed64(c, &m.checksum)
	binenc.Int(c, &m.size)
	binenc.Int(c, &m.partBytes)
}

func (m *manifest) countParts() int { return int((m.size + m.partBytes - 1) / m.partBytes) }

func (m *manifest) getPartBytes(number int) int64 {
	return min(m.partBytes, m.size-int64(number)*m.partBytes)
}

// mark says that an instance was restorable up to index, and had no later commit until time.
type mark struct {
	instance string
	history  history
	index    uint64
	time     base.WallTime
}

// nodeMarks is the content of a node's object in marksDirectory.
type nodeMarks struct {
	writtenAt base.WallTime
	// instances are all those of the service.
	instances []string
	marks     []mark
	// modifiedAt is that of the listed Object, and is not encoded.
	modifiedAt time.Time
}

func (n *nodeMarks) codeFields(c *binenc.Coder) {
	binenc.Fixed64(c, &n.writtenAt)
	binenc.Slice(c, &n.instances, binenc.String)
	binenc.Slice(c, &n.marks, func(c *binenc.Coder, m *mark) {
		binenc.String(c, &m.instance)
		binenc.Uint(c, &m.history.ordinal)
		binenc.Fixed64(c, &m.history.lineage)
		binenc.Uint(c, &m.index)
		binenc.Fixed64(c, &m.time)
	})
}

// content is a segment, a manifest or a nodeMarks. A reader ignores the bytes after the fields that it knows.
type content interface{ codeFields(c *binenc.Coder) }

// putContent returns the size of the stored object.
func (c *client) putContent(ctx context.Context, name string, value content) (int, error) {
	buffer := buffers.Get()
	defer buffers.Put(buffer)
	encoder := binenc.NewEncoder((*buffer)[:0])
	value.codeFields(&encoder)
	*buffer = encoder.Buffer()
	return c.putObject(ctx, name, *buffer)
}

func (c *client) getContent(ctx context.Context, name string, value content) error {
	data, err := c.getObject(ctx, name, nil)
	if err != nil {
		return err
	}
	return decodeContent(name, data, value)
}

// decodeContent leaves value with references to data.
func decodeContent(name string, data []byte, value content) error {
	decoder := binenc.NewDecoder(data)
	if value.codeFields(&decoder); decoder.Err() != nil {
		return newDamageError(name, "its content is malformed: "+decoder.Err().Error())
	}
	return nil
}

func (c instanceClient) getManifest(ctx context.Context, b baseName) (loaded manifest, _ error) {
	name := c.formatManifestName(b)
	if err := c.getContent(ctx, name, &loaded); err != nil {
		return loaded, err
	}
	if loaded.size <= 0 || loaded.partBytes <= 0 || loaded.partBytes > maxContentBytes {
		return loaded, newDamageError(name, "its sizes are out of range")
	}
	return loaded, nil
}

// checkParts passes the parts of b to visit, and fails with CodeCorrupt unless each is listed.
func (c instanceClient) checkParts(ctx context.Context, b baseName, visit func(part Object) error) error {
	loaded, err := c.getManifest(ctx, b)
	if err != nil {
		return err
	}
	count := 0
	for object, err := range c.listObjects(ctx, c.formatCopyPrefix(b), "") {
		if err == nil && object.Name == c.formatPartName(b, count) {
			count, err = count+1, visit(object)
		}
		if err != nil {
			return err
		}
	}
	if count < loaded.countParts() {
		return newMissingObjectError(c.formatPartName(b, count))
	}
	return nil
}

func (c instanceClient) getSegment(ctx context.Context, name segmentName) (loaded segment, err error) {
	err = c.getContent(ctx, c.formatSegmentName(name), &loaded)
	return loaded, err
}
