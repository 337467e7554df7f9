package database

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strconv"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// simulatedGroup is a leader and a follower on simulated disks. Its log is perfectly durable.
type simulatedGroup struct {
	t      *testing.T
	world  *world.World
	random *rand.Rand
	// log has the entry with index i at i-1, and digests the content after that entry at i.
	log     []Entry
	digests []uint64
	// members[0] is the leader, on which db is open unless that is nil.
	members [2]*simulatedMember
	db      *DB
	// pendingDigest is the content of the running transaction, and hookErr the result of its hook.
	pendingDigest uint64
	hookErr       error
	// pendingChanges collects the slices of the running commit.
	pendingChanges []byte
	// isFaulty lets the disk fill up while the hook runs.
	isFaulty bool
	// usesSecureDelete applies from the next openLeader on.
	usesSecureDelete bool
}

type simulatedMember struct {
	disk    *disk.Disk
	process *world.Process
	// closed lets the killed process exit, which requires its files to be closed.
	closed  base.Signal
	options ReplicaOptions
	replica *Replica
}

func computeDigest(querier Querier) (uint64, error) {
	digest := xxhash.New()
	err := querier.Query("SELECT id, body FROM items UNION ALL SELECT 0, sql FROM sqlite_schema", func(row Row) error {
		_, err := digest.WriteString(strconv.FormatInt(row.Int(0), 10) + row.Text(1))
		return err
	})
	return digest.Sum64(), err
}

func (g *simulatedGroup) mount(member *simulatedMember) {
	member.process = g.world.NewProcess("node", new(world.Clock))
	closed := member.process.NewSignal()
	member.closed = closed
	member.process.Go(func() { _ = closed.Wait(context.Background()) })
	vfs, err := member.disk.Mount(member.process)
	require.NoError(g.t, err)
	member.options.Environment = base.Environment{Scheduler: g.world.Controller(), VFS: vfs, FileSystem: member.disk.NewFileSystem(member.process)}
	member.disk.FreeBytes, member.disk.FailNextSync, member.disk.BeforeSync = disk.Unlimited, false, nil
}

// start creates the leader's database as another program would, with any page size, and copies it to the follower.
func (g *simulatedGroup) start() {
	for index := range g.members {
		g.members[index] = &simulatedMember{disk: disk.New(g.world), options: ReplicaOptions{Path: "test.db"}}
		g.mount(g.members[index])
	}
	leader := g.members[0]
	files, err := newFileSet(leader.options.Path, leader.options.Environment)
	require.NoError(g.t, err)
	require.NoError(g.t, files.runWithoutLayer(func(conn *connection) error {
		return conn.exec(fmt.Sprintf("PRAGMA page_size = %d; PRAGMA auto_vacuum = %d; %s",
			world.DrawElement(g.random, 512, 4096, 4096, 65536), g.random.IntN(2), testSchema))
	}))
	for _, member := range g.members {
		member.replica, err = OpenReplica(member.options)
		require.NoError(g.t, err)
	}
	leader.options.Durable = leader.replica.GetPosition()
	g.openLeader()
	g.sendSnapshot()
}

func (g *simulatedGroup) runHook(changes []byte, span Span) (uint64, error) {
	if span.IsFirst() {
		g.pendingChanges = nil
	} else if g.random.IntN(200) == 0 {
		return 0, ErrRepeatSlices
	}
	if g.pendingChanges = append(g.pendingChanges, changes...); !span.IsLast() {
		return 0, world.DrawElement(g.random, g.hookErr, nil, nil)
	}
	if leader := g.members[0].disk; g.isFaulty && g.random.IntN(4) == 0 {
		leader.FreeBytes = disk.NoOverwrites
	}
	// After an error without a promise, the entry may be committed anyway.
	if g.hookErr == nil || errors.Is(g.hookErr, errInjected) && g.random.IntN(2) == 0 {
		g.log = append(g.log, Entry{Index: uint64(len(g.log) + 1), Changes: g.pendingChanges})
		g.digests = append(g.digests, g.pendingDigest)
	}
	return uint64(len(g.log)), g.hookErr
}

// applyEntries passes some entries in slices that end at arbitrary bytes. If mayStop is set, it can leave the last incomplete.
func (g *simulatedGroup) applyEntries(apply func([]Entry) error, entries []Entry, mayStop bool) error {
	if g.random.IntN(3) > 0 {
		return apply(entries)
	}
	for _, entry := range entries {
		sliceBytes := world.DrawLogUniform(g.random, 1+len(entry.Changes)/20, len(entry.Changes))
		for start := 0; start < len(entry.Changes); start += sliceBytes {
			end := min(start+sliceBytes, len(entry.Changes))
			slice := Entry{Index: entry.Index, Changes: entry.Changes[start:end], Span: pagefile.NewSpan(start == 0, end == len(entry.Changes))}
			if err := apply([]Entry{slice}); err != nil || mayStop && g.random.IntN(20) == 0 {
				return err
			}
		}
	}
	return nil
}

func (g *simulatedGroup) catchUp(replica *Replica) {
	for index := replica.GetPosition().Index; index < uint64(len(g.log)); index = replica.GetPosition().Index {
		require.NoError(g.t, g.applyEntries(replica.Apply, g.log[index:min(len(g.log), int(index)+1+g.random.IntN(10))], false))
	}
	require.NoError(g.t, replica.FinishRecovery())
}

// openLeader checks that the leader holds exactly the last committed content.
func (g *simulatedGroup) openLeader() {
	replica := g.members[0].replica
	g.catchUp(replica)
	var err error
	g.db, err = Open(Options{
		Replica: replica, CommitHook: g.runHook, SliceBytes: world.DrawElement(g.random, 1<<10, 16<<10, 2<<20),
		CacheBytes: world.DrawElement(g.random, 1, 1<<20), CheckpointPages: world.DrawElement(g.random, 1, 20, 1000),
		SecureDelete: g.usesSecureDelete,
	})
	require.NoError(g.t, err)
	requireIntegrity(g.t, g.db)
	digest, err := computeDigest(g.db)
	require.NoError(g.t, err)
	if g.digests == nil {
		g.digests = []uint64{digest}
	}
	require.Equal(g.t, g.digests[len(g.log)], digest)
}

func (g *simulatedGroup) drawStatement() (query string, args []any) {
	id, body := g.random.Int64N(60), make([]byte, world.DrawLogUniform(g.random, 1, 100_000))
	if g.random.IntN(4) > 0 {
		_, _ = rand.NewChaCha8([32]byte{byte(g.random.Uint32())}).Read(body)
	}
	switch g.random.IntN(12) {
	case 0:
		return "DELETE FROM items WHERE id >= ?", []any{id}
	case 1:
		return "CREATE INDEX IF NOT EXISTS by_prefix ON items (substr(body, 1, 200))", nil
	case 2:
		return "DROP INDEX IF EXISTS by_prefix", nil
	case 3:
		return "UPDATE items SET body = body WHERE id = ?", []any{id}
	default:
		return "INSERT OR REPLACE INTO items VALUES (?, ?)", []any{id, body}
	}
}

// commit runs one batch of functions, some of which fail.
func (g *simulatedGroup) commit() (err error) {
	for range 1 + g.random.IntN(4) {
		result := world.DrawElement(g.random, nil, nil, nil, errInjected)
		query, args := g.drawStatement()
		_ = g.db.RunFunction(func(tx *Tx) error { return errors.Join(execStatement(tx, query, args...), result) })
	}
	if err = g.db.Err(); err == nil {
		g.pendingDigest, err = computeDigest(g.db)
	}
	logLength := len(g.log)
	if err == nil {
		err = g.db.Commit()
	}
	if isRecoverable(base.GetCode(err)) {
		require.Len(g.t, g.log, logLength, "a commit that is in the log was reported as rolled back: %v", err)
		err = g.db.Rollback()
	}
	if err == nil {
		err = g.db.Maintain()
	}
	return err
}

func (g *simulatedGroup) applySome(replica *Replica) error {
	index := int(replica.GetPosition().Index)
	return g.applyEntries(replica.Apply, g.log[index:min(len(g.log), index+g.random.IntN(20))], true)
}

func (g *simulatedGroup) sync(member *simulatedMember) error {
	durable, err := member.replica.Sync()
	if err == nil {
		require.GreaterOrEqual(g.t, durable.Index, member.options.Durable.Index)
		member.options.Durable = durable
	}
	return err
}

// sendSnapshot replaces the follower while the leader commits.
func (g *simulatedGroup) sendSnapshot() {
	follower := g.members[1]
	writer, err := CreateSnapshotWriter(follower.options)
	require.NoError(g.t, err)
	var sent Position
	for chunk, offset := make([]byte, 64<<10), int64(0); ; {
		position, content, err := g.members[0].replica.OpenSnapshot()
		require.NoError(g.t, err)
		require.NoError(g.t, g.applyEntries(writer.Apply, g.log[sent.Index:position.Index], false))
		if sent = position; offset >= content.Size() {
			require.NoError(g.t, follower.replica.Close())
			follower.replica, err = writer.Install(position, content.Size())
			require.NoError(g.t, err)
			follower.options.Durable = position
			return
		}
		if g.random.IntN(3) == 0 {
			require.NoError(g.t, g.commit())
		}
		length, err := content.ReadAt(chunk, offset)
		require.True(g.t, err == nil || errors.Is(err, io.EOF), err)
		_, err = writer.Write(chunk[:length])
		require.NoError(g.t, err)
		offset += int64(length)
	}
}

// restart follows a clean stop, a kill or a power loss.
func (g *simulatedGroup) restart(member *simulatedMember) {
	if g.random.IntN(4) > 0 {
		member.process.Kill()
	}
	if member == g.members[0] {
		_ = g.db.Close() // Any injected fault can fail it.
	}
	_ = member.replica.Close()
	member.process.Kill()
	member.closed.Notify()
	if g.random.IntN(3) > 0 {
		member.disk.LosePower()
	}
	g.mount(member)
	if g.random.IntN(4) == 0 { // Another program reads the database, and checkpoints whatever the WAL holds.
		files, err := newFileSet(member.options.Path, member.options.Environment)
		require.NoError(g.t, err)
		_ = files.runWithoutLayer(func(conn *connection) error { return conn.exec(selectItems) })
	}
	var err error
	member.replica, err = OpenReplica(member.options)
	require.NoError(g.t, err)
	if member == g.members[0] {
		g.openLeader()
	}
}

func (g *simulatedGroup) verifyWholeFile(replica *Replica) {
	for range 2 { // The first pass has started at some earlier time.
		isDone, err := replica.VerifyNext(1 << 30)
		require.NoError(g.t, err)
		require.True(g.t, isDone)
	}
}

func (g *simulatedGroup) swapRoles() {
	require.NoError(g.t, g.db.Close())
	g.catchUp(g.members[0].replica)
	g.verifyWholeFile(g.members[0].replica)
	g.members[0], g.members[1] = g.members[1], g.members[0]
	g.openLeader()
}

// runWithFault makes member fail during its next operations, and then restarts it.
func (g *simulatedGroup) runWithFault(member *simulatedMember) {
	switch g.random.IntN(4) {
	case 0:
		member.disk.FreeBytes = world.DrawElement(g.random, disk.NoOverwrites, 0, 50_000)
	case 1:
		member.disk.FailNextSync = true
	case 2:
		member.disk.BeforeSync = member.process.Kill
	default:
	}
	g.isFaulty = member == g.members[0]
	for range g.random.IntN(4) {
		operation := world.DrawElement(g.random, g.commit, func() error { return g.sync(member) })
		if member != g.members[0] {
			operation = world.DrawElement(g.random, func() error { return g.applySome(member.replica) }, func() error { return g.sync(member) })
		}
		if err := operation(); err != nil && base.GetCode(err) != base.CodeDiskFull {
			require.NotEqual(g.t, base.CodeCorrupt, base.GetCode(err), err)
			break
		}
	}
	g.isFaulty = false
	g.restart(member)
}

func (g *simulatedGroup) failHook() {
	g.hookErr = world.DrawElement(g.random, errInjected, error(base.Errorf(base.CodeDiskFull, "the log is full")))
	err := g.commit()
	if g.hookErr = nil; err != nil {
		requireCode(g.t, base.CodeSyncFailed, err)
		require.ErrorIs(g.t, err, errInjected)
		_ = g.db.Rollback()
		g.swapRoles()
	}
}

// commitDuringView makes the checkpoints partial.
func (g *simulatedGroup) commitDuringView() {
	expected := g.digests[len(g.log)]
	require.NoError(g.t, g.db.View(g.t.Context(), func(tx *Tx) error {
		for range 3 {
			require.NoError(g.t, g.commit())
		}
		digest, err := computeDigest(tx)
		require.Equal(g.t, expected, digest)
		return err
	}))
}

// syncDuringView makes commits durable in the WAL alone, and sends a snapshot that needs them.
func (g *simulatedGroup) syncDuringView() {
	leader := g.members[0]
	require.NoError(g.t, g.db.View(g.t.Context(), func(*Tx) error {
		require.NoError(g.t, errors.Join(g.commit(), g.commit()))
		leader.replica.RequestCheckpoint()
		require.NoError(g.t, errors.Join(g.db.Maintain(), g.sync(leader)))
		require.Len(g.t, g.log, int(leader.options.Durable.Index))
		if g.random.IntN(2) == 0 {
			g.sendSnapshot()
			require.GreaterOrEqual(g.t, g.members[1].options.Durable.Index, leader.options.Durable.Index)
			g.catchUp(g.members[1].replica)
		}
		return nil
	}))
}

func (g *simulatedGroup) runStep() {
	member := g.members[g.random.IntN(2)]
	switch step := g.random.IntN(100); {
	case step < 35:
		require.NoError(g.t, g.commit())
	case step < 50:
		require.NoError(g.t, g.applySome(g.members[1].replica))
	case step < 60:
		require.NoError(g.t, g.sync(member))
	case step < 72:
		_, err := member.replica.VerifyNext(1 + g.random.IntN(200_000))
		require.NoError(g.t, err)
	case step < 76:
		g.members[0].replica.RequestCheckpoint()
		require.NoError(g.t, g.db.Maintain())
		require.NoError(g.t, g.sync(g.members[0]))
		require.Len(g.t, g.log, int(g.members[0].options.Durable.Index))
	case step < 80:
		g.commitDuringView()
	case step < 84:
		g.failHook()
	case step < 87:
		g.swapRoles()
	case step < 89:
		g.sendSnapshot()
	default:
		g.runWithFault(member)
	}
}

func TestReplicasMatchLogUnderRandomFaults(t *testing.T) {
	runSimulatedGroups(t, 100, (*simulatedGroup).runStep)
}

func TestLongViewDelaysNeitherSyncNorSnapshot(t *testing.T) {
	runSimulatedGroups(t, 8, func(g *simulatedGroup) {
		g.syncDuringView()
		for range g.random.IntN(4) {
			require.NoError(g.t, g.commit())
		}
		g.runWithFault(g.members[0])
	}, 696, 3778) // These lose power after a restart of the WAL, and with a file that SQLite refuses.
}

func runSimulatedGroups(t *testing.T, stepCount int, runStep func(*simulatedGroup), seeds ...uint64) {
	seedCount, err := strconv.Atoi(os.Getenv("CALLKERNEL_REPLICA_SEEDS"))
	if err != nil {
		seedCount = 30
	}
	for seed := range uint64(seedCount) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := world.New(world.Options{Seed: seed})
			g := &simulatedGroup{t: t, world: w, random: w.Random()}
			require.NoError(t, w.Run(func() {
				g.start()
				for range stepCount {
					runStep(g)
				}
				g.swapRoles()
				require.NoError(t, errors.Join(g.db.Close(), g.members[0].replica.Close(), g.members[1].replica.Close()))
				g.members[0].closed.Notify()
				g.members[1].closed.Notify()
			}))
			require.NoError(t, w.Close())
		})
	}
}
