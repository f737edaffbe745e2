package pack

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/segment"
)

var (
	testStream = chain.StreamID{Node: "n1", Number: 2}
	tenantA    = chain.TenantID{0xa}
	tenantB    = chain.TenantID{0xb}
)

func newPosition(txid chain.Txid) chain.Position {
	return chain.Position{Txid: txid, Time: chain.Time(txid * 10), PageCount: 3, Checksum: chain.Checksum{Hi: 1, Lo: uint64(txid)}}
}

func newSamplePack() *Pack {
	return &Pack{
		Stream: testStream, ID: ID{Epoch: 1, Sequence: 1},
		Progress: Progress{
			ClosedTime: 90, ScannedOffset: 500,
			Lagging: map[chain.TenantID]Lag{tenantA: {Offset: 400, ClosedTime: 79}}, CopyOffsets: map[string]uint64{"n2": 450},
		},
		Events: []Event{
			{Kind: EventAttach, Tenant: tenantA, OwnershipEpoch: 1, Head: newPosition(4)},
			{Kind: EventPiece, Tenant: tenantA, OwnershipEpoch: 1, Head: newPosition(7), FirstTxid: 5, Location: Location{Offset: chain.FormatHeaderSize, Length: 4}},
			{Kind: EventDetach, Tenant: tenantB, OwnershipEpoch: 2, Head: newPosition(1), ClosedTime: 60},
		},
	}
}

// newSampleSeal returns a seal whose index has a former attachment and every form of piece.
func newSampleSeal() *Pack {
	index := newSampleIndex()
	ref := &segment.Ref{FirstTxid: 9, Last: newPosition(9), Objects: []chain.ObjectRef{{Key: "key", Size: 100}}}
	seal := &Pack{Stream: testStream, ID: ID{Epoch: 1, Sequence: 2}, ConfirmedSequence: 1, SealedIndex: &index, Events: []Event{
		{Kind: EventPiece, Tenant: tenantA, OwnershipEpoch: 1, Head: newPosition(8), FirstTxid: 8, Location: Location{Offset: chain.FormatHeaderSize, Length: 2}},
		{Kind: EventPiece, Tenant: tenantA, OwnershipEpoch: 1, Head: newPosition(9), FirstTxid: 9, Location: Location{Offset: chain.FormatHeaderSize + 2, Length: 2}},
		{Kind: EventPiece, Tenant: tenantA, OwnershipEpoch: 1, Head: newPosition(10), FirstTxid: 10, Location: Location{Segment: ref}},
		{Kind: EventAttach, Tenant: tenantA, OwnershipEpoch: 3, Head: newPosition(20)},
	}}
	index.ApplySeal(seal, 8)
	return seal
}

func newSampleIndex() (index Index) {
	index.OpenEpoch(7, []string{"n2"})
	index.Apply(newSamplePack())
	return index
}

func encodeSample(directory *Pack) []byte { return directory.Encode(append(NewBody(), "data"...)) }

func TestGoldenBytes(t *testing.T) {
	index := newSampleIndex()
	for name, encoded := range map[string][]byte{"pack": encodeSample(newSamplePack()), "index": index.Encode()} {
		expected, err := os.ReadFile("testdata/" + name + ".hex")
		require.NoError(t, err)
		require.Equal(t, string(expected), hex.Dump(encoded), name)
	}
}

func TestPackAndSealRoundTrip(t *testing.T) {
	for _, expected := range []*Pack{newSamplePack(), newSampleSeal()} {
		decoded, err := Decode(encodeSample(expected))
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
	}
}

func TestEveryTruncationAndBitFlipIsDetected(t *testing.T) {
	seal := newSampleSeal()
	checkDetection := func(encoded []byte, decode func([]byte) error) {
		for offset := range encoded {
			require.Error(t, decode(encoded[:offset]))
			flipped := slices.Clone(encoded)
			flipped[offset] ^= 1 << (offset % 8)
			require.Error(t, decode(flipped))
			require.NotErrorIs(t, decode(flipped), chain.ErrUnsupportedVersion)
		}
	}
	checkDetection(encodeSample(seal), func(encoded []byte) error { _, err := Decode(encoded); return err })
	checkDetection(seal.SealedIndex.Encode(), func(encoded []byte) error { _, err := DecodeIndex(encoded); return err })
}

func TestParseKeyAcceptsOnlyCanonicalKeys(t *testing.T) {
	id, ok := ParseKey(testStream, "streams/n1/2/packs/0000000010-000000000089")
	require.True(t, ok)
	require.Equal(t, ID{Epoch: 10, Sequence: 89}, id)
	for _, key := range []string{"streams/n1/2/packs/10-89", "streams/n1/2/index.0", id.Key(testStream) + ".copy"} {
		_, ok := ParseKey(testStream, key)
		require.False(t, ok, key)
	}
}

func TestCloneIsIndependent(t *testing.T) {
	index := newSampleIndex()
	clone, expected := index.Clone(), index.Encode()
	index.ApplySeal(newSampleSeal(), 8)
	require.True(t, index.DropCompacted(tenantA, 8))
	index.Release(index.FindUnreferenced(), 100)
	index.RemoveRuns(index.FindReleased(100))
	require.Equal(t, expected, clone.Encode())
}

func TestIndexIsCompact(t *testing.T) {
	measureSize := func(tenantCount, packCount int) int {
		var index Index
		index.OpenEpoch(1, nil)
		random := rand.New(rand.NewPCG(1, 1))
		for count := range packCount + 1 {
			directory, offset := &Pack{ID: ID{Epoch: 1, Sequence: uint64(count + 1)}}, int64(chain.FormatHeaderSize)
			for number := range tenantCount {
				event := Event{Kind: EventAttach, Tenant: chain.TenantID{byte(number >> 8), byte(number)}, OwnershipEpoch: 1, Head: newPosition(100_000)}
				event.Head.Time = 1.8e18 + chain.Time(count*250e6+random.IntN(250e6))
				if count > 0 {
					transactionCount, lastTxid := 1+random.IntN(5), index.Tenants[event.Tenant].Head.Txid
					event.Kind, event.FirstTxid, event.Head.Txid = EventPiece, lastTxid+1, lastTxid+chain.Txid(transactionCount)
					event.Offset, event.Length = offset, int64(272*transactionCount)
					offset += event.Length
				}
				directory.Events = append(directory.Events, event)
			}
			index.Apply(directory)
		}
		decoded, err := DecodeIndex(index.Encode())
		require.NoError(t, err)
		require.Equal(t, index, decoded)
		return len(index.Encode())
	}
	pieceSize, tenantSize := float64(measureSize(50, 1200))/(50*1200), float64(measureSize(2500, 0))/2500
	t.Logf("%.2f bytes per piece, %.1f bytes per idle tenant", pieceSize, tenantSize)
	require.Less(t, pieceSize, 9.0)
	require.Less(t, tenantSize, 56.0)
}

// The fuzz targets add valid checksums, so that mutations reach the field decoders.

func FuzzDecode(f *testing.F) {
	for _, directory := range []*Pack{newSamplePack(), newSampleSeal()} {
		encoded := encodeSample(directory)
		f.Add(encoded[:len(encoded)-footerSize], uint8(4))
	}
	f.Fuzz(func(t *testing.T, content []byte, dataLength uint8) {
		_, _ = Decode(content)
		directoryOffset := chain.FormatHeaderSize + int(dataLength)
		if directoryOffset > len(content) {
			return
		}
		encoded := chain.HashBytes(content[chain.FormatHeaderSize:directoryOffset]).Append(slices.Clone(content))
		encoded = binary.LittleEndian.AppendUint32(encoded, uint32(len(content)-directoryOffset))
		if decoded, err := Decode(hashDirectory(encoded, directoryOffset).Append(encoded)); err == nil {
			_, err := Decode(decoded.Encode(slices.Clone(content[:directoryOffset])))
			require.NoError(t, err)
		}
	})
}

func FuzzDecodeIndex(f *testing.F) {
	encoded := newSampleSeal().SealedIndex.Encode()
	f.Add(encoded[:len(encoded)-chain.ChecksumSize])
	f.Fuzz(func(t *testing.T, content []byte) {
		if decoded, err := DecodeIndex(chain.HashBytes(content).Append(slices.Clone(content))); err == nil {
			again, err := DecodeIndex(decoded.Encode())
			require.NoError(t, err)
			require.Equal(t, decoded.Encode(), again.Encode())
		}
	})
}

func FuzzParseKey(f *testing.F) {
	stream := chain.StreamID{Node: "n1", Number: 1}
	f.Add(ID{Epoch: 2, Sequence: 30}.Key(stream))
	f.Fuzz(func(t *testing.T, key string) {
		if id, ok := ParseKey(stream, key); ok {
			require.Equal(t, key, id.Key(stream))
		}
	})
}
