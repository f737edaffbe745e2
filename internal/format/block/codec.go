package block

import (
	"sync"

	"github.com/klauspost/compress/zstd"
)

// decoderPadding is the spare output capacity that lets zstd copy 16 bytes at a time.
const decoderPadding = 64

// Effort selects between the speed and the size of compression. It does not affect decoding.
type Effort int

const (
	// Fastest is for data whose publication waits for it.
	Fastest Effort = iota
	// Smallest is for data that background work writes for the whole retention.
	Smallest
)

// encoders are pools, not shared Encoders, so that shipping never waits for
// an encoder that background work holds.
var encoders = [...]*sync.Pool{
	Fastest:  newEncoderPool(zstd.WithEncoderLevel(zstd.SpeedFastest)),
	Smallest: newEncoderPool(zstd.WithEncoderLevel(zstd.SpeedDefault), zstd.WithAllLitEntropyCompression(true)),
}

func newEncoderPool(options ...zstd.EOption) *sync.Pool {
	options = append(options, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<20))
	return &sync.Pool{New: func() any { return mustCreate(zstd.NewWriter(nil, options...)) }}
}

var decoder = mustCreate(zstd.NewReader(nil,
	zstd.WithDecoderConcurrency(0),
	zstd.WithDecodeAllCapLimit(true),
	zstd.WithDecoderMaxMemory(MaxRawSize)))

func compress(dst, raw []byte, effort Effort) []byte {
	if len(raw) == 0 {
		return dst
	}
	encoder := encoders[effort].Get().(*zstd.Encoder)
	defer encoders[effort].Put(encoder)
	return encoder.EncodeAll(raw, dst)
}

// mustCreate panics on err, which only invalid constant options can cause.
func mustCreate[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
