package wal

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
)

// readStockFiles returns the WAL and the wal-index of an open database.
func readStockFiles(t *testing.T, pageSize int, valueBytes string) (log, index []byte) {
	path := filepath.Join(t.TempDir(), "app.db")
	stocksqlite.Open(t, stocksqlite.Shell, path, append(stocksqlite.ListSetup(pageSize),
		"PRAGMA wal_autocheckpoint=0", "INSERT INTO items (value) VALUES (randomblob("+valueBytes+"))")...)
	log, err := os.ReadFile(path + "-wal")
	require.NoError(t, err)
	index, err = os.ReadFile(path + "-shm")
	require.NoError(t, err)
	return log, index
}

func TestEncodersReproduceTheFilesOfStockSQLite(t *testing.T) {
	for pageSize, valueBytes := range map[int]string{512: "4300000", 65536: "100000"} {
		log, index := readStockFiles(t, pageSize, valueBytes)
		header, isValid := DecodeHeader(log)
		require.True(t, isValid)
		encodedHeader, encoded := EncodeHeader(pageSize, header.Salt)
		require.Equal(t, header, encodedHeader)
		require.Equal(t, log[:HeaderSize], encoded)
		state, isValid := DecodeIndexState((*[IndexPrefixSize]byte)(index))
		require.True(t, isValid)
		require.Equal(t, index[:IndexHeaderSize], state.Encode())
		require.Equal(t, pageSize, state.PageSize)
		require.Equal(t, header.Salt, state.Salt)

		// Entries of an earlier WAL must not survive.
		rebuilt, checksum := bytes.Repeat([]byte{1}, len(index)), header.Checksum
		for number := uint32(1); number <= state.MaxFrame; number++ {
			frame := Frame(log[GetFrameOffset(number, pageSize):GetFrameOffset(number+1, pageSize)])
			require.True(t, frame.IsValid(header, checksum))
			require.Equal(t, frame, EncodeFrame(header, checksum, frame.GetPage(), frame.GetPageCount(), frame.GetImage()))
			checksum = frame.GetChecksum()
			offset, size, entry := LocateIndexBlock(number)
			AppendIndexEntry(rebuilt[offset:][:size], entry, frame.GetPage())
		}
		require.Equal(t, state.Checksum, checksum)
		require.True(t, bytes.Equal(index[IndexPrefixSize:], rebuilt[IndexPrefixSize:]))
	}
}

func TestEveryChangedByteIsDetected(t *testing.T) {
	log, index := readStockFiles(t, 512, "1")
	header, _ := DecodeHeader(log)
	for _, checked := range []struct {
		data    []byte
		isValid func([]byte) bool
	}{
		{log[:HeaderSize], func(data []byte) bool { _, isValid := DecodeHeader(data); return isValid }},
		{log[HeaderSize:GetFrameOffset(2, 512)], func(data []byte) bool { return Frame(data).IsValid(header, header.Checksum) }},
		{index[:2*IndexHeaderSize], func([]byte) bool { _, isValid := DecodeIndexState((*[IndexPrefixSize]byte)(index)); return isValid }},
	} {
		require.True(t, checked.isValid(checked.data))
		for offset := range checked.data {
			checked.data[offset] ^= 1
			require.False(t, checked.isValid(checked.data), "offset %d", offset)
			checked.data[offset] ^= 1
		}
	}
}

func TestChecksumReadsWordsInEitherByteOrder(t *testing.T) {
	data := []byte{0, 0, 0, 1, 0, 0, 0, 2}
	require.Equal(t, Checksum{31, 53}, Checksum{10, 20}.Extend(data, true))
	require.Equal(t, Checksum{1 << 24, 3 << 24}, Checksum{}.Extend(data, false))
}
