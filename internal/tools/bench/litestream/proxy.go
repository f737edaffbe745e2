package litestream

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/server/client"
)

// The layout of an LTX file's header. All fields are big-endian.
const (
	ltxMagic           = "LTX1"
	ltxPageSizeOffset  = 8
	ltxTimestampOffset = 32
	ltxWALStartOffset  = 48
	ltxWALSizeOffset   = 56
	ltxSaltOffset      = 64
	ltxHeaderBytes     = 100
	// ltxSearchBytes leaves room for a chunk header of the aws-chunked encoding.
	ltxSearchBytes = 256
)

// ltxKeyPattern captures the tenant, the level and the first Litestream txid.
var ltxKeyPattern = regexp.MustCompile(`/litestream/([^/]+)/000(\d)/0*([0-9a-f]+)-[0-9a-f]+\.ltx$`)

// upload describes one LTX file.
type upload struct {
	tenant     string
	level      int
	isFullCopy bool
	sizeBytes  int64
	end        walPosition
}

// uploadProxy forwards Litestream's requests to the emulator and reports each completed upload.
// Litestream has no public position in terms of commits, and polling the store would add requests and latency.
type uploadProxy struct {
	endpoint   string
	server     *http.Server
	transport  http.RoundTripper
	onComplete func(upload)
	// fullCopyBytes counts the uploads of files that start at Litestream's first txid.
	fullCopyBytes atomic.Int64

	mutex sync.Mutex
	// incomplete holds the multipart uploads in progress, by path.
	incomplete map[string]upload
}

func startUploadProxy(emulatorURL string, onComplete func(upload)) (*uploadProxy, error) {
	target, err := url.Parse(emulatorURL)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	forwarder := httputil.NewSingleHostReverseProxy(target)
	p := &uploadProxy{
		endpoint: "http://" + listener.Addr().String(), server: &http.Server{Handler: forwarder},
		transport: client.NewTransport(nil), onComplete: onComplete, incomplete: map[string]upload{},
	}
	forwarder.Transport, forwarder.ErrorLog = p, slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn)
	go func() { _ = p.server.Serve(listener) }() // It returns when the server is closed.
	return p, nil
}

// RoundTrip implements http.RoundTripper.
func (p *uploadProxy) RoundTrip(request *http.Request) (*http.Response, error) {
	match := ltxKeyPattern.FindStringSubmatch(request.URL.Path)
	if match == nil || request.Body == nil {
		return p.transport.RoundTrip(request)
	}
	buffered := bufio.NewReader(request.Body)
	prefix, _ := buffered.Peek(ltxSearchBytes) // A body may be shorter.
	end := parseLTXHeader(prefix)
	request = request.Clone(request.Context())
	request.Body = struct {
		io.Reader
		io.Closer
	}{buffered, request.Body}
	response, err := p.transport.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusOK {
		p.recordRequest(request, upload{tenant: match[1], level: int(match[2][0] - '0'), isFullCopy: match[3] == "1", end: end})
	}
	return response, err
}

// recordRequest handles a successful PUT of an object or a part, or the POST that completes a multipart upload.
func (p *uploadProxy) recordRequest(request *http.Request, current upload) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	path, query := request.URL.Path, request.URL.Query()
	if query.Has("uploadId") {
		current.sizeBytes = p.incomplete[path].sizeBytes
		if query.Get("partNumber") != "1" {
			current.end = p.incomplete[path].end
		}
	}
	if request.Method == http.MethodPut {
		current.sizeBytes += request.ContentLength
		if current.isFullCopy {
			p.fullCopyBytes.Add(request.ContentLength)
		}
	}
	if query.Has("partNumber") {
		p.incomplete[path] = current
		return
	}
	delete(p.incomplete, path)
	p.onComplete(current)
}

// parseLTXHeader returns the end of the captured WAL range, or the zero value if prefix has no valid header.
func parseLTXHeader(prefix []byte) walPosition {
	offset := bytes.Index(prefix, []byte(ltxMagic))
	if offset < 0 || len(prefix)-offset < ltxHeaderBytes {
		return walPosition{}
	}
	header := prefix[offset:]
	readInteger := func(offset int) int64 { return int64(binary.BigEndian.Uint64(header[offset:])) }
	frameBytes := int64(binary.BigEndian.Uint32(header[ltxPageSizeOffset:])) + walFrameHeaderBytes
	return walPosition{
		salt:       binary.BigEndian.Uint64(header[ltxSaltOffset:]),
		frameCount: (readInteger(ltxWALStartOffset) + readInteger(ltxWALSizeOffset) - walHeaderBytes) / frameBytes,
		time:       time.UnixMilli(readInteger(ltxTimestampOffset)),
	}
}
