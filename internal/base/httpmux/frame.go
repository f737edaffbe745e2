// Package httpmux carries concurrent HTTP requests with small bodies over one connection between trusted
// ends. Unlike HTTP/1.1 or Go's HTTP/2, it sends and receives many of them with one system call.
package httpmux

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/coalesce"
)

const (
	// MaxBodyBytes bounds the body of a request, and the part of a response's body in one frame.
	MaxBodyBytes  = 64 << 10
	maxFrameBytes = 1 << 20
	// windowFrameCount frames of a response may be unread, so that a slow reader delays no other request.
	windowFrameCount = 8
	frameHeaderBytes = 13
	readBufferBytes  = 32 << 10
)

// A frame is the length of its payload (4 bytes), its kind (1), the id of its request (8) and the payload.
type frameKind byte

const (
	// frameRequest has the method, the URI, the header and the body.
	frameRequest frameKind = iota + 1
	frameCancel
	// frameCredit lets the server send one more frameData.
	frameCredit
	// frameData is a part of a response, and frameEnd its last part. The first part starts with the status and header.
	frameData
	frameEnd
	// frameAbort ends an incomplete response.
	frameAbort
	// frameRefusal answers a request that reached no handler, because the server is stopping.
	frameRefusal
)

type frame struct {
	kind    frameKind
	id      uint64
	payload []byte
}

// framedConn has no limit on its queue: its users bound their requests, and the window each response.
type framedConn struct {
	*coalesce.Conn
	reader *bufio.Reader
}

func newFramedConn(connection net.Conn) framedConn {
	return framedConn{coalesce.NewConn(connection, math.MaxInt), bufio.NewReaderSize(connection, readBufferBytes)}
}

// frameMemory holds a typical frame until sendBuffer has copied it.
type frameMemory [4 << 10]byte

var frameMemories = sync.Pool{New: func() any { return new(frameMemory) }}

// beginFrame returns a buffer for sendBuffer, to which the payload is appended.
func (m *frameMemory) beginFrame() []byte { return m[:frameHeaderBytes] }

func (c framedConn) sendBuffer(kind frameKind, id uint64, buffer []byte) error {
	binary.BigEndian.PutUint32(buffer, uint32(len(buffer)-frameHeaderBytes))
	buffer[4] = byte(kind)
	binary.BigEndian.PutUint64(buffer[5:], id)
	_, err := c.Write(buffer)
	return err
}

// sendSignal sends a frame without a payload. If that fails, so does the next read.
func (c framedConn) sendSignal(kind frameKind, id uint64) {
	_ = c.sendBuffer(kind, id, make([]byte, frameHeaderBytes))
}

func (c framedConn) readFrame() (frame, error) {
	header, err := c.reader.Peek(frameHeaderBytes)
	if err != nil {
		return frame{}, err
	}
	length := binary.BigEndian.Uint32(header)
	if length > maxFrameBytes {
		return frame{}, fmt.Errorf("%w: a frame has %d bytes, expected at most %d", chain.ErrMalformed, length, maxFrameBytes)
	}
	next := frame{kind: frameKind(header[4]), id: binary.BigEndian.Uint64(header[5:]), payload: make([]byte, length)}
	_, _ = c.reader.Discard(frameHeaderBytes) // They are buffered.
	_, err = io.ReadFull(c.reader, next.payload)
	return next, err
}

func appendString(buffer []byte, text string) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(text))), text...)
}

func readBytes(decoder *chain.Decoder) []byte { return decoder.ReadBytes(decoder.ReadCount(1)) }

// appendHeader appends pairs of a name and a value, and then an empty name.
func appendHeader(buffer []byte, header http.Header) []byte {
	for name, values := range header {
		for _, value := range values {
			buffer = appendString(appendString(buffer, name), value)
		}
	}
	return appendString(buffer, "")
}

// cutHeader returns the header at the start of data, whose strings share one allocation, and the rest of data.
func cutHeader(data []byte) (header http.Header, rest []byte, err error) {
	count, decoder := 0, chain.NewDecoder(data)
	for ; len(readBytes(decoder)) > 0; count++ {
		readBytes(decoder)
	}
	if decoder.Err() != nil {
		return nil, nil, decoder.Err()
	}
	text := string(data[:len(data)-decoder.Len()])
	decoder = chain.NewDecoder(data)
	readText := func() string {
		length := len(readBytes(decoder))
		end := len(data) - decoder.Len()
		return text[end-length : end]
	}
	header, values := make(http.Header, count), make([]string, count)
	for index := range values {
		name := readText()
		if values[index] = readText(); header[name] == nil {
			header[name] = values[index : index+1 : index+1]
		} else {
			header[name] = append(header[name], values[index])
		}
	}
	return header, data[len(text):], nil
}
