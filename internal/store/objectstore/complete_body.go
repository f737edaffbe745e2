package objectstore

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
)

type completeBodiesKey struct{}

// withCompleteBodies makes the reads under ctx keep no byte of a response that fails, since it may end in the server's error message.
func withCompleteBodies(ctx context.Context) context.Context {
	return context.WithValue(ctx, completeBodiesKey{}, true)
}

func needsCompleteBodies(ctx context.Context) bool { return ctx.Value(completeBodiesKey{}) != nil }

// completeBody returns no byte until its ReadCloser has ended without an error, and with as many bytes as contentRange states.
type completeBody struct {
	io.ReadCloser
	contentRange string
	content      *bytes.Reader
	err          error
}

func (b *completeBody) Read(buffer []byte) (int, error) {
	if b.content == nil {
		var data []byte
		data, b.err = io.ReadAll(http.MaxBytesReader(nil, b.ReadCloser, MaxObjectSize))
		b.content = bytes.NewReader(data)
		var firstOffset, lastOffset int64
		_, parseErr := fmt.Sscanf(b.contentRange, "bytes %d-%d", &firstOffset, &lastOffset)
		if b.err == nil && parseErr == nil && int64(len(data)) != lastOffset-firstOffset+1 {
			b.err = io.ErrUnexpectedEOF
		}
	}
	if b.err != nil {
		return 0, b.err
	}
	return b.content.Read(buffer)
}
