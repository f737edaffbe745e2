package chain

import (
	"encoding/binary"
	"errors"
	"math"
)

// ErrMalformed reports binary input that ends early or holds an out-of-range value.
var ErrMalformed = errors.New("truncated or malformed encoding")

// Decoder reads binary fields. After the first failure every read returns a
// zero value and Err returns ErrMalformed.
type Decoder struct {
	data   []byte
	failed bool
}

// NewDecoder returns a Decoder over data.
func NewDecoder(data []byte) *Decoder { return &Decoder{data: data} }

// Err returns ErrMalformed if any read failed.
func (d *Decoder) Err() error {
	if d.failed {
		return ErrMalformed
	}
	return nil
}

// Fail marks the input as malformed.
func (d *Decoder) Fail() { d.data, d.failed = nil, true }

// Len returns the number of unread bytes.
func (d *Decoder) Len() int { return len(d.data) }

// IsComplete reports whether every read succeeded and no input remains.
func (d *Decoder) IsComplete() bool { return !d.failed && len(d.data) == 0 }

// ReadUvarint reads an unsigned varint.
func (d *Decoder) ReadUvarint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.Fail()
		return 0
	}
	d.data = d.data[size:]
	return value
}

// ReadVarint reads a signed varint.
func (d *Decoder) ReadVarint() int64 {
	zigzag := d.ReadUvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// ReadUint64 reads 8 big-endian bytes.
func (d *Decoder) ReadUint64() uint64 {
	raw := d.ReadBytes(8)
	if d.failed {
		return 0
	}
	return binary.BigEndian.Uint64(raw)
}

// ReadUvarint32 reads an unsigned varint that must fit 32 bits.
func (d *Decoder) ReadUvarint32() uint32 {
	value := d.ReadUvarint()
	if value > math.MaxUint32 {
		d.Fail()
		return 0
	}
	return uint32(value)
}

// ReadCount reads an element count and checks that the unread input can hold
// that many elements of minElementSize bytes, which bounds allocation.
func (d *Decoder) ReadCount(minElementSize int) int {
	count := d.ReadUvarint()
	if count > uint64(len(d.data)/minElementSize) {
		d.Fail()
		return 0
	}
	return int(count)
}

// ReadBytes returns the next size bytes without copying them.
func (d *Decoder) ReadBytes(size int) []byte {
	if size < 0 || size > len(d.data) {
		d.Fail()
		return nil
	}
	value := d.data[:size:size]
	d.data = d.data[size:]
	return value
}

// ReadString reads what AppendString wrote.
func (d *Decoder) ReadString() string { return string(d.ReadBytes(d.ReadCount(1))) }

// ReadTime reads a Time that is stored as an unsigned varint.
func (d *Decoder) ReadTime() Time { return Time(d.ReadUvarint()) }

// ReadTenantID reads the bytes of a TenantID.
func (d *Decoder) ReadTenantID() (id TenantID) {
	copy(id[:], d.ReadBytes(len(id)))
	return id
}

// ReadChecksum reads a Checksum.
func (d *Decoder) ReadChecksum() Checksum {
	raw := d.ReadBytes(ChecksumSize)
	if d.failed {
		return Checksum{}
	}
	return DecodeChecksum(raw)
}

// ReadPosition reads what AppendPosition wrote.
func (d *Decoder) ReadPosition() Position {
	return Position{
		Txid:      Txid(d.ReadUvarint()),
		Time:      d.ReadTime(),
		PageCount: d.ReadUvarint32(),
		Checksum:  d.ReadChecksum(),
	}
}
