package block

import (
	"sync"

	"github.com/klauspost/compress/zstd"
)

// decoderPadding is the spare output capacity that lets zstd copy 16 bytes at a time.
const decoderPadding = 64

// The encoders are pools, not shared Encoders, so that shipping never waits for
// an encoder that background work holds.
var (
	encoders = newEncoderPool()
	// layerEncoders also code bytes without any match, such as a column of txids or of full-text postings.
	layerEncoders = newEncoderPool(zstd.WithAllLitEntropyCompression(true))
)

func newEncoderPool(options ...zstd.EOption) *sync.Pool {
	options = append(options, zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<20))
	return &sync.Pool{New: func() any { return mustCreate(zstd.NewWriter(nil, options...)) }}
}

var decoder = mustCreate(zstd.NewReader(nil,
	zstd.WithDecoderConcurrency(0),
	zstd.WithDecodeAllCapLimit(true),
	zstd.WithDecoderMaxMemory(MaxRawSize)))

func compress(dst, raw []byte, kind Kind) []byte {
	if len(raw) == 0 {
		return dst
	}
	pool := encoders
	if kind >= Runs {
		pool = layerEncoders
	}
	encoder := pool.Get().(*zstd.Encoder)
	defer pool.Put(encoder)
	return encoder.EncodeAll(raw, dst)
}

// mustCreate panics on err, which only invalid constant options can cause.
func mustCreate[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
