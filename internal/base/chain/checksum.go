package chain

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// ChecksumSize is the encoded size of a Checksum in bytes.
const ChecksumSize = 16

// Checksum is a 128-bit hash. The database checksum is the sum, modulo 2^128,
// of HashPage over every page of the file, the lock-byte page included.
type Checksum struct{ Hi, Lo uint64 }

// HashPage returns xxh3-128 of page, seeded with its 1-based pageNumber.
func HashPage(pageNumber uint32, page []byte) Checksum {
	return Checksum(xxh3.Hash128Seed(page, uint64(pageNumber)))
}

// SumPages returns the sum of HashPage over consecutive pages from firstPage.
func SumPages(firstPage uint32, pages []byte, pageSize int) Checksum {
	var sum Checksum
	for offset := 0; offset < len(pages); offset += pageSize {
		sum = sum.Add(HashPage(firstPage+uint32(offset/pageSize), pages[offset:offset+pageSize]))
	}
	return sum
}

// HashBytes returns xxh3-128 of data.
func HashBytes(data []byte) Checksum { return Checksum(xxh3.Hash128(data)) }

// Add returns c + other modulo 2^128.
func (c Checksum) Add(other Checksum) Checksum {
	lo, carry := bits.Add64(c.Lo, other.Lo, 0)
	return Checksum{Hi: c.Hi + other.Hi + carry, Lo: lo}
}

// Sub returns c - other modulo 2^128.
func (c Checksum) Sub(other Checksum) Checksum {
	lo, borrow := bits.Sub64(c.Lo, other.Lo, 0)
	return Checksum{Hi: c.Hi - other.Hi - borrow, Lo: lo}
}

// Append appends the ChecksumSize big-endian bytes of c to buffer.
func (c Checksum) Append(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, c.Hi), c.Lo)
}

// DecodeChecksum reads the first ChecksumSize bytes of data.
func DecodeChecksum(data []byte) Checksum {
	return Checksum{Hi: binary.BigEndian.Uint64(data), Lo: binary.BigEndian.Uint64(data[8:])}
}

// String returns 32 hexadecimal digits.
func (c Checksum) String() string { return hex.EncodeToString(c.Append(nil)) }

// MarshalText implements encoding.TextMarshaler.
func (c Checksum) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Checksum) UnmarshalText(text []byte) error {
	var raw [ChecksumSize]byte
	if err := decodeHex(raw[:], text, "checksum"); err != nil {
		return err
	}
	*c = DecodeChecksum(raw[:])
	return nil
}

// ObjectRef references an immutable object. Checksum is HashBytes of its content.
type ObjectRef struct {
	Key      string   `json:"key"`
	Size     int64    `json:"size"`
	Checksum Checksum `json:"checksum"`
}

// NewObjectRef returns the reference to content stored at key.
func NewObjectRef(key string, content []byte) ObjectRef {
	return ObjectRef{Key: key, Size: int64(len(content)), Checksum: HashBytes(content)}
}

// CheckContent returns an error unless content has the size and checksum of r.
func (r ObjectRef) CheckContent(content []byte) error {
	if int64(len(content)) != r.Size {
		return fmt.Errorf("size is %d bytes, expected %d", len(content), r.Size)
	}
	if checksum := HashBytes(content); checksum != r.Checksum {
		return fmt.Errorf("checksum is %s, expected %s", checksum, r.Checksum)
	}
	return nil
}
