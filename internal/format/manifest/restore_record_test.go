package manifest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

func TestManifestKeepsTheLatestRestoreRecords(t *testing.T) {
	m := &Manifest{}
	for txid := range chain.Txid(MaxRestoreRecordCount + 2) {
		m.AddRestoreRecord(RestoreRecord{Txid: txid})
	}
	require.Len(t, m.Restores, MaxRestoreRecordCount)
	require.EqualValues(t, 2, m.Restores[0].Txid)
}
