package manifest_test

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
)

var updateGolden = flag.Bool("update", false, "rewrite the golden files")

func buildPosition(txid chain.Txid) chain.Position {
	return chain.Position{Txid: txid, Time: chain.Time(100 * txid), PageCount: 2, Checksum: chain.Checksum{Lo: uint64(txid)}}
}

func buildManifest() *manifest.Manifest {
	tenant, object := chain.TenantID{1}, chain.NewObjectRef("key", []byte("content"))
	buildSegments := func(first, last chain.Txid) []segment.Ref {
		return []segment.Ref{{
			Level: 1, FirstTxid: first, Last: buildPosition(last), Objects: []chain.ObjectRef{object},
			History: segment.Section{Size: 4, DirectorySize: 3, RawBytes: 2, PatchCount: 1},
		}}
	}
	lost := chain.Range{FromTxid: 3, ToTxid: 4, FromTime: 300, ToTime: 499}
	return &manifest.Manifest{
		Tenant: tenant, Name: "orders", PageSize: 4096, CreatedAt: 1, DeletedAt: 900, Compacted: buildPosition(8),
		Owner:        manifest.Ownership{Stream: chain.StreamID{Node: "b", Number: 1}, Epoch: 2, Start: buildPosition(9)},
		FormerOwners: []manifest.Ownership{{Stream: chain.StreamID{Node: "a", Number: 1}, Epoch: 1}},
		Writer:       manifest.Incarnation{OwnershipEpoch: 2, StreamEpoch: 3},
		Archives:     []manifest.Archive{{Copies: [2]chain.ObjectRef{object, object}, Last: buildPosition(2), GenerationCount: 1}},
		Generations: []manifest.Generation{
			{ID: "first", Base: buildPosition(2), Snapshot: &manifest.Snapshot{Chunks: []chain.ObjectRef{object}}, Segments: buildSegments(3, 5)},
			{ID: "second", Base: buildPosition(5), Parent: &manifest.Parent{Tenant: tenant, Generation: "first", Txid: 5}, Segments: buildSegments(6, 8)},
		},
		Pins:         []manifest.Pin{{Fork: chain.TenantID{2}, Txid: 6, CreatedAt: 700}},
		Tokens:       manifest.Tokens{Epoch: 1, Revoked: map[string]chain.Time{"token": 5}},
		Horizon:      manifest.Horizon{Time: 150, Txid: 1},
		Damaged:      []manifest.Damage{{Key: "key", Kind: manifest.KindSegment, Code: failure.ObjectMissing, Generation: "first", Range: lost}},
		Lost:         []manifest.LostRange{{Range: lost, Generation: "first", Key: "key", Code: failure.ObjectMissing}},
		Hold:         &manifest.Hold{Txid: 5, Time: 500, Generation: "second"},
		Garbage:      []manifest.Garbage{{RemovedAt: 800, Keys: []string{"old"}}},
		Verification: manifest.Verification{VerifiedAt: 10, ScrubbedAt: 20},
	}
}

func TestStoredBytesMatchTheGoldenFiles(t *testing.T) {
	m := buildManifest()
	encoded, err := manifest.Encode(m)
	require.NoError(t, err)
	archive, err := manifest.EncodeArchive(m.Generations)
	require.NoError(t, err)
	binding := manifest.EncodeBinding(manifest.Binding{Name: m.Name, Tenant: m.Tenant})
	for name, actual := range map[string][]byte{"manifest": encoded, "archive": archive, "binding": binding} {
		path := filepath.Join("testdata", name+".golden")
		if *updateGolden {
			require.NoError(t, os.WriteFile(path, actual, 0o600))
		}
		expected, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, actual, name)
	}
	decoded, err := manifest.Decode(encoded)
	require.NoError(t, err)
	require.Equal(t, m, decoded)
}

func TestEveryTruncationAndBitFlipIsRejected(t *testing.T) {
	encoded, err := manifest.Encode(buildManifest())
	require.NoError(t, err)
	for index := range encoded {
		_, err := manifest.Decode(encoded[:index])
		require.Error(t, err)
		flipped := slices.Clone(encoded)
		flipped[index] ^= 1
		_, err = manifest.Decode(flipped)
		require.Error(t, err)
	}
}

func TestBrokenChainsAreNeverEncoded(t *testing.T) {
	original := buildManifest()
	for expectedMessage, breakChain := range map[string]func(*manifest.Manifest){
		"has no parent":              func(m *manifest.Manifest) { m.Generations[1].Parent = nil },
		"does not continue txid 5":   func(m *manifest.Manifest) { m.Generations[1].Segments[0].FirstTxid++ },
		"its parent ends at txid 5":  func(m *manifest.Manifest) { m.Generations[1].Base.Checksum.Hi++ },
		"ends at txid 8, expected 9": func(m *manifest.Manifest) { m.Compacted.Txid++ },
		"ends at txid 8, expected 7": func(m *manifest.Manifest) { m.Compacted.Txid-- },
		"generations is empty":       func(m *manifest.Manifest) { m.Generations = nil },
		"expired tenant has":         func(m *manifest.Manifest) { m.ExpiredAt = 1 },
		"page_size 1000":             func(m *manifest.Manifest) { m.PageSize = 1000 },
	} {
		m := original.Clone()
		breakChain(m)
		_, err := manifest.Encode(m)
		require.ErrorContains(t, err, expectedMessage)
	}
	require.Equal(t, buildManifest(), original, "Clone shares no memory")
}

// FuzzDecode appends a valid checksum, so that mutations reach the parser and the validation.
func FuzzDecode(f *testing.F) {
	for _, name := range []string{"manifest", "archive", "binding"} {
		data, err := os.ReadFile(filepath.Join("testdata", name+".golden"))
		require.NoError(f, err)
		f.Add(data[:len(data)-chain.ChecksumSize])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		data := chain.HashBytes(body).Append(slices.Clone(body))
		if m, err := manifest.Decode(data); err == nil {
			require.NoError(t, m.Clone().Validate())
		}
		if generations, err := manifest.DecodeArchive(data); err == nil {
			_, err = manifest.EncodeArchive(generations)
			require.NoError(t, err)
		}
		if binding, err := manifest.DecodeBinding(data); err == nil {
			decoded, err := manifest.DecodeBinding(manifest.EncodeBinding(binding))
			require.NoError(t, err)
			require.Equal(t, binding, decoded)
		}
	})
}
