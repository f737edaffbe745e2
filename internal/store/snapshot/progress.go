package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
)

const progressMagic = "BSNP\x01" // The last byte is the version.

// confirmedChunk is a chunk that the store has confirmed.
type confirmedChunk struct {
	index  int
	object chain.ObjectRef
	// pageSum is the chunk's share of the database checksum.
	pageSum chain.Checksum
	// blocks is not recorded in the progress file.
	blocks []blockEntry
}

// progressFile is an append-only local record of confirmed chunks. Losing it
// only repeats uploads, so its failures are logged and never fail a snapshot.
type progressFile struct {
	file vfs.File // nil if progress is not recorded
	// identity is covered by each entry's checksum, so that entries of another snapshot are invalid.
	identity chain.Checksum
}

// openProgress opens the file at path and returns its valid entries. It removes the others.
func openProgress(files vfs.FS, path string, identity chain.Checksum) (*progressFile, []confirmedChunk) {
	progress := &progressFile{identity: identity}
	if path == "" {
		return progress, nil
	}
	chunks, err := progress.loadEntries(files, path)
	logProgressError(err)
	return progress, chunks
}

func (p *progressFile) loadEntries(files vfs.FS, path string) (chunks []confirmedChunk, err error) {
	if p.file, err = files.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND); err != nil {
		return nil, err
	}
	data, err := io.ReadAll(p.file)
	chunks, validSize := decodeProgress(data, p.identity)
	return chunks, errors.Join(err, p.file.Truncate(int64(validSize)))
}

func (p *progressFile) recordChunk(chunk confirmedChunk) {
	if p.file != nil {
		_, err := p.file.Write(encodeProgressEntry(chunk, p.identity))
		logProgressError(err)
	}
}

func (p *progressFile) discardEntries() {
	if p.file != nil {
		logProgressError(p.file.Truncate(0))
	}
}

func (p *progressFile) closeFile() {
	if p.file != nil {
		logProgressError(p.file.Close())
	}
}

func logProgressError(err error) {
	if err != nil {
		slog.Warn("snapshot progress file failed; a restart will upload chunks again", "error", err)
	}
}

func computeIdentity(keyPrefix string, position chain.Position, pageSize int, chunkPageCount uint32) chain.Checksum {
	return chain.HashBytes(chain.AppendPosition(fmt.Appendf(nil, "%s %d %d ", keyPrefix, pageSize, chunkPageCount), position))
}

func encodeProgressEntry(chunk confirmedChunk, identity chain.Checksum) []byte {
	entry := binary.AppendUvarint([]byte(progressMagic), uint64(chunk.index))
	entry = chunk.pageSum.Append(appendObjectRef(entry, chunk.object))
	return chain.HashBytes(entry).Add(identity).Append(entry)
}

// decodeProgress returns the entries in the longest valid prefix of data, and that prefix's size.
func decodeProgress(data []byte, identity chain.Checksum) (chunks []confirmedChunk, validSize int) {
	for decoder := chain.NewDecoder(data); string(decoder.ReadBytes(len(progressMagic))) == progressMagic; {
		chunk := confirmedChunk{index: int(decoder.ReadUvarint32()), object: readObjectRef(decoder), pageSum: decoder.ReadChecksum()}
		expected := chain.HashBytes(data[validSize : len(data)-decoder.Len()]).Add(identity)
		if decoder.ReadChecksum() != expected || decoder.Err() != nil {
			break
		}
		chunks, validSize = append(chunks, chunk), len(data)-decoder.Len()
	}
	return chunks, validSize
}
