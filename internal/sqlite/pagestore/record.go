package pagestore

import (
	"bytes"
	"fmt"
	"math/bits"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/patch"
)

// A patch is replaced by a full image with probability (its size + imageWeightBytes) / (imageInterval × page size).
// That bounds what a reader of one page must apply, and needs no state. See journal/sparse-page-store.md.
const (
	imageInterval    = 64
	imageWeightBytes = 64
)

// isImageDue draws from the page's hash and txid, so that equal histories have equal records.
func isImageDue(txid chain.Txid, current pageImage, patchSize int) bool {
	const goldenRatio = 0x9e3779b97f4a7c15
	draw, _ := bits.Mul64(current.hash.Hi+uint64(txid)*goldenRatio, uint64(imageInterval*len(current.data)))
	return draw < uint64(patchSize+imageWeightBytes)
}

// pageImage is a page with its hash. The zero value is a page that does not exist.
type pageImage struct {
	data []byte
	hash chain.Checksum
}

// getImage returns the zero pageImage for an index beyond the block.
func (b *block) getImage(index int) pageImage {
	if index >= b.count {
		return pageImage{}
	}
	return pageImage{data: b.getPage(index), hash: b.getHash(index)}
}

// pageEncoder collects verified patches and their effect on the database checksum.
type pageEncoder struct {
	patches       []chain.PagePatch
	checksumDelta chain.Checksum

	encoder patch.Encoder
	data    []byte // memory of patches
	decoded []byte
}

func (e *pageEncoder) resetOutput() {
	e.patches, e.data, e.checksumDelta = e.patches[:0], e.data[:0], chain.Checksum{}
}

// encodePage adds a patch unless the images are equal, and reports whether it did.
func (e *pageEncoder) encodePage(txid chain.Txid, page uint32, previous, current pageImage) (bool, error) {
	if previous.hash == current.hash && bytes.Equal(previous.data, current.data) {
		return false, nil
	}
	start := len(e.data)
	e.data = e.encoder.Encode(e.data, previous.data, current.data)
	if previous.data != nil && isImageDue(txid, current, len(e.data)-start) {
		e.data = e.encoder.Encode(e.data[:start], nil, current.data)
	}
	encoded := e.data[start:]
	e.decoded = resizeBuffer(e.decoded, len(current.data))
	if patch.Apply(e.decoded, previous.data, encoded) != nil || !bytes.Equal(e.decoded, current.data) {
		return false, fmt.Errorf("the encoded patch does not reproduce page %d", page)
	}
	pagePatch := chain.PagePatch{Page: page, Data: encoded, HashDelta: current.hash.Lo - previous.hash.Lo}
	if patch.IgnoresPrevious(encoded) {
		pagePatch.PreviousHash = previous.hash.Lo
	}
	e.patches = append(e.patches, pagePatch)
	e.checksumDelta = e.checksumDelta.Add(current.hash).Sub(previous.hash)
	return true, nil
}

// maxPatchOverhead bounds the logged size of a patch's page number, length and hashes. Without
// it, a part with many tiny patches would exceed the log's largest frame.
const maxPatchOverhead = 26

// recordWriter splits one transaction's patches into records and appends them to a Log.
type recordWriter struct {
	log Log
	// capturedTime, if not zero, is the commit time.
	capturedTime chain.Time
	record       chain.Record // the part being filled
	data         []byte       // memory of record.Patches

	// Totals over all parts.
	checksumDelta chain.Checksum
	patchCount    uint64
	truncatedHash uint64
	changes       string // for the summary
}

func (w *recordWriter) startTransaction(log Log, position chain.Position) {
	record := chain.Record{Position: position, HasHashes: true, Patches: w.record.Patches[:0]}
	*w = recordWriter{log: log, record: record, data: w.data[:0]}
}

// addPatches copies the output of encoder.
func (w *recordWriter) addPatches(encoder *pageEncoder) error {
	for _, pagePatch := range encoder.patches {
		if len(w.data)+maxPatchOverhead*len(w.record.Patches) >= chain.RecordPatchLimit {
			if _, err := w.appendRecord(); err != nil {
				return err
			}
			w.record.Part++
			w.record.Patches, w.data = w.record.Patches[:0], w.data[:0]
		}
		start := len(w.data)
		w.data = append(w.data, pagePatch.Data...)
		pagePatch.Data = w.data[start:]
		w.record.Patches = append(w.record.Patches, pagePatch)
		w.patchCount++
	}
	w.checksumDelta = w.checksumDelta.Add(encoder.checksumDelta)
	return nil
}

// finishTransaction appends the Final part and returns the committed position.
func (w *recordWriter) finishTransaction(checksum chain.Checksum) (position chain.Position, err error) {
	if w.changes != "" {
		w.record.Summary = chain.Summary{Changes: w.changes, PageCount: uint32(w.patchCount)}
	}
	w.record.Final, w.record.Checksum, w.record.TruncatedHash = true, checksum, w.truncatedHash
	w.record.Time = w.capturedTime
	position = w.record.Position
	position.Time, err = w.appendRecord()
	return position, err
}

func (w *recordWriter) appendRecord() (chain.Time, error) {
	commitTime, err := w.log.Append(w.record)
	if err != nil {
		return 0, fmt.Errorf("append txid %d to the log: %w", w.record.Txid, err)
	}
	return commitTime, nil
}
