package logfile

import (
	"encoding/hex"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs"
)

func openLog(t *testing.T, directory string, start uint64) *Log {
	t.Helper()
	log, err := Open(vfs.OS, directory, start)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	return log
}

func syncLog(t *testing.T, log *Log) {
	t.Helper()
	end, err := log.Sync()
	require.NoError(t, err)
	require.Equal(t, log.End(), end)
}

// appendRandomFrames returns the payloads by offset.
func appendRandomFrames(t *testing.T, log *Log, count int) map[uint64][]byte {
	t.Helper()
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	payloads := map[uint64][]byte{}
	for range count {
		payload := make([]byte, 1+random.IntN(1<<random.IntN(20)))
		_, _ = source.Read(payload)
		offset, _, err := log.Append(payload)
		require.NoError(t, err)
		payloads[offset] = payload
		if random.IntN(20) == 0 {
			syncLog(t, log)
		}
	}
	return payloads
}

func requireFrames(t *testing.T, log *Log, payloads map[uint64][]byte, maxBytes int) {
	t.Helper()
	for offset := log.Start(); offset < log.End(); {
		frames, err := log.ReadFrames(offset, maxBytes)
		require.NoError(t, err)
		require.NotEmpty(t, frames)
		for len(frames) > 0 {
			payload, size, err := DecodeFrame(frames, offset)
			require.NoError(t, err)
			require.Equal(t, payloads[offset], payload)
			frames, offset = frames[size:], offset+uint64(size)
		}
	}
}

func TestFramesSurviveRotationTrimmingAndReopening(t *testing.T) {
	directory := t.TempDir()
	log := openLog(t, directory, 1000)
	payloads := appendRandomFrames(t, log, 400)
	requireFrames(t, log, payloads, 1)
	requireFrames(t, log, payloads, 1<<20)
	syncLog(t, log)
	require.NoError(t, log.TrimBefore(log.End()/2))
	require.Greater(t, log.Start(), uint64(1000))
	require.LessOrEqual(t, log.Start(), log.End()/2)
	require.NoError(t, log.Close())

	reopened := openLog(t, directory, 0)
	require.Equal(t, []uint64{log.Start(), log.End()}, []uint64{reopened.Start(), reopened.End()})
	requireFrames(t, reopened, payloads, 4096)
	_, err := reopened.ReadFrames(1000, 1)
	require.ErrorContains(t, err, "outside the retained range")
}

func TestCopyAcceptsFramesOnlyAtTheirOffset(t *testing.T) {
	original, replica := openLog(t, t.TempDir(), 0), openLog(t, t.TempDir(), 0)
	payloads := appendRandomFrames(t, original, 100)
	for replica.End() < original.End() {
		frames, err := original.ReadFrames(replica.End(), 100_000)
		require.NoError(t, err)
		require.NoError(t, replica.AppendFrames(frames))
		require.ErrorIs(t, replica.AppendFrames(frames), ErrCorruptFrame)
	}
	syncLog(t, replica)
	requireFrames(t, replica, payloads, 1<<16)
}

func TestOpenDropsTornTail(t *testing.T) {
	directory := t.TempDir()
	log := openLog(t, directory, 0)
	_, firstEnd, err := log.Append([]byte("first"))
	require.NoError(t, err)
	_, secondEnd, err := log.Append([]byte("second"))
	require.NoError(t, err)
	syncLog(t, log)
	require.NoError(t, log.Close())
	content, err := os.ReadFile(log.files[0].path)
	require.NoError(t, err)
	require.Equal(t, "42424c460000000100000000000000002d8f9f68a6bbe2a500000005370f0f1c16b0aa536669727374", hex.EncodeToString(content[:fileHeaderSize+firstEnd]))

	// A write that is torn has not been recorded as fsynced.
	require.NoError(t, os.WriteFile(filepath.Join(directory, endRecordName), encodeHeader(endRecordMagic, firstEnd), 0o600))
	content[fileHeaderSize+secondEnd-1] = 0
	require.NoError(t, os.WriteFile(log.files[0].path, content, 0o600))
	require.Equal(t, firstEnd, openLog(t, directory, 0).End())
}

func TestFailedAllocationRefusesAppendsUntilItSucceeds(t *testing.T) {
	directory := t.TempDir()
	log := openLog(t, directory, 0)
	conflictingPath := filepath.Join(directory, "000000000000.log")
	require.NoError(t, os.Mkdir(conflictingPath, 0o700))
	_, _, err := log.Append([]byte("accepted"))
	require.NoError(t, err)
	_, err = log.Sync()
	require.ErrorIs(t, err, ErrAllocation)
	_, _, err = log.Append([]byte("refused"))
	require.ErrorIs(t, err, ErrAllocation)

	require.NoError(t, os.Remove(conflictingPath))
	require.Eventually(t, func() bool { return log.allocator.checkSpace() == nil }, time.Minute, 10*time.Millisecond)
	syncLog(t, log)
	requireFrames(t, log, map[uint64][]byte{0: []byte("accepted")}, 100)
}

func FuzzDecodeFrame(f *testing.F) {
	f.Add(appendFrame(nil, 7, []byte("payload")))
	f.Fuzz(func(t *testing.T, frames []byte) {
		if payload, size, err := DecodeFrame(frames, 7); err == nil {
			require.Equal(t, frames[:size], appendFrame(nil, 7, payload))
		}
	})
}
