package manifest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/format/manifest"
)

func TestFirstReleaseRefusesOnlyAManifestThatItWouldHarm(t *testing.T) {
	firstReleaseFormat := chain.Format{Name: "manifest", Magic: "BBMF", Version: 1}
	for name, test := range map[string]struct {
		hasGap, hasLayer bool
		retention        manifest.Retention
		expectedErr      error
	}{
		"gap":             {hasGap: true, expectedErr: chain.ErrUnsupportedVersion},
		"layer":           {hasLayer: true, expectedErr: chain.ErrUnsupportedVersion},
		"long request":    {retention: manifest.Retention{Period: 721 * time.Hour, IsExplicit: true}, expectedErr: chain.ErrUnsupportedVersion},
		"default request": {retention: manifest.Retention{Period: 720 * time.Hour, IsExplicit: true}},
		"long setting":    {retention: manifest.Retention{Period: 721 * time.Hour}},
	} {
		t.Run(name, func(t *testing.T) {
			m, survivor := buildManifest(), buildPosition(8)
			if m.Retention = test.retention; test.hasGap {
				m.AddGap(manifest.NewGap(survivor, manifest.Head{Position: survivor}, 900, "pack"), 3, "third", 1000)
			}
			if test.hasLayer {
				m.Generations[0].Segments[0].Layer = layer.Summary{IndexSize: 1, IndexChecksum: 1 << 63}
			}
			encoded, err := manifest.Encode(m)
			require.NoError(t, err)
			_, err = firstReleaseFormat.DecodeEnvelope(encoded)
			require.ErrorIs(t, err, test.expectedErr)

			decoded, err := manifest.Decode(encoded)
			require.NoError(t, err)
			require.Equal(t, m, decoded)
		})
	}
}
