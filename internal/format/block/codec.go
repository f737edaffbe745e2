package block

import (
	"sync"

	"github.com/klauspost/compress/zstd"
)

// decoderPadding is the spare output capacity that lets zstd copy 16 bytes at a time.
const decoderPadding = 64

// encoders is a pool, not one shared Encoder, so that shipping never waits for
// an encoder that background work holds.
var encoders = sync.Pool{New: func() any {
	return mustCreate(zstd.NewWriter(nil,
		zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderCRC(false),
		zstd.WithWindowSize(1<<20)))
}}

var decoder = mustCreate(zstd.NewReader(nil,
	zstd.WithDecoderConcurrency(0),
	zstd.WithDecodeAllCapLimit(true),
	zstd.WithDecoderMaxMemory(MaxRawSize)))

func compress(dst, raw []byte) []byte {
	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	return encoder.EncodeAll(raw, dst)
}

// mustCreate panics on err, which only invalid constant options can cause.
func mustCreate[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
