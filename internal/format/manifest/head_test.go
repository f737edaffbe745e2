package manifest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/format/manifest"
)

func TestHeadIsTheLatestRecordedPosition(t *testing.T) {
	end := manifest.StreamEnd{OwnershipEpoch: 2, Head: buildPosition(12), ClosedTime: 1250}
	m := buildManifest()
	require.Equal(t, manifest.Head{Position: buildPosition(9), ClosedTime: 899}, m.FindHead(manifest.StreamEnd{}))
	require.Equal(t, manifest.Head{Position: buildPosition(12), ClosedTime: 1250}, m.FindHead(end))

	m.Generations = append(m.Generations, manifest.Generation{Base: buildPosition(15)})
	require.Equal(t, buildPosition(12), m.FindHead(end).Position, "a pending snapshot is not in the store")
	m.Compacted = buildPosition(13)
	require.Equal(t, manifest.Head{Position: buildPosition(13), ClosedTime: 1299, IsAheadOfStream: true}, m.FindHead(end))
	m.CurrentGeneration().Snapshot = &manifest.Snapshot{}
	require.Equal(t, manifest.Head{Position: buildPosition(15), ClosedTime: 1499, IsAheadOfStream: true}, m.FindHead(end))

	end.OwnershipEpoch = 1
	require.Equal(t, buildPosition(9), buildManifest().FindHead(end).Position, "the end of another ownership epoch")
}

func TestProtectionSurvivesEncoding(t *testing.T) {
	for expected, mark := range map[manifest.Protection]func(*manifest.Manifest){
		manifest.Protected:    (*manifest.Manifest).MarkProtected,
		manifest.Repairing:    func(m *manifest.Manifest) { m.MarkRepairing(5, 500, "second") },
		manifest.Unrepairable: func(m *manifest.Manifest) { m.MarkUnrepairable(5, 500) },
	} {
		m := buildManifest()
		mark(m)
		encoded, err := manifest.Encode(m)
		require.NoError(t, err)
		decoded, err := manifest.Decode(encoded)
		require.NoError(t, err)
		require.Equal(t, expected, decoded.Protection())
		require.Equal(t, expected == manifest.Repairing, decoded.RepairGeneration() != nil)
	}
}
