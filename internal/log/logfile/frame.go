package logfile

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"
)

// A frame is the payload size (4 bytes), xxh3-64 of the payload seeded with the
// frame's log offset (8 bytes), and the payload. Integers are big-endian.
const frameHeaderSize = 12

// MaxPayloadSize is the largest payload of one frame in bytes.
const MaxPayloadSize = 512 << 10

// ErrCorruptFrame reports that the frame of an offset is damaged or missing.
var ErrCorruptFrame = errors.New("corrupt log frame")

func appendFrame(buffer []byte, offset uint64, payload []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(payload)))
	buffer = binary.BigEndian.AppendUint64(buffer, xxh3.HashSeed(payload, offset))
	return append(buffer, payload...)
}

// measureFrame returns the size of the first frame of frames, or 0 if it is incomplete.
func measureFrame(frames []byte) int {
	if len(frames) < frameHeaderSize {
		return 0
	}
	payloadSize := int(binary.BigEndian.Uint32(frames))
	if payloadSize == 0 || payloadSize > MaxPayloadSize || frameHeaderSize+payloadSize > len(frames) {
		return 0
	}
	return frameHeaderSize + payloadSize
}

// measureFrames returns the size of the longest run of whole frames within maxBytes.
func measureFrames(frames []byte, maxBytes int) int {
	total := 0
	for {
		size := measureFrame(frames[total:])
		if size == 0 || total+size > maxBytes {
			return total
		}
		total += size
	}
}

// DecodeFrame validates the first frame of frames, which starts at the log
// offset offset, and returns its payload and its size.
func DecodeFrame(frames []byte, offset uint64) (payload []byte, size int, err error) {
	size = measureFrame(frames)
	if size == 0 || xxh3.HashSeed(frames[frameHeaderSize:size], offset) != binary.BigEndian.Uint64(frames[4:]) {
		return nil, 0, fmt.Errorf("%w at offset %d", ErrCorruptFrame, offset)
	}
	return frames[frameHeaderSize:size], size, nil
}

// MeasureValidFrames returns the size of the longest valid prefix of frames, which starts at offset.
func MeasureValidFrames(frames []byte, offset uint64) int {
	total := 0
	for total < len(frames) {
		_, size, err := DecodeFrame(frames[total:], offset+uint64(total))
		if err != nil {
			break
		}
		total += size
	}
	return total
}
