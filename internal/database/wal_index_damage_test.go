package database

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/system"
)

const (
	indexBlockBytes = 4096
	// The hash table fills the second half of the first region of the WAL index.
	hashTableOffset, hashTableBytes = 16 << 10, 16 << 10
	pageNumbersOffset               = 136
	accountCount                    = 40
	selectTotal                     = "SELECT sum(balance) FROM accounts"
)

// sleeplessScheduler skips the 10 s in which a reader repeats its attempts to rebuild a damaged header of the index.
type sleeplessScheduler struct{ base.Scheduler }

func (sleeplessScheduler) Sleep(time.Duration) {}

// indexedLeader has one account on each of accountCount pages, whose balances add up to total.
type indexedLeader struct {
	*testLeader
	t     *testing.T
	index *os.File
	total int64
}

func openIndexedLeader(t *testing.T) *indexedLeader {
	l := &indexedLeader{testLeader: &testLeader{}, t: t}
	l.options.Environment.Scheduler = sleeplessScheduler{system.NewScheduler()}
	l.open(t)
	commitStatement(t, l.DB, `CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance, padding); WITH RECURSIVE ids(id) AS
		(SELECT 0 UNION SELECT id + 1 FROM ids LIMIT ?) INSERT INTO accounts SELECT id, 0, zeroblob(3000) FROM ids`, int64(accountCount))
	require.NoError(t, l.truncateWAL())
	var err error
	l.index, err = os.OpenFile(l.options.Path+indexSuffix, os.O_RDWR, 0) // Closing it earlier would drop SQLite's locks.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, l.index.Close()) })
	return l
}

func (l *indexedLeader) truncateWAL() error {
	l.checkpointer.requestTruncation()
	return l.Maintain()
}

// deposit reads the account from the files.
func (l *indexedLeader) deposit(account int) error {
	require.NoError(l.t, l.writer.ClearCache())
	if err := l.Exec("UPDATE accounts SET balance = balance + 1 WHERE id = ?", int64(account)); err != nil {
		return err
	}
	err := l.Commit()
	if err == nil {
		l.total++
	}
	return err
}

// checkView fails the test if a View succeeds with another total.
func (l *indexedLeader) checkView() error {
	var total int64
	err := l.View(l.t.Context(), func(tx *Tx) error { return tx.QueryRowContext(l.t.Context(), selectTotal).Scan(&total) })
	if err == nil {
		require.Equal(l.t, l.total, total)
	}
	return err
}

func (l *indexedLeader) readIndex() []byte {
	content := make([]byte, hashTableOffset+hashTableBytes)
	_, err := l.index.ReadAt(content, 0)
	require.NoError(l.t, err)
	return content
}

func (l *indexedLeader) writeIndex(content []byte, offset int) {
	_, err := l.index.WriteAt(content, int64(offset))
	require.NoError(l.t, err)
}

// requireRecovery restarts the replica, which must regain every commit from the log.
func (l *indexedLeader) requireRecovery() {
	_, _ = l.Close(), l.replica.Close() // They can report the damage.
	replica := openTestReplica(l.t, &l.options)
	require.NoError(l.t, replica.Apply(l.log[replica.GetPosition().Index:]))
	require.NoError(l.t, replica.finishVerification())
	require.NoError(l.t, openTestReader(l.t, l.options.Path).Read(l.t.Context(), func(querier Querier) error {
		require.Equal(l.t, []int64{l.total}, queryIntegers(l.t, querier, selectTotal))
		return nil
	}))
}

func TestDamagedWALIndexGivesNoEarlierVersion(t *testing.T) {
	for damageName, damage := range map[string]func(l *indexedLeader, earlierIndex []byte){
		"empty hash table":   func(l *indexedLeader, _ []byte) { l.writeIndex(make([]byte, hashTableBytes), hashTableOffset) },
		"earlier hash table": func(l *indexedLeader, earlier []byte) { l.writeIndex(earlier[hashTableOffset:], hashTableOffset) },
		"earlier header":     func(l *indexedLeader, earlier []byte) { l.writeIndex(earlier[:indexBlockBytes], 0) },
		"other page number":  func(l *indexedLeader, _ []byte) { l.writeIndex([]byte{9}, pageNumbersOffset+4) },
	} {
		for operationName, operation := range map[string]func(*indexedLeader) error{
			"view":       (*indexedLeader).checkView,
			"update":     func(l *indexedLeader) error { return l.deposit(0) },
			"checkpoint": (*indexedLeader).truncateWAL,
		} {
			t.Run(damageName+"/"+operationName, func(t *testing.T) {
				l := openIndexedLeader(t)
				require.NoError(t, l.deposit(0))
				require.NoError(t, l.checkView())
				earlierIndex := l.readIndex()
				require.NoError(t, l.deposit(0))
				damage(l, earlierIndex)
				if err := operation(l); operationName != "checkpoint" || err != nil { // A checkpoint needs no hash table.
					requireCode(t, base.CodeStorageFailed, err)
					require.ErrorContains(t, err, "WAL index")
				}
				l.requireRecovery()
			})
		}
	}
}

func TestDamagedWALIndexGivesReaderNoEarlierVersion(t *testing.T) {
	l := openIndexedLeader(t)
	reader := openTestReader(t, l.options.Path)
	readTotal := func() (total int64, _ error) {
		err := reader.Read(t.Context(), func(querier Querier) error {
			return querier.Query(selectTotal, func(row Row) error {
				total = row.Int(0)
				return nil
			})
		})
		return total, err
	}
	for round := range 6 {
		if round == 3 {
			require.NoError(t, l.checkpointer.checkpoint())
		}
		require.NoError(t, l.deposit(0))
		total, err := readTotal()
		require.NoError(t, err)
		require.Equal(t, l.total, total)
	}
	l.writeIndex(make([]byte, hashTableBytes), hashTableOffset)
	_, err := readTotal()
	require.ErrorContains(t, err, "WAL index")
}

func TestDamagedWALIndexHidesNoFrameOfTheOpenTransaction(t *testing.T) {
	l := openIndexedLeader(t)
	require.NoError(t, l.Exec("UPDATE accounts SET balance = 1"))
	require.NoError(t, l.Exec("CREATE TEMP TABLE scratch (id)"))
	require.NoError(t, l.writer.FlushTemporaryTables()) // It writes the changed pages of every schema.
	require.NoError(t, l.Exec("PRAGMA shrink_memory"))
	l.writeIndex(make([]byte, hashTableBytes), hashTableOffset)
	requireCode(t, base.CodeStorageFailed, l.Exec("UPDATE accounts SET balance = balance + 1"))
	l.requireRecovery()
}

func TestRandomDamageToWALIndexLosesNoCommit(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			l, random := openIndexedLeader(t), rand.New(rand.NewPCG(seed, 0))
			runStep := func() error {
				switch choice := random.IntN(10); {
				case choice == 0:
					return l.truncateWAL()
				case choice == 1:
					return l.checkpointer.checkpoint()
				case choice < 5:
					return l.checkView()
				}
				return l.deposit(random.IntN(accountCount) * random.IntN(2))
			}
			var versions [][]byte
			for range 30 {
				require.NoError(t, runStep())
				versions = append(versions, l.readIndex())
			}
			current, offset := l.readIndex(), hashTableOffset+random.IntN(hashTableBytes/indexBlockBytes)*indexBlockBytes
			if random.IntN(2) == 0 {
				offset = 0
			}
			block := bytes.Clone(current[offset:][:indexBlockBytes])
			switch random.IntN(3) {
			case 0:
				clear(block)
			case 1:
				copy(block, versions[random.IntN(len(versions))][offset:])
			default:
				block[random.IntN(pageNumbersOffset+32)] ^= 1 << random.IntN(8)
			}
			l.writeIndex(block, offset)
			for stepCount := 0; stepCount < 30 && runStep() == nil; {
				stepCount++
			}
			l.requireRecovery()
		})
	}
}
