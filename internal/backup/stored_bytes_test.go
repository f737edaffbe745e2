package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestSizeOfAnArchivedBackupNeedsNoRequestFromFormat5(t *testing.T) {
	for _, format := range []int{formatgate.RecordFormat - 1, formatgate.RecordFormat} {
		options := Options{FormatGate: new(formatgate.Gate)}
		options.FormatGate.OpenFor(format)
		runNode(t, options, func(t *testing.T, n *node) {
			d := n.createArchivedDatabase()
			m := d.tenant.Manifest()
			require.NotEmpty(t, m.Archives)
			generations, err := d.tenant.ListGenerations(n.ctx)
			require.NoError(t, err)

			store := memstore.New() // Every read fails.
			if format < formatgate.RecordFormat {
				require.Zero(t, m.Archives[0].StoredBytes)
				store = n.store
			}
			byteCount, err := new(SizeMeasurer).MeasureStoredBytes(n.ctx, store, m)
			require.NoError(t, err)
			require.Equal(t, manifest.SumStoredBytes(generations), byteCount)
		})
	}
}
