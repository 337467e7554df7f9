package process

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestMain makes a child print its memory directory and sleep. With the argument "nest", its own child prints it.
// With "spin", it uses a core instead of sleeping.
func TestMain(m *testing.M) {
	if !IsChild() {
		os.Exit(m.Run())
	}
	ExitWithParent()
	if os.Args[1] != "nest" {
		fmt.Println(GetMemoryDirectory())
	} else if _, err := new(Group).Start(Spec{Args: []string{"sleep"}, Host: "host-1", Stdout: os.Stdout}); err != nil {
		panic(err)
	}
	for os.Args[1] == "spin" {
		runtime.Gosched()
	}
	time.Sleep(time.Hour)
}

// startChild returns an output that reaches end of file once the child and its descendants have exited.
func startChild(t *testing.T, group *Group, argument string) (*Process, io.Reader) {
	t.Helper()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, reader.Close()) })
	require.NoError(t, reader.SetReadDeadline(time.Now().Add(time.Minute)))
	child, err := group.Start(Spec{Args: []string{argument}, Stdout: writer})
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	_, err = bufio.NewReader(reader).ReadString('\n')
	require.NoError(t, err)
	return child, reader
}

func TestChildExitsWhenItsParentIsKilled(t *testing.T) {
	parent, output := startChild(t, new(Group), "nest")
	parent.Kill()
	_, err := io.ReadAll(output)
	require.NoError(t, err)
}

func TestCloseKillsAPausedChildAndCountsItsUsage(t *testing.T) {
	var group Group
	child, _ := startChild(t, &group, "sleep")
	child.Pause()
	group.Close()
	require.ErrorContains(t, child.Wait(), "killed")
	require.Greater(t, group.GetUsage().PeakRSSBytes, int64(1<<20))
	_, err := group.Start(Spec{})
	require.ErrorContains(t, err, "closed")
}

func TestLockIsHeldUntilTheLastChildExits(t *testing.T) {
	var predecessor, successor Group
	defer predecessor.Close()
	defer successor.Close()
	path := filepath.Join(t.TempDir(), "lock")
	require.NoError(t, predecessor.AcquireLock(t.Context(), path))
	child, _ := startChild(t, &predecessor, "sleep")
	require.NoError(t, predecessor.lockFile.Close()) // A kill of the parent closes its descriptor.

	ctx, cancel := context.WithTimeout(t.Context(), 3*lockPollInterval)
	defer cancel()
	require.ErrorIs(t, successor.AcquireLock(ctx, path), context.DeadlineExceeded)
	child.Kill()
	require.NoError(t, successor.AcquireLock(t.Context(), path))
}

func TestJSONLineWriterJoinsPartialWrites(t *testing.T) {
	var values []int
	writer := NewJSONLineWriter(func(value int) { values = append(values, value) })
	for _, part := range []string{"1\n2", "3\n4\n", "5"} {
		_, err := io.WriteString(writer, part)
		require.NoError(t, err)
	}
	require.Equal(t, []int{1, 23, 4}, values)
}

// A busy machine only lowers the CPU time, so the upper bounds hold on any.
func TestLimitCPUBoundsABusyChildAndKeepsItsPause(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("LimitCPU needs Linux")
	}
	var group Group
	defer group.Close()
	child, _ := startChild(t, &group, "spin")
	measureShare := func() float64 {
		before, err := child.readCPUClock()
		require.NoError(t, err)
		start := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.NoError(t, child.LimitCPU(ctx, 0.1))
		after, err := child.readCPUClock()
		require.NoError(t, err)
		return float64(after-before) / float64(time.Since(start))
	}
	share := measureShare()
	require.Positive(t, share)
	require.Less(t, share, 0.4)
	child.Pause()
	require.Less(t, measureShare(), 0.05)
	child.Kill()
	require.NoError(t, child.LimitCPU(t.Context(), 0.1))
}
