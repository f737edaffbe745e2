// Package historytest generates seeded synthetic database histories for tests and benchmarks.
package historytest

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/commitlog"
	"bilberry.dev/bilberry/internal/format/patch"
)

const startTime = chain.Time(1_800_000_000 * time.Second)

// State is one immutable database state. It implements chain.PageSource.
type State struct {
	position chain.Position
	pages    [][]byte
}

// Position implements chain.PageSource.
func (s State) Position() chain.Position { return s.position }

// PageSize implements chain.PageSource.
func (s State) PageSize() int { return len(s.pages[0]) }

// ReadPages implements chain.PageSource.
func (s State) ReadPages(_ context.Context, firstPage uint32, buffer []byte) error {
	for index := int(firstPage) - 1; len(buffer) > 0; index++ {
		buffer = buffer[copy(buffer, s.pages[index]):]
	}
	return nil
}

// Bytes returns the database file.
func (s State) Bytes() []byte { return bytes.Join(s.pages, nil) }

// History is a database, its transactions and every state that it had.
type History struct {
	// DiscardStates, for long histories, keeps only the latest state. That state changes with the next commit.
	DiscardStates bool
	// OmitHashes makes later records lack their hashes, as those of format 1 do.
	OmitHashes bool
	// ImageInterval, if not zero, makes every later transaction whose txid it divides write whole pages.
	ImageInterval chain.Txid
	// DescribeCommit, if not nil, replaces the default summaries of records with hashes.
	DescribeCommit func(chain.Txid) chain.Summary

	random  *rand.Rand
	words   *rand.Zipf
	encoder patch.Encoder
	latest  State
	states  []State
	records [][]chain.Record
}

// New returns a History at txid 0 with pageCount pages of semi-compressible content.
func New(seed uint64, pageSize, pageCount int) *History {
	h := newHistory(seed)
	h.latest.position = chain.Position{Time: startTime, PageCount: uint32(pageCount)}
	const distinctPageCount = 4099 // Beyond this, pages repeat, at a distance that no block spans.
	for index := range pageCount {
		if index < distinctPageCount {
			h.latest.pages = append(h.latest.pages, h.generateText(pageSize))
		} else {
			h.latest.pages = append(h.latest.pages, h.latest.pages[index-distinctPageCount])
		}
		h.latest.position.Checksum = h.latest.position.Checksum.Add(chain.HashPage(uint32(index+1), h.latest.pages[index]))
	}
	h.recordTransaction(nil)
	return h
}

func newHistory(seed uint64) *History {
	random := rand.New(rand.NewPCG(seed, 0))
	return &History{random: random, words: rand.NewZipf(random, 1.1, 8, 50_000)}
}

// Fork returns an independent History that shares the transactions up to txid.
func (h *History) Fork(seed uint64, txid chain.Txid) *History {
	fork := newHistory(seed)
	fork.states, fork.records = slices.Clone(h.states[:txid+1]), slices.Clone(h.records[:txid+1])
	fork.latest = State{position: h.states[txid].position, pages: slices.Clone(h.states[txid].pages)}
	return fork
}

// GetHead returns the latest position.
func (h *History) GetHead() chain.Position { return h.latest.position }

// GetState returns the state after txid.
func (h *History) GetState(txid chain.Txid) State { return h.states[txid] }

// ListRecords returns the records after txid after, up to through.
func (h *History) ListRecords(after, through chain.Txid) []chain.Record {
	return slices.Concat(h.records[after+1 : through+1]...)
}

// ReadRecords yields the result of ListRecords.
func (h *History) ReadRecords(after, through chain.Txid) chain.Records {
	return parallel.FromSlice(h.ListRecords(after, through))
}

// CommitRandom commits count transactions that update, grow and shrink the database.
func (h *History) CommitRandom(count int) {
	for range count {
		pageCount := len(h.latest.pages)
		if h.random.IntN(4) == 0 {
			pageCount = max(1, pageCount+h.random.IntN(41)-20)
		}
		h.Commit(pageCount, 1, 1+h.random.IntN(pageCount), 1+h.random.IntN(pageCount))
	}
}

// Commit resizes the database to pageCount pages and edits a few bytes of each of the 1-based editedPages.
func (h *History) Commit(pageCount int, editedPages ...int) {
	h.commitPages(pageCount, min(pageCount, len(h.latest.pages)), editedPages)
}

// CommitRewrite replaces every page, as VACUUM does.
func (h *History) CommitRewrite(pageCount int) { h.commitPages(pageCount, 0, nil) }

func (h *History) commitPages(pageCount, keptPageCount int, changed []int) {
	pageSize, position := h.latest.PageSize(), &h.latest.position
	position.Txid, position.PageCount = position.Txid+1, uint32(pageCount)
	position.Time += chain.Time(h.random.IntN(3)) * chain.Time(time.Millisecond) // A third of the commits share a time.
	var truncated chain.Checksum
	for index := pageCount; index < len(h.latest.pages); index++ {
		truncated = truncated.Add(chain.HashPage(uint32(index+1), h.latest.pages[index]))
	}
	position.Checksum = position.Checksum.Sub(truncated)
	h.latest.pages = h.latest.pages[:min(pageCount, len(h.latest.pages))]
	h.latest.pages = append(h.latest.pages, make([][]byte, pageCount-len(h.latest.pages))...)
	for page := keptPageCount + 1; page <= pageCount; page++ {
		changed = append(changed, page)
	}
	slices.Sort(changed)

	empty := chain.Record{
		Position: chain.Position{Txid: position.Txid, PageCount: position.PageCount}, HasHashes: !h.OmitHashes,
	}
	parts, partSize := []chain.Record{empty}, 0
	for _, page := range slices.Compact(changed) {
		if partSize >= chain.RecordPatchLimit {
			empty.Part++
			parts, partSize = append(parts, empty), 0
		}
		last, change := &parts[len(parts)-1], h.changePage(uint32(page), pageSize, page > keptPageCount)
		last.Patches, partSize = append(last.Patches, change), partSize+len(change.Data)
	}
	final := &parts[len(parts)-1]
	if final.Position, final.Final = *position, true; final.HasHashes {
		final.TruncatedHash = truncated.Lo
		if describe := h.DescribeCommit; describe != nil {
			final.Summary = describe(position.Txid)
		} else {
			final.Summary = describeCommit(position.Txid)
		}
	}
	h.recordTransaction(parts)
}

// describeCommit leaves every seventh commit without a summary.
func describeCommit(txid chain.Txid) chain.Summary {
	if txid%7 == 0 {
		return chain.Summary{}
	}
	tables := []commitlog.Table{{Name: "rows", RowCounts: commitlog.RowCounts{Updated: uint64(txid % 5)}}}
	return chain.Summary{Changes: commitlog.Changes{HasRowCounts: true, Tables: tables}.Encode(), PageCount: uint32(txid % 3)}
}

// changePage fills a page if isRewritten is set, or else inserts text into it, and returns the patch.
func (h *History) changePage(page uint32, pageSize int, isRewritten bool) chain.PagePatch {
	previous, position := h.latest.pages[page-1], &h.latest.position
	var previousHash chain.Checksum
	if previous != nil {
		previousHash = chain.HashPage(page, previous)
	}
	var current []byte
	if isRewritten {
		current = h.generateText(pageSize)
	} else {
		inserted := h.generateText(16 + h.random.IntN(160))
		offset := h.random.IntN(pageSize - len(inserted))
		current = slices.Concat(previous[:offset], inserted, previous[offset:pageSize-len(inserted)])
	}
	hashDelta := chain.HashPage(page, current).Sub(previousHash)
	h.latest.pages[page-1], position.Checksum = current, position.Checksum.Add(hashDelta)
	if isRewritten || (h.ImageInterval != 0 && position.Txid%h.ImageInterval == 0) {
		previous = nil
	}
	change := chain.PagePatch{Page: page, Data: h.encoder.Encode(nil, previous, current)}
	if !h.OmitHashes {
		if change.HashDelta = hashDelta.Lo; patch.IgnoresPrevious(change.Data) {
			change.PreviousHash = previousHash.Lo
		}
	}
	return change
}

func (h *History) recordTransaction(parts []chain.Record) {
	state := h.latest
	if !h.DiscardStates {
		state.pages = slices.Clone(state.pages)
	}
	h.states, h.records = append(h.states, state), append(h.records, parts)
}

func (h *History) generateText(size int) []byte {
	text := make([]byte, 0, size+16)
	for len(text) < size {
		text = fmt.Appendf(text, "%x ", (h.words.Uint64()+1)*0x9e3779b97f4a7c15>>40)
	}
	return text[:size]
}

// CollectRecords returns a deep copy of what records yields before its first error.
func CollectRecords(records chain.Records) ([]chain.Record, error) {
	var collected []chain.Record
	for record, err := range records {
		if err != nil {
			return collected, err
		}
		record.Patches = slices.Clone(record.Patches)
		for index := range record.Patches {
			record.Patches[index].Data = bytes.Clone(record.Patches[index].Data)
		}
		collected = append(collected, record)
	}
	return collected, nil
}

// RemoveHashes returns a copy of records as a layer yields them.
func RemoveHashes(records []chain.Record) []chain.Record {
	records = slices.Clone(records)
	for index := range records {
		record := &records[index]
		record.HasHashes, record.TruncatedHash, record.Patches = false, 0, slices.Clone(record.Patches)
		for patchIndex, change := range record.Patches {
			record.Patches[patchIndex] = chain.PagePatch{Page: change.Page, Data: change.Data}
		}
	}
	return records
}
