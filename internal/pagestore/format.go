package pagestore

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"bilberry.dev/bilberry/internal/chain"
)

// docs/format/page-store.md describes these formats.
const (
	headerMagic   = "BBPH"
	journalMagic  = "BBPJ"
	snapshotMagic = "BBPV"
	formatVersion = 1

	// headerSize is one disk sector, so power loss cannot tear the header.
	headerSize = 512
)

// header states what the database file holds.
type header struct {
	pageSize int
	position chain.Position
	// A journalSize above zero means that the database file reaches position
	// only once the journal, whose page hashes sum to journalSum, is applied.
	journalSize int64
	journalSum  chain.Checksum
}

func encodePrefix(magic string) []byte { return append([]byte(magic), formatVersion) }

func appendChecksum(data []byte) []byte { return chain.HashBytes(data).Append(data) }

// openEnvelope checks the magic number, trailing checksum and version of data,
// and returns a decoder of the bytes between them.
func openEnvelope(magic string, data []byte) (*chain.Decoder, error) {
	end := len(data) - chain.ChecksumSize
	if end <= len(magic) || !bytes.HasPrefix(data, []byte(magic)) || chain.HashBytes(data[:end]) != chain.DecodeChecksum(data[end:]) {
		return nil, fmt.Errorf("%w: wrong magic number or checksum", ErrDamaged)
	}
	if version := data[len(magic)]; version != formatVersion {
		return nil, fmt.Errorf("unsupported page store format version %d, expected %d", version, formatVersion)
	}
	return chain.NewDecoder(data[len(magic)+1 : end]), nil
}

func encodeHeader(value header) []byte {
	data := binary.AppendUvarint(encodePrefix(headerMagic), uint64(value.pageSize))
	data = chain.AppendPosition(data, value.position)
	data = value.journalSum.Append(binary.AppendUvarint(data, uint64(value.journalSize)))
	return appendChecksum(append(data, make([]byte, headerSize-chain.ChecksumSize-len(data))...))
}

func decodeHeader(data []byte) (header, error) {
	decoder, err := openEnvelope(headerMagic, data)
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

func readHeader(hashes file) (header, error) {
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
func writeHeader(hashes file, value header) error {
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
	data := chain.AppendPosition(encodePrefix(snapshotMagic), value.position)
	data = binary.AppendUvarint(data, uint64(value.coveredTxid))
	data = binary.AppendUvarint(data, uint64(len(value.undoPages)))
	for _, word := range value.undoPages {
		data = binary.AppendUvarint(data, word)
	}
	return appendChecksum(data)
}

func decodeSnapshotState(data []byte) (snapshotState, error) {
	decoder, err := openEnvelope(snapshotMagic, data)
	if err != nil {
		return snapshotState{}, err
	}
	value := snapshotState{position: decoder.ReadPosition(), coveredTxid: chain.Txid(decoder.ReadUvarint())}
	value.undoPages = make(pageSet, decoder.ReadCount(1))
	for index := range value.undoPages {
		value.undoPages[index] = decoder.ReadUvarint()
	}
	if decoder.Err() != nil || decoder.Len() > 0 {
		return snapshotState{}, fmt.Errorf("%w: %w", ErrDamaged, chain.ErrMalformed)
	}
	return value, nil
}
