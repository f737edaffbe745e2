package manifest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

func TestReleaseThatWouldDropAGapCannotDecodeTheManifest(t *testing.T) {
	m, survivor := buildManifest(), buildPosition(8)
	m.AddGap(manifest.NewGap(survivor, manifest.Head{Position: survivor}, 900, "pack"), 3, "third", 1000)
	encoded, err := manifest.Encode(m)
	require.NoError(t, err)
	_, err = chain.Format{Name: "manifest", Magic: "BBMF", Version: 1}.DecodeEnvelope(encoded)
	require.ErrorIs(t, err, chain.ErrUnsupportedVersion)

	decoded, err := manifest.Decode(encoded)
	require.NoError(t, err)
	require.Equal(t, m, decoded)
}
