package nodelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
)

func buildHashedRecord(txid chain.Txid) chain.Record {
	return chain.Record{
		Position: chain.Position{Txid: txid}, Final: true, HasHashes: true, TruncatedHash: 1,
		Patches: []chain.PagePatch{{Page: 1, Data: []byte{2}, HashDelta: 2, PreviousHash: 3}},
	}
}

func TestRecordsWithAndWithoutHashesAreReadBack(t *testing.T) {
	log := openEpoch(t, t.TempDir(), 1)
	tenant := newTenantModel(t, log)
	expected := append(historytest.RemoveHashes([]chain.Record{buildHashedRecord(1)}), buildHashedRecord(2))
	for index := range expected {
		var err error
		expected[index].Time, err = tenant.log.Append(expected[index])
		require.NoError(t, err)
	}
	shipAll(t, log)
	records, _ := tenant.log.ReadRecords(0, 2)
	actual, err := historytest.CollectRecords(records)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
