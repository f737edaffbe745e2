package register

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
)

// The layout of a copy is in the package comment.
const (
	magic         = "BBRG"
	formatVersion = 1
	headerSize    = 40
	checksumSize  = chain.ChecksumSize
	nonceSize     = 12
	saltSize      = 4
)

var (
	errTruncated = errors.New("register copy is truncated")
	// errAfterCreation accompanies errTruncated if no interrupted creation can have left the copy.
	errAfterCreation = errors.New("its header shows a revision after the first")
	// errFirstRevisionPrefix accompanies errTruncated if every byte is one that an interrupted creation leaves.
	errFirstRevisionPrefix = errors.New("it begins as a first revision")
)

// changeID identifies one Swap. The nonce distinguishes racing writers that
// propose equal data. The zero value stands for a register that does not exist.
type changeID struct {
	revision uint64
	nonce    [nonceSize]byte
}

// record is the content of one copy.
type record struct {
	changeID
	// salt makes a repaired copy differ from the bytes that were damaged. It is not part of the identity.
	salt [saltSize]byte
	data []byte
}

func newRecord(revision uint64, data []byte) record {
	result := record{changeID: changeID{revision: revision}, data: data}
	_, _ = rand.Read(result.nonce[:]) // crypto/rand.Read never fails.
	return result
}

func (r record) withNewSalt() record {
	_, _ = rand.Read(r.salt[:])
	return r
}

func (r record) encode() []byte {
	buffer := append(make([]byte, 0, headerSize+len(r.data)+checksumSize), magic...)
	buffer = binary.LittleEndian.AppendUint32(buffer, formatVersion)
	buffer = binary.LittleEndian.AppendUint64(buffer, r.revision)
	buffer = append(append(buffer, r.nonce[:]...), r.salt[:]...)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(len(r.data)))
	buffer = append(buffer, r.data...)
	return chain.AppendChecksum(buffer)
}

// newPlaceholder returns unique bytes that are neither a record nor a truncated one.
func newPlaceholder() []byte {
	return append(make([]byte, headerSize+checksumSize), rand.Text()...)
}

func newTruncationError(encoded []byte) error {
	if len(encoded) >= 16 && string(encoded[:len(magic)]) == magic && binary.LittleEndian.Uint64(encoded[8:]) > 1 {
		return fmt.Errorf("%w to %d bytes, and %w", errTruncated, len(encoded), errAfterCreation)
	}
	if header := (record{changeID: changeID{revision: 1}}).encode()[:16]; bytes.HasPrefix(header, encoded[:min(len(encoded), 16)]) {
		return fmt.Errorf("%w to %d bytes, and %w", errTruncated, len(encoded), errFirstRevisionPrefix)
	}
	return fmt.Errorf("%w to %d bytes", errTruncated, len(encoded))
}

func decodeRecord(encoded []byte) (record, error) {
	if len(encoded) < headerSize+checksumSize {
		return record{}, newTruncationError(encoded)
	}
	if string(encoded[:len(magic)]) != magic {
		return record{}, fmt.Errorf("magic number is %q, expected %q", encoded[:len(magic)], magic)
	}
	dataEnd := len(encoded) - checksumSize
	data, declaredSize := encoded[headerSize:dataEnd:dataEnd], binary.LittleEndian.Uint64(encoded[32:])
	intact := chain.HashBytes(encoded[:dataEnd]) == chain.DecodeChecksum(encoded[dataEnd:])
	version, revision := binary.LittleEndian.Uint32(encoded[4:]), binary.LittleEndian.Uint64(encoded[8:])
	switch {
	case !intact && uint64(len(data)) < declaredSize:
		return record{}, newTruncationError(encoded)
	case !intact:
		return record{}, errors.New("register checksum does not match")
	case version != formatVersion:
		return record{}, fmt.Errorf("unsupported register format version %d, expected %d: %w", version, formatVersion, chain.ErrUnsupportedVersion)
	case uint64(len(data)) != declaredSize || revision == 0:
		return record{}, fmt.Errorf("invalid register header: revision %d, size %d for %d data bytes", revision, declaredSize, len(data))
	}
	id := changeID{revision: revision, nonce: [nonceSize]byte(encoded[16:])}
	return record{changeID: id, salt: [saltSize]byte(encoded[16+nonceSize:]), data: data}, nil
}
