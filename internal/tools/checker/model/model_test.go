package model

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

func addWrites(state *State, firstTxid int64, operationIDs ...int64) *State {
	for index, operationID := range operationIDs {
		state = state.AddWrite(history.LedgerRow{Txid: firstTxid + int64(index), OperationID: operationID})
	}
	state.IsHashRequired = true
	return state
}

func TestContentHashDependsOnlyOnTheSequenceOfWrites(t *testing.T) {
	var root State
	shared := addWrites(&root, 1, 1, 2)
	firstBranch, secondBranch := addWrites(shared, 3, 20, 21), addWrites(shared, 3, 3, 4, 5, 6, 7, 8, 9)
	unbranched, reordered := addWrites(&root, 1, 1, 2, 3, 4, 5, 6, 7, 8, 9), addWrites(&root, 1, 2, 1, 3, 4, 5, 6, 7, 8, 9)
	require.NoError(t, Replay(&root))
	assert.Equal(t, unbranched.ContentHash, secondBranch.ContentHash)
	assert.NotEqual(t, firstBranch.ContentHash, secondBranch.ContentHash)
	assert.Equal(t, unbranched.GetLedger(), reordered.GetLedger())
	assert.NotEqual(t, unbranched.ContentHash, reordered.ContentHash)
}

func TestInspectFileAgreesWithReplayAndRejectsDamage(t *testing.T) {
	var root State
	expected := addWrites(&root, 0, 42)
	require.NoError(t, Replay(&root))
	path := filepath.Join(t.TempDir(), "file?.db")
	require.NoError(t, CreateFile(path, 512, 42))
	file, ledger := InspectFile(path)
	assert.Empty(t, file.Problem)
	assert.Equal(t, expected.ContentHash, file.ContentHash)
	assert.Equal(t, expected.GetLedger(), ledger)

	require.NoError(t, os.Truncate(path, 1024))
	truncated, _ := InspectFile(path)
	assert.NotEmpty(t, truncated.Problem)
	assert.NotEqual(t, file.ByteHash, truncated.ByteHash)
}

func TestVisitFileReusesItsConnections(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file.db")
	require.NoError(t, CreateFile(path, 512, 1))
	connections, expectedCount := map[*sqlite3.Conn]bool{}, max(1, len(idleConnections))
	for range expectedCount + 10 {
		require.NoError(t, visitFile(path, func(connection *sqlite3.Conn) error {
			connections[connection] = true
			return nil
		}))
	}
	assert.Len(t, connections, expectedCount)
}

func TestInspectFileKeepsNothingOfAnEarlierFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file.db")
	for operationID := range int64(6) {
		var root State
		expected := addWrites(&root, 0, operationID)
		require.NoError(t, Replay(&root))
		require.NoError(t, CreateFile(path, 512<<(operationID/2), operationID))
		file, ledger := InspectFile(path)
		assert.Empty(t, file.Problem)
		assert.Equal(t, expected.ContentHash, file.ContentHash)
		assert.Equal(t, expected.GetLedger(), ledger)

		if operationID%2 == 1 {
			const freelistCountOffset = 39
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			content[freelistCountOffset]++
			require.NoError(t, os.WriteFile(path, content, 0o600))
			file, _ = InspectFile(path)
			assert.Contains(t, file.Problem, "integrity_check")
		}

		require.NoError(t, os.Truncate(path, 0))
		file, ledger = InspectFile(path)
		assert.Empty(t, file.Problem)
		assert.Empty(t, ledger)
	}
}
