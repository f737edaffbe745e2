package emulatortest

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
)

const checksumHeader = "X-Amz-Checksum-Crc32c"

// EchoingProxy makes an in-process emulator a store that echoes the checksum of an upload without validating it.
type EchoingProxy struct {
	Base http.RoundTripper
	// CorruptedKeyPart selects the uploads of which the first has a bit flipped.
	CorruptedKeyPart string
	HasCorrupted     atomic.Bool
}

// RoundTrip implements http.RoundTripper.
func (p *EchoingProxy) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method != http.MethodPut || request.ContentLength == 0 {
		return p.Base.RoundTrip(request)
	}
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	if strings.Contains(request.URL.Path, p.CorruptedKeyPart) && !p.HasCorrupted.Swap(true) {
		body[len(body)/2] ^= 1
	}
	forwarded := request.Clone(request.Context())
	forwarded.Body = io.NopCloser(bytes.NewReader(body))
	forwarded.Header.Del(checksumHeader)
	response, err := p.Base.RoundTrip(forwarded)
	if err == nil {
		response.Header.Set(checksumHeader, request.Header.Get(checksumHeader))
	}
	return response, err
}
