package block

import (
	"encoding/binary"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
)

const (
	skippableFrameMagic      = 0x184d2a50
	skippableFrameHeaderSize = 8
)

// AppendAttachment appends a block with an empty payload that carries data in a skippable zstd frame.
// A reader that concatenates the payloads of neighbouring blocks need not know its kind.
func AppendAttachment(dst []byte, header Header, data []byte) []byte {
	start := len(dst)
	dst = binary.LittleEndian.AppendUint32(appendHeader(dst, header, columnVersion), skippableFrameMagic)
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(data)))
	return finishBlock(append(dst, data...), start, 0)
}

// GetAttachment returns the data of AppendAttachment, which aliases the parsed bytes.
func (b Block) GetAttachment() ([]byte, error) {
	if len(b.payload) < skippableFrameHeaderSize || binary.LittleEndian.Uint32(b.payload) != skippableFrameMagic {
		return nil, fmt.Errorf("%s block has no attachment: %w", b.Kind, chain.ErrMalformed)
	}
	return b.payload[skippableFrameHeaderSize:], nil
}
