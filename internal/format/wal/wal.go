// Package wal encodes and decodes the write-ahead log and the wal-index of stock SQLite,
// as https://sqlite.org/fileformat2.html and https://sqlite.org/walformat.html define them.
package wal

import (
	"encoding/binary"

	"bilberry.dev/bilberry/internal/base/chain"
)

// Sizes in bytes.
const (
	HeaderSize      = 32
	FrameHeaderSize = 24
)

const (
	// The lowest bit of the magic number selects big-endian checksums.
	magicNumber   = 0x377f0682
	formatVersion = 3007000
)

// Checksum is SQLite's cumulative checksum. That of a frame covers the header and every earlier frame.
type Checksum [2]uint32

// Extend returns the checksum after data, whose length is a multiple of 8.
func (c Checksum) Extend(data []byte, isBigEndian bool) Checksum {
	first, second := c[0], c[1]
	if isBigEndian {
		for ; len(data) >= 8; data = data[8:] {
			first += binary.BigEndian.Uint32(data) + second
			second += binary.BigEndian.Uint32(data[4:]) + first
		}
	}
	for ; len(data) >= 8; data = data[8:] {
		first += binary.LittleEndian.Uint32(data) + second
		second += binary.LittleEndian.Uint32(data[4:]) + first
	}
	return Checksum{first, second}
}

func decodeChecksum(data []byte, order binary.ByteOrder) Checksum {
	return Checksum{order.Uint32(data), order.Uint32(data[4:])}
}

func (c Checksum) appendTo(buffer []byte, order binary.AppendByteOrder) []byte {
	return order.AppendUint32(order.AppendUint32(buffer, c[0]), c[1])
}

// Header starts a WAL file. SQLite rewrites it with another Salt whenever it restarts the WAL.
type Header struct {
	IsBigEndian bool
	PageSize    int
	Salt        uint64
	Checksum    Checksum
}

// DecodeHeader reports false for bytes that SQLite treats as an empty WAL.
func DecodeHeader(data []byte) (_ Header, isValid bool) {
	if len(data) < HeaderSize {
		return Header{}, false
	}
	order := binary.BigEndian
	header := Header{
		IsBigEndian: data[3]&1 == 1, PageSize: int(order.Uint32(data[8:])),
		Salt: order.Uint64(data[16:]), Checksum: decodeChecksum(data[24:], order),
	}
	if order.Uint32(data)&^1 != magicNumber || order.Uint32(data[4:]) != formatVersion ||
		!chain.IsValidPageSize(header.PageSize) || (Checksum{}).Extend(data[:24], header.IsBigEndian) != header.Checksum {
		return Header{}, false
	}
	return header, true
}

// EncodeHeader returns the header of a new WAL, which has little-endian checksums.
func EncodeHeader(pageSize int, salt uint64) (Header, []byte) {
	order := binary.BigEndian
	var data []byte
	for _, field := range []uint32{magicNumber, formatVersion, uint32(pageSize), 0} {
		data = order.AppendUint32(data, field)
	}
	data = order.AppendUint64(data, salt)
	header := Header{PageSize: pageSize, Salt: salt, Checksum: Checksum{}.Extend(data, false)}
	return header, header.Checksum.appendTo(data, order)
}

// GetFrameOffset returns the file offset of the frame with the 1-based number.
func GetFrameOffset(number uint32, pageSize int) int64 {
	return HeaderSize + (int64(number)-1)*int64(FrameHeaderSize+pageSize)
}

// Frame is a frame header followed by a page image.
type Frame []byte

// GetPage returns the number of the frame's page.
func (f Frame) GetPage() uint32 { return binary.BigEndian.Uint32(f) }

// GetPageCount returns the database's size in pages if the frame ends a transaction, and otherwise 0.
func (f Frame) GetPageCount() uint32 { return binary.BigEndian.Uint32(f[4:]) }

// GetChecksum returns the stored checksum.
func (f Frame) GetChecksum() Checksum { return decodeChecksum(f[16:], binary.BigEndian) }

// GetImage returns the page image.
func (f Frame) GetImage() []byte { return f[FrameHeaderSize:] }

// IsValid reports whether recovery accepts f after the frame, or the header, that has the checksum previous.
func (f Frame) IsValid(header Header, previous Checksum) bool {
	return f.GetPage() != 0 && binary.BigEndian.Uint64(f[8:]) == header.Salt &&
		f.GetChecksum() == previous.Extend(f[:8], header.IsBigEndian).Extend(f.GetImage(), header.IsBigEndian)
}

// EncodeFrame returns the frame that follows the one with the checksum previous.
func EncodeFrame(header Header, previous Checksum, page, pageCount uint32, image []byte) Frame {
	order := binary.BigEndian
	data := order.AppendUint32(order.AppendUint32(nil, page), pageCount)
	checksum := previous.Extend(data, header.IsBigEndian).Extend(image, header.IsBigEndian)
	return append(checksum.appendTo(order.AppendUint64(data, header.Salt), order), image...)
}
