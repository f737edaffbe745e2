package manifest_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

func replaceInBody(encoded []byte, old, replacement string) []byte {
	return chain.AppendChecksum(bytes.Replace(encoded[:len(encoded)-chain.ChecksumSize], []byte(old), []byte(replacement), 1))
}

// listVariants returns one copy of encoded for each of its JSON objects, with an unknown field in that object.
func listVariants(t *testing.T, encoded []byte) (variants [][]byte) {
	body := encoded[:len(encoded)-chain.ChecksumSize]
	for offset := range body {
		// The keys of the map "revoked" are data.
		if bytes.HasPrefix(body[offset:], []byte(`{"`)) && !bytes.HasSuffix(body[:offset], []byte(`"revoked":`)) {
			variant := bytes.Join([][]byte{body[:offset+1], body[offset+1:]}, []byte(`"future":1,`))
			variants = append(variants, chain.AppendChecksum(variant))
		}
	}
	require.NotEmpty(t, variants)
	return variants
}

func TestRecordWithAnUnknownFieldAtAnyDepthIsReadButNeverRewritten(t *testing.T) {
	m := buildManifest()
	encoded, err := manifest.Encode(m)
	require.NoError(t, err)
	for _, variant := range listVariants(t, encoded) {
		decoded, err := manifest.Decode(variant)
		require.NoError(t, err)
		require.Equal(t, m.Generations, decoded.Generations)
		_, err = manifest.Encode(decoded.Clone())
		require.ErrorIs(t, err, chain.ErrUnsupportedVersion)
		require.ErrorContains(t, err, `"future"`)
	}

	encoded, err = manifest.EncodeArchive(m.Generations)
	require.NoError(t, err)
	for _, variant := range listVariants(t, encoded) {
		generations, err := manifest.DecodeArchive(variant)
		require.NoError(t, err)
		_, err = manifest.EncodeArchive(generations[1:])
		require.ErrorIs(t, err, chain.ErrUnsupportedVersion)
		next := m.Clone()
		next.AddGarbage(manifest.Garbage{Generations: generations[:1]}, 1)
		_, err = manifest.Encode(next)
		require.ErrorIs(t, err, chain.ErrUnsupportedVersion)
	}

	for _, variant := range listVariants(t, manifest.EncodeBinding(manifest.Binding{Name: m.Name})) {
		binding, err := manifest.DecodeBinding(variant)
		require.NoError(t, err)
		require.Equal(t, m.Name, binding.Name)
		require.ErrorIs(t, binding.CheckNoUnknownFields(), chain.ErrUnsupportedVersion)
	}
}

func TestIntactManifestThatThisReleaseCannotInterpretIsNotDamage(t *testing.T) {
	encoded, err := manifest.Encode(buildManifest())
	require.NoError(t, err)
	for _, replacement := range []string{`"page_size":[4096]`, `"page_size":0,"page_sizes":[4096]`} {
		_, err := manifest.Decode(replaceInBody(encoded, `"page_size":4096`, replacement))
		require.Error(t, err)
		require.False(t, failure.IsDamage(failure.NewCorrupt("key", err)), err)
	}
}
