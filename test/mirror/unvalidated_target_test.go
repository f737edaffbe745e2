package mirror_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

// unvalidatingStore accepts any checksum. With corruptsSnapshots, it stores a snapshot chunk with a flipped bit,
// and its writer ends before the read-back.
type unvalidatingStore struct {
	objectstore.Store
	corruptsSnapshots bool
}

var errWriterEnded = errors.New("the writer ended before it read its upload back")

func (unvalidatingStore) CheckChecksums(context.Context) (isValidated bool, _ error) {
	return false, nil
}

func (s unvalidatingStore) Put(ctx context.Context, key string, data []byte, options objectstore.PutOptions) (string, error) {
	if !s.corruptsSnapshots || !layout.Snapshot.Matches(key) {
		return s.Store.Put(ctx, key, data, options)
	}
	corrupted := slices.Clone(data)
	corrupted[len(corrupted)/2] ^= 1
	_, err := s.Store.Put(ctx, key, corrupted, options)
	return "", errors.Join(err, errWriterEnded)
}

func TestRepeatedExactCopyReplacesASnapshotThatWasCorruptedOnItsWayIn(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.mirrorOnce()
	f.importTenant("shop")
	expected := f.insertRows("shop", 2)
	f.compactTenants("shop")
	require.NoError(t, f.Nodes[0].Stop())

	_, err := mirror.CopyExact(t.Context(), f.openSource(), unvalidatingStore{f.openTarget(), true})
	require.ErrorIs(t, err, errWriterEnded)
	f.requireSuccess(mirror.CopyExact(t.Context(), f.openSource(), unvalidatingStore{Store: f.openTarget()}))
	f.requireRestore(expected, "shop")
}
