package storeguard

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestRecordHasTheEncryptionOfTheNodeThatStartedLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.New()
		first, second := newWatch(store), newWatch(store)
		first.options.Encryption.Algorithm, second.options.Encryption.Algorithm = "AES256", "aws:kms"
		requireAfterCheck := func(watch *Watch, expected string) {
			require.NoError(t, watch.check(t.Context(), applicant{storeURL: "s3://backups"}, nil, nil))
			stored, err := clusterrecord.Read(t.Context(), store)
			require.NoError(t, err)
			require.Equal(t, expected, stored.Encryption.Algorithm)
		}
		requireAfterCheck(first, "") // A node of format 5 could not rewrite the record.
		require.NoError(t, first.RaiseMinFormat(t.Context(), formatgate.EvidenceFormat))
		requireAfterCheck(first, "AES256")
		requireAfterCheck(second, "aws:kms")
		requireAfterCheck(first, "aws:kms")
	})
}
