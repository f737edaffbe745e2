package pagestore

import (
	"encoding/binary"
	"errors"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
)

// The package comment describes these formats.
var (
	headerFormat   = chain.Format{Name: "page store", Magic: "BBPH", Version: 1}
	journalFormat  = chain.Format{Name: "checkpoint journal", Magic: "BBPJ", Version: 1}
	snapshotFormat = chain.Format{Name: "snapshot view", Magic: "BBPV", Version: 1}
	sparseFormat   = chain.Format{Name: "sparse state", Magic: "BBPS", Version: 1}
)

// headerSize is one disk sector, so power loss cannot tear the header.
const headerSize = 512

// header states what the database file holds.
type header struct {
	pageSize int
	position chain.Position
	// A journalSize above zero means that the database file reaches position
	// only once the journal, whose page hashes sum to journalSum, is applied.
	journalSize int64
	journalSum  chain.Checksum
}

// openEnvelope returns a decoder of the body of data. Any error but an unsupported version is ErrDamaged.
func openEnvelope(format chain.Format, data []byte) (*chain.Decoder, error) {
	body, err := format.DecodeEnvelope(data)
	if err != nil && !errors.Is(err, chain.ErrUnsupportedVersion) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return chain.NewDecoder(body), err
}

func encodeHeader(value header) []byte {
	data := binary.AppendUvarint(headerFormat.EncodeHeader(), uint64(value.pageSize))
	data = chain.AppendPosition(data, value.position)
	data = value.journalSum.Append(binary.AppendUvarint(data, uint64(value.journalSize)))
	return chain.AppendChecksum(append(data, make([]byte, headerSize-chain.ChecksumSize-len(data))...))
}

func decodeHeader(data []byte) (header, error) {
	decoder, err := openEnvelope(headerFormat, data)
	if err != nil {
		return header{}, err
	}
	value := header{
		pageSize:    int(decoder.ReadUvarint32()),
		position:    decoder.ReadPosition(),
		journalSize: int64(decoder.ReadUvarint()),
		journalSum:  decoder.ReadChecksum(),
	}
	if decoder.Err() != nil || !chain.IsValidPageSize(value.pageSize) || value.journalSize < 0 {
		return header{}, fmt.Errorf("%w: %w", ErrDamaged, chain.ErrMalformed)
	}
	return value, nil
}

func readHeader(hashes vfs.File) (header, error) {
	data := make([]byte, headerSize)
	if err := readStored(hashes, data, 0); err != nil {
		return header{}, err
	}
	value, err := decodeHeader(data)
	if err != nil {
		return header{}, fmt.Errorf("header of %s: %w", hashes.Name(), err)
	}
	return value, nil
}

// writeHeader durably replaces the header.
func writeHeader(hashes vfs.File, value header) error {
	if _, err := hashes.WriteAt(encodeHeader(value), 0); err != nil {
		return err
	}
	return hashes.Sync()
}

// snapshotState is the stored form of a snapshot view.
type snapshotState struct {
	position chain.Position
	// undoPages lists the view's undo images, which suffice while the database
	// file is at or before coveredTxid.
	undoPages   pageSet
	coveredTxid chain.Txid
}

func encodeSnapshotState(value snapshotState) []byte {
	data := chain.AppendPosition(snapshotFormat.EncodeHeader(), value.position)
	data = chain.AppendUvarints(data, uint64(value.coveredTxid), uint64(len(value.undoPages)))
	return chain.AppendChecksum(chain.AppendUvarints(data, value.undoPages...))
}

func decodeSnapshotState(data []byte) (snapshotState, error) {
	decoder, err := openEnvelope(snapshotFormat, data)
	if err != nil {
		return snapshotState{}, err
	}
	value := snapshotState{position: decoder.ReadPosition(), coveredTxid: chain.Txid(decoder.ReadUvarint())}
	value.undoPages = make(pageSet, decoder.ReadCount(1))
	for index := range value.undoPages {
		value.undoPages[index] = decoder.ReadUvarint()
	}
	if !decoder.IsComplete() {
		return snapshotState{}, fmt.Errorf("%w: %w", ErrDamaged, chain.ErrMalformed)
	}
	return value, nil
}

// sparseState is the stored description of a database file's absent pages. No checkpoint changes it.
type sparseState struct {
	base        chain.Position
	absentPages pageSet
	// absentSum is the sum of the hashes of absentPages: the checksum of base minus the hashes of the kept pages.
	absentSum chain.Checksum
}

func encodeSparseState(value sparseState) []byte {
	var runs []uint64 // pairs of a word and its repeat count
	for index, word := range value.absentPages {
		if index == 0 || word != value.absentPages[index-1] {
			runs = append(runs, word, 0)
		}
		runs[len(runs)-1]++
	}
	data := value.absentSum.Append(chain.AppendPosition(sparseFormat.EncodeHeader(), value.base))
	return chain.AppendChecksum(chain.AppendUvarints(binary.AppendUvarint(data, uint64(len(runs)/2)), runs...))
}

func decodeSparseState(data []byte) (sparseState, error) {
	decoder, err := openEnvelope(sparseFormat, data)
	if err != nil {
		return sparseState{}, err
	}
	errMalformed := fmt.Errorf("%w: %s: %w", ErrDamaged, sparseFormat.Name, chain.ErrMalformed)
	value := sparseState{base: decoder.ReadPosition(), absentSum: decoder.ReadChecksum()}
	value.absentPages = make(pageSet, value.base.PageCount/groupSize+1)
	remaining := value.absentPages
	for range decoder.ReadCount(2) {
		word, repeatCount := decoder.ReadUvarint(), decoder.ReadUvarint()
		if repeatCount > uint64(len(remaining)) {
			return sparseState{}, errMalformed
		}
		for index := range repeatCount {
			remaining[index] = word
		}
		remaining = remaining[repeatCount:]
	}
	if !decoder.IsComplete() || len(remaining) > 0 {
		return sparseState{}, errMalformed
	}
	return value, nil
}
