package restore

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/blockcache"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/snapshot"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
)

const (
	plantedLayerCount    = 4
	transactionsPerLayer = 8
	plantedPageSize      = 512
)

// plantedLayer is the content of a layer after its tags were computed.
type plantedLayer struct {
	runs         []layer.Run
	transactions []layer.Transaction
}

// plantedBackup is stored without the checks of compaction. Its faults precede every checksum and index.
type plantedBackup struct {
	random *rand.Rand
	base   historytest.State
	// recordedBase is what the manifest says of base.
	recordedBase chain.Position
	layers       []plantedLayer
}

func newPlantedBackup(t *testing.T, history *historytest.History, seed uint64) *plantedBackup {
	b := &plantedBackup{random: rand.New(rand.NewPCG(seed, 0)), base: history.GetState(0)}
	b.recordedBase = b.base.Position()
	for after := chain.Txid(0); after < history.GetHead().Txid; after += transactionsPerLayer {
		var transposer layer.Transposer
		for _, record := range history.ListRecords(after, after+transactionsPerLayer) {
			require.NoError(t, transposer.Add(record))
		}
		b.layers = append(b.layers, plantedLayer{slices.Collect(transposer.Runs()), transposer.Transactions()})
	}
	return b
}

// changeRandomPatch calls change with random patches until it returns true.
func (b *plantedBackup) changeRandomPatch(change func(runs []layer.Run, runIndex, patchIndex int) bool) {
	for isChanged := false; !isChanged; {
		runs := b.layers[b.random.IntN(len(b.layers))].runs
		runIndex := b.random.IntN(len(runs))
		isChanged = change(runs, runIndex, b.random.IntN(len(runs[runIndex].Patches)))
	}
}

// renumberLayers makes the txids consecutive again, so that no check of the manifest sees the fault.
func (b *plantedBackup) renumberLayers() {
	for index, planted := range b.layers {
		offset := chain.Txid(index*transactionsPerLayer+1) - planted.transactions[0].Txid
		for index := range planted.transactions {
			planted.transactions[index].Txid += offset
		}
		for _, run := range planted.runs {
			for index := range run.Patches {
				run.Patches[index].Txid += offset
			}
		}
	}
}

func (p plantedLayer) upload(t *testing.T, store objectstore.Store) segment.Ref {
	var data []byte
	addBlock := func(encoded []byte) block.Block {
		parsed, err := block.Parse(encoded)
		require.NoError(t, err)
		data = append(data, encoded...)
		return parsed
	}
	var index layer.Index
	for runs := range slices.Chunk(p.runs, 3) {
		index.Blocks = append(index.Blocks, layer.DescribeRuns(addBlock(layer.EncodeRuns(chain.TenantID{}, runs)), runs))
	}
	table := addBlock(layer.EncodeTransactions(chain.TenantID{}, p.transactions))
	index.Table = append(index.Table, layer.DescribeTransactions(table, p.transactions))
	encodedIndex, checksum := index.Encode(chain.TenantID{})
	data = append(data, encodedIndex...)
	first := p.transactions[0]
	object := chain.NewObjectRef(segment.NewKey(chain.TenantID{}, first.Txid), data)
	_, err := store.Put(t.Context(), object.Key, data, objectstore.PutOptions{})
	require.NoError(t, err)
	return segment.Ref{
		FirstTxid: first.Txid, FirstTime: first.Time, Last: index.GetLast(), Objects: []chain.ObjectRef{object},
		Layer: layer.Summary{IndexSize: int64(len(encodedIndex)), IndexChecksum: checksum, BaseChecksum: first.PreviousChecksum},
	}
}

func (b *plantedBackup) upload(t *testing.T) *Reader {
	store := memstore.New()
	base, err := snapshot.Upload(t.Context(), store, chain.TenantID{}, "root", b.base, snapshot.Options{})
	require.NoError(t, err)
	generation := manifest.Generation{ID: "root", Base: b.recordedBase, Snapshot: &base}
	for _, planted := range b.layers {
		generation.Segments = append(generation.Segments, planted.upload(t, store))
	}
	return NewReader(store, &manifest.Manifest{
		PageSize: plantedPageSize, Compacted: generation.End(), Generations: []manifest.Generation{generation},
	}, nil)
}

// readUnchecked returns the page that a reader without any check would.
func (b *plantedBackup) readUnchecked(page uint32, txid chain.Txid) []byte {
	image := make([]byte, plantedPageSize)
	copy(image, b.base.Bytes()[min(page-1, b.base.Position().PageCount)*plantedPageSize:])
	for _, planted := range b.layers {
		_ = layer.Apply(image, selectRuns(planted.runs, pageInterval{page, page}), txid) // A failure leaves a wrong page.
	}
	return image
}

var plantedFaults = map[string]func(*plantedBackup){
	"none": func(*plantedBackup) {},
	"wrong base": func(b *plantedBackup) {
		if b.base = historytest.New(99, plantedPageSize, 10).GetState(0); b.random.IntN(2) == 0 {
			b.recordedBase = b.base.Position()
		}
	},
	"middle layer missing": func(b *plantedBackup) {
		b.layers = slices.Delete(b.layers, 1, 2)
		b.renumberLayers()
	},
	"layers swapped": func(b *plantedBackup) {
		b.layers[1], b.layers[2] = b.layers[2], b.layers[1]
		b.renumberLayers()
	},
	"last layer missing": func(b *plantedBackup) {
		if b.layers[plantedLayerCount-1].runs = nil; b.random.IntN(2) == 0 {
			b.layers = b.layers[:plantedLayerCount-1] // Otherwise its transaction table remains.
		}
	},
	"run dropped": func(b *plantedBackup) {
		planted := &b.layers[b.random.IntN(plantedLayerCount)]
		index := b.random.IntN(len(planted.runs))
		planted.runs = slices.Delete(planted.runs, index, index+1)
	},
	"patch dropped": func(b *plantedBackup) {
		b.changeRandomPatch(func(runs []layer.Run, runIndex, patchIndex int) bool {
			patches := runs[runIndex].Patches
			if len(patches) > 1 {
				runs[runIndex].Patches = slices.Delete(patches, patchIndex, patchIndex+1)
			}
			return len(patches) > 1
		})
	},
	"bit flipped": func(b *plantedBackup) {
		b.changeRandomPatch(func(runs []layer.Run, runIndex, patchIndex int) bool {
			data := runs[runIndex].Patches[patchIndex].Data
			data[b.random.IntN(len(data))] ^= 1 << b.random.IntN(8)
			return true
		})
	},
	"wrong txid": func(b *plantedBackup) {
		b.changeRandomPatch(func(runs []layer.Run, runIndex, patchIndex int) bool {
			runs[runIndex].Patches[patchIndex].Txid += chain.Txid(2*b.random.IntN(2) - 1)
			return true
		})
	},
}

func TestNoPlantedFaultYieldsAWrongPage(t *testing.T) {
	history := historytest.New(1, plantedPageSize, 10)
	history.ImageInterval = 13
	history.CommitRandom(plantedLayerCount * transactionsPerLayer)
	for name, plantFault := range plantedFaults {
		t.Run(name, func(t *testing.T) {
			var readCount, uncheckedWrongCount, refusedCount int
			for seed := range uint64(12) {
				backup := newPlantedBackup(t, history, seed)
				plantFault(backup)
				reader, options := backup.upload(t), PageOptions{Cache: blockcache.New(16 << 20)}
				for txid := chain.Txid(0); txid <= history.GetHead().Txid; txid++ {
					state, actual := history.GetState(txid), make([]byte, plantedPageSize)
					pages, openErr := reader.OpenPages(t.Context(), state.Position(), options)
					for index, expected := range slices.Collect(slices.Chunk(state.Bytes(), plantedPageSize)) {
						if readCount++; !bytes.Equal(expected, backup.readUnchecked(uint32(index+1), txid)) {
							uncheckedWrongCount++
						}
						err := openErr
						if err == nil {
							err = pages.ReadPages(t.Context(), uint32(index+1), actual)
						}
						if err == nil {
							require.True(t, bytes.Equal(expected, actual), "seed %d, txid %d, page %d", seed, txid, index+1)
						} else {
							require.True(t, failure.IsDamage(err), err)
							refusedCount++
						}
					}
					if openErr == nil {
						require.NoError(t, pages.Close())
					}
				}
			}
			t.Logf("%d reads: %d wrong without checks, %d refused", readCount, uncheckedWrongCount, refusedCount)
			require.Equal(t, name != "none", uncheckedWrongCount > 0)
			require.Equal(t, name != "none", refusedCount > 0)
		})
	}
}
