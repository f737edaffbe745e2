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
		Time:      Time(d.ReadUvarint()),
		PageCount: d.ReadUvarint32(),
		Checksum:  d.ReadChecksum(),
	}
}

// AppendPosition appends txid, time and page count as varints, then the checksum.
func AppendPosition(buffer []byte, position Position) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(position.Txid))
	buffer = binary.AppendUvarint(buffer, uint64(position.Time))
	buffer = binary.AppendUvarint(buffer, uint64(position.PageCount))
	return position.Checksum.Append(buffer)
}
