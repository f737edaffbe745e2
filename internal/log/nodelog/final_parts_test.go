package nodelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
)

func TestFinalPartsAreReadWithTheirSummaries(t *testing.T) {
	log := openEpoch(t, t.TempDir(), 1)
	tenant := newTenantModel(t, log)
	var expected []chain.Record
	for index, partCount := range []uint32{1, 5, 2, 1} {
		record := buildHashedRecord(chain.Txid(index + 1))
		for ; record.Part < partCount-1; record.Part++ {
			_, err := tenant.log.Append(chain.Record{Position: record.Position, Part: record.Part, Patches: record.Patches, HasHashes: true})
			require.NoError(t, err)
		}
		var err error
		record.Summary = chain.Summary{Changes: "changes", PageCount: partCount}
		record.Time, err = tenant.log.Append(record)
		require.NoError(t, err)
		expected = append(expected, record)
	}
	shipAll(t, log)
	records, isHeld := tenant.log.ReadFinalParts(0, 4)
	require.True(t, isHeld)
	actual, err := historytest.CollectRecords(records)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	tenant.log.Release(2)
	_, err = historytest.CollectRecords(records)
	require.ErrorContains(t, err, "txid 1")
}
