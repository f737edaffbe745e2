package storeloss

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/tenant"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

type fixedVersions tenant.ManifestVersions

func (v fixedVersions) ListManifestVersions() tenant.ManifestVersions {
	return tenant.ManifestVersions(v)
}

func newVersion(ownershipEpoch, revision uint64) (version manifest.Version) {
	version.OwnershipEpoch, version.Revision = ownershipEpoch, revision
	return version
}

func TestOnlyALaterOwnershipShowsThatATenantIsTaken(t *testing.T) {
	taken, revised, unknown := chain.NewTenantID(), chain.NewTenantID(), chain.NewTenantID()
	isAcquiring := false
	rebuilder := &Rebuilder{
		Membership:     cluster.NewMembership(memstore.New(), nil, cluster.Record{}),
		Versions:       fixedVersions{taken: newVersion(3, 1), revised: newVersion(2, 9)},
		IsAcquiringAny: func(tenant.ManifestVersions) bool { return isAcquiring },
		IsPurged:       func(chain.TenantID) bool { return false },
	}
	asked := tenant.ManifestVersions{taken: newVersion(2, 5), revised: newVersion(2, 5), unknown: newVersion(2, 5)}
	ids, err := rebuilder.listTakenTenants(asked)
	require.NoError(t, err)
	require.Equal(t, []chain.TenantID{taken}, ids)

	isAcquiring = true
	_, err = rebuilder.listTakenTenants(asked)
	require.Equal(t, failure.Unavailable, failure.CodeOf(err))
}

func TestManifestOfAnUnknownFormerStreamIsNotRecreated(t *testing.T) {
	rebuilder := new(Rebuilder)
	rebuilder.RecordAbandonedStream(chain.StreamID{Node: "node", Number: 2}, pack.Index{})
	request := epochOutcomeRequest{Stream: chain.StreamID{Node: "node", Number: 1}}
	_, refusal := rebuilder.recreateAbandonedIndex(t.Context(), request, nil)
	require.ErrorContains(t, refusal, "this process does not have")
}
