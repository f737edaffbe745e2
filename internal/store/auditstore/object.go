// Package auditstore keeps the audit records of all nodes in the object store.
//
// Nodes upload batches to level 0, and a merge rewrites many objects as one of the next level.
// A record may be in any number of objects, so neither needs agreement: readers drop duplicates.
package auditstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// maxRecordBytes is the size of an object's uncompressed records above which the next object starts.
	maxRecordBytes = 4 << 20
	// maxBodyBytes also covers the Header.
	maxBodyBytes = 8 * maxRecordBytes
	termBytes    = 4
	nameFormat   = "%019d-%019d-%d-%d-%s"
)

var objectFormat = chain.Format{Name: "audit object", Magic: "BBAU", Version: 1}

// Store is one log of records. Kind has the pattern PREFIX/*/*, and the rule layout.DeleteMergedOrExpired.
type Store struct {
	objectstore.Store
	Kind *layout.Kind
}

// position orders the records.
type position struct {
	time chain.Time
	id   string
}

func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.time, other.time), strings.Compare(p.id, other.id))
}

// entry is a record and its line of JSON, which a merge copies with any unknown field.
type entry struct {
	record adminapi.AuditRecord
	line   []byte
}

func decodeEntry(line []byte) (entry, error) {
	decoded := entry{line: line}
	if err := json.Unmarshal(line, &decoded.record); err != nil {
		return decoded, fmt.Errorf("audit record: %w: %w", err, chain.ErrMalformed)
	}
	return decoded, nil
}

func (e entry) getPosition() position { return position{chain.TimeOf(e.record.Time), e.record.ID} }

// sortEntries also drops duplicates.
func sortEntries(entries []entry) []entry {
	slices.SortFunc(entries, func(a, b entry) int { return a.getPosition().compare(b.getPosition()) })
	return slices.CompactFunc(entries, func(a, b entry) bool { return a.getPosition() == b.getPosition() })
}

// object is what the key of an object states.
type object struct {
	key                     string
	level                   int
	firstTime, lastTime     chain.Time
	indexBytes, recordBytes int
}

// listObjects returns the objects under prefix whose key follows startAfter. Keys sort by level, which is the
// direction in which a merge moves records, so a listing has a record even if a merge runs beside it.
func listObjects(ctx context.Context, store Store, prefix, startAfter string) (objects []object, _ error) {
	for listed, err := range store.List(ctx, prefix, startAfter) {
		if err != nil {
			return nil, fmt.Errorf("list the audit log: %w", err)
		}
		if parsed, isValid := store.parseKey(listed.Key); isValid {
			objects = append(objects, parsed)
		}
	}
	return objects, nil
}

func (store Store) parseKey(key string) (_ object, isValid bool) {
	parsed, random := object{key: key}, ""
	_, err := fmt.Sscanf(key, store.Kind.FormatKey("%d", "%d-%d-%d-%d-%s"),
		&parsed.level, &parsed.lastTime, &parsed.firstTime, &parsed.indexBytes, &parsed.recordBytes, &random)
	return parsed, err == nil && parsed.level >= 0 && parsed.level < levelCount && parsed.indexBytes > 0 && parsed.indexBytes <= maxBodyBytes
}

// Header is the first line of an object's body.
type Header struct {
	// KeepUntil is the end of the retention of the last record. Until then a mirror keeps an object that its source has lost.
	KeepUntil time.Time `json:"keep_until"`
	// Replaces has the keys of the objects whose every record is in this one.
	Replaces []string `json:"replaces,omitempty"`
}

// hashTerm returns the index term of a tenant name, holder or actor.
func hashTerm(text string) uint32 { return uint32(xxh3.HashString(text)) }

// encodeIndex returns an envelope with the sorted terms of entries.
func encodeIndex(entries []entry) []byte {
	var terms []uint32
	for _, next := range entries {
		terms = append(terms, hashTerm(next.record.Tenant), hashTerm(next.record.Holder), hashTerm(next.record.Actor))
	}
	slices.Sort(terms)
	index := objectFormat.EncodeHeader()
	for _, term := range slices.Compact(terms) {
		index = binary.BigEndian.AppendUint32(index, term)
	}
	return chain.AppendChecksum(index)
}

func hasTerm(terms []byte, text string) bool {
	term := hashTerm(text)
	_, found := sort.Find(len(terms)/termBytes, func(index int) int { return cmp.Compare(term, binary.BigEndian.Uint32(terms[index*termBytes:])) })
	return found
}

// putObject stores entries, which are sorted and not empty, under a new key.
func putObject(ctx context.Context, store Store, level int, entries []entry, retention time.Duration, replaces []string) (key string, _ error) {
	first, last := entries[0].getPosition(), entries[len(entries)-1].getPosition()
	body, err := json.Marshal(Header{KeepUntil: last.time.AsTime().Add(retention), Replaces: replaces})
	if err != nil {
		return "", err
	}
	headerBytes := len(body)
	for _, next := range entries {
		body = append(append(body, '\n'), next.line...)
	}
	index := encodeIndex(entries)
	key = store.Kind.FormatKey(level, fmt.Sprintf(nameFormat, int64(last.time), int64(first.time), len(index), len(body)-headerBytes, rand.Text()))
	// Like zstd.NewReader, this fails only for invalid options.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true))
	data := binary.BigEndian.AppendUint32(encoder.EncodeAll(body, index), uint32(len(index)))
	_, err = store.Put(ctx, key, chain.AppendChecksum(data), objectstore.PutOptions{})
	return key, err
}

// Content is a decoded object.
type Content struct {
	Header
	// Records are sorted by time and id.
	Records []json.RawMessage `json:"records"`
}

// Decode validates and parses an object.
func Decode(data []byte) (content Content, _ error) {
	payload, err := objectFormat.DecodeEnvelope(data)
	if err != nil {
		return content, err
	}
	end, start := len(payload)-termBytes, -1
	if end >= 0 {
		start = int(binary.BigEndian.Uint32(payload[end:])) - chain.FormatHeaderSize
	}
	if start < 0 || start > end {
		return content, fmt.Errorf("the index of an %s exceeds its %d bytes: %w", objectFormat.Name, len(data), chain.ErrMalformed)
	}
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxBodyBytes))
	defer decoder.Close()
	body, err := decoder.DecodeAll(payload[start:end], nil)
	header, records, _ := bytes.Cut(body, []byte("\n"))
	if err == nil {
		err = json.Unmarshal(header, &content.Header)
	}
	if err != nil {
		return content, fmt.Errorf("%s: %w: %w", objectFormat.Name, err, chain.ErrMalformed)
	}
	for line := range bytes.SplitSeq(records, []byte("\n")) {
		content.Records = append(content.Records, line)
	}
	return content, nil
}

// readObject returns the content and the stored bytes at key.
func readObject(ctx context.Context, store Store, key string) (content Content, _ []byte, _ error) {
	stored, err := objectstore.GetValidated(ctx, store, key, func(data []byte) (err error) {
		content, err = Decode(data)
		return err
	})
	return content, stored.Data, err
}

// Upload stores lines, each of which is an adminapi.AuditRecord as JSON. It may be repeated after an error.
func Upload(ctx context.Context, store Store, lines [][]byte, retention time.Duration) error {
	var entries []entry
	byteCount := 0
	for index, line := range lines {
		decoded, err := decodeEntry(line)
		if err != nil {
			return err
		}
		if entries, byteCount = append(entries, decoded), byteCount+len(line); byteCount >= maxRecordBytes || index == len(lines)-1 {
			if _, err := putObject(ctx, store, 0, sortEntries(entries), retention, nil); err != nil {
				return err
			}
			entries, byteCount = nil, 0
		}
	}
	return nil
}
