package searchindex

import (
	"bytes"
	"slices"

	"github.com/ncruces/go-sqlite3"
	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const (
	// maxPhraseBytes bounds the memory of a search, which reads a page of each segment for each token.
	maxPhraseBytes = 512
	// maxProbeCount bounds the searches of HasSameText.
	maxProbeCount = 1000
)

// HasSameText reports whether t has the token counts and the phrases that scratch has under each of rowIDs. It
// does not read the whole index, and so misses surplus terms. It returns false if it cannot tell by a few searches.
func (t *Table) HasSameText(scratch *Table, rowIDs []int64) bool {
	detail, _ := t.module.FindOption("detail")
	suffixes := t.module.ListShadowSuffixes()
	if detail != "" && detail != "full" || !slices.Contains(suffixes, "docsize") || slices.Contains(suffixes, "content") || len(rowIDs) > maxProbeCount {
		return false
	}
	remainingCount := maxProbeCount
	for _, id := range rowIDs {
		rowID := engine.Value{Type: engine.Integer, Integer: id}
		if !bytes.Equal(t.readTokenCounts(rowID), scratch.readTokenCounts(rowID)) {
			return false
		}
		for _, column := range t.Columns {
			phrases, isSplit := splitPhrases(t.queryBytes("SELECT CAST("+column+" AS TEXT) FROM "+scratch.GetName()+" WHERE rowid = ?", rowID))
			if remainingCount -= len(phrases); !isSplit || remainingCount < 0 || slices.ContainsFunc(phrases, func(phrase engine.Value) bool {
				return t.hasPhrase(column, rowID, phrase) != scratch.hasPhrase(column, rowID, phrase)
			}) {
				return false
			}
		}
	}
	return true
}

func (t *Table) queryBytes(sql string, arguments ...engine.Value) (value []byte) {
	t.query(sql, func(row []engine.Value) { value = bytes.Clone(row[0].Bytes) }, arguments...)
	return value
}

func (t *Table) readTokenCounts(rowID engine.Value) []byte {
	return t.queryBytes("SELECT sz FROM "+t.database+"."+sqlite3.QuoteIdentifier(t.name+"_docsize")+" WHERE id = ?", rowID)
}

func (t *Table) hasPhrase(column string, rowID, phrase engine.Value) bool {
	return len(t.queryBytes("SELECT 'found' FROM "+t.GetName()+" WHERE "+column+" MATCH ? AND rowid = ?", phrase, rowID)) > 0
}

// splitPhrases returns queries for the parts of text, which it splits at spaces. isSplit is false if it has too few, or a NUL.
func splitPhrases(text []byte) (phrases []engine.Value, isSplit bool) {
	for len(text) > 0 {
		length := len(text)
		if length > maxPhraseBytes {
			length = bytes.LastIndexByte(text[:maxPhraseBytes], ' ')
		}
		if length <= 0 || bytes.IndexByte(text[:length], 0) >= 0 {
			return nil, false
		}
		phrases = append(phrases, engine.Value{Type: engine.Text, Bytes: []byte(sqlite3.QuoteIdentifier(string(text[:length])))})
		text = text[length:]
	}
	return phrases, true
}

// HashSegments returns a hash of the stored form of t, an FTS5 table. Two states with equal hashes have equal entries.
// It reads the whole index, but decodes none of it.
func (t *Table) HashSegments() uint64 {
	var buffer []byte
	hasher := xxh3.New()
	t.query("SELECT id, block FROM "+t.database+"."+sqlite3.QuoteIdentifier(t.name+"_data")+" ORDER BY id", func(row []engine.Value) {
		buffer = appendValues(buffer[:0], row)
		_, _ = hasher.Write(buffer) // It has no error.
	})
	return hasher.Sum64()
}
