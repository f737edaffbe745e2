package hrana

import (
	"context"
	"net/http"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
)

// The response to a Message has these headers, beside the body for the client.
const (
	batonHeader = "Bilberry-Baton"
	// fallbackHeader has the portable baton from which the stream continues if it loses its transaction.
	fallbackHeader = "Bilberry-Fallback-Baton"
	// unstartedHeader reports requestHandler.hasUnstartedTransaction.
	unstartedHeader = "Bilberry-Unstarted-Transaction"
	// noBoundaryHeader accompanies an open transaction. A socket's node of release 0.4 then keeps its record of a refusal.
	noBoundaryHeader = "Bilberry-No-Boundary"
)

// Message is one message of a WebSocket client. The node that has the socket keeps each stream's
// baton, so a Message is routed, authorized and limited like a request over HTTP.
type Message struct {
	// IsSequential is the verdict of the inbound.Cadence of the message's stream.
	IsSequential bool

	encoding Encoding
	// data is empty in the close_stream that follows a disconnection.
	data  []byte
	baton string
	// usedSQL is the part of the socket's stored SQL to which request refers.
	usedSQL map[int32]string

	isHello                       bool
	token                         string
	requestID, streamID, cursorID int32
	maxCount                      uint32
	request                       streamRequest
	resultCount                   int

	caller *SocketCaller
	memory resource.Allowance
	// pongCount is that of the socket when the message arrived.
	pongCount   uint64
	arrivalTime time.Time
	// end, if not nil, is the result of SocketOptions.BeginMessage.
	end func()
}

// resolveStoredSQL replaces the ids that stored has by their texts.
func (m *Message) resolveStoredSQL(stored map[int32]string) {
	resolve := func(sql *sqlReference) {
		if text, found := stored[sql.id]; found && sql.hasID && !sql.hasText {
			if m.usedSQL == nil {
				m.usedSQL = map[int32]string{}
			}
			m.usedSQL[sql.id] = text
			*sql = sqlReference{text: text, hasText: true}
		}
	}
	resolve(&m.request.statement.sql)
	for index := range m.request.steps {
		resolve(&m.request.steps[index].statement.sql)
	}
}

// MaxForwardingBytes bounds what Encode adds to a message: stored SQL, its ids and a baton.
const MaxForwardingBytes = maxStoredSQLBytes + 64<<10

// Encode returns the body for ServeForwardedMessage on another node.
func (m *Message) Encode() []byte {
	body := append(make([]byte, 0, len(m.data)+256), byte(m.encoding))
	body = append(chain.AppendUvarints(body, uint64(len(m.baton))), m.baton...)
	body = chain.AppendUvarints(body, uint64(len(m.usedSQL)))
	for id, text := range m.usedSQL {
		body = append(chain.AppendUvarints(body, uint64(uint32(id)), uint64(len(text))), text...)
	}
	return append(body, m.data...)
}

// ServeForwardedMessage is ServeMessage for a result of Message.Encode.
func (s *Server) ServeForwardedMessage(ctx context.Context, writer http.ResponseWriter, data []byte, target Target) error {
	message, err := decodeForwardedMessage(data, target.Memory, target.Decoding)
	if err != nil {
		return err
	}
	return s.ServeMessage(ctx, writer, message, target)
}

func decodeForwardedMessage(data []byte, memory *resource.Allowance, decoding *timeslice.Task) (*Message, error) {
	decoder, stored := chain.NewDecoder(data), map[int32]string{}
	message := &Message{encoding: Encoding(decoder.ReadUvarint()), request: streamRequest{kind: "close_stream"}}
	message.baton = string(decoder.ReadBytes(decoder.ReadCount(1)))
	for range decoder.ReadCount(2) {
		id := int32(decoder.ReadUvarint32())
		stored[id] = string(decoder.ReadBytes(decoder.ReadCount(1)))
	}
	if message.data = decoder.ReadBytes(decoder.Len()); decoder.Err() != nil {
		return nil, newProtocolError(codeProtocolError, "invalid forwarded message: %v", decoder.Err())
	}
	if len(message.data) > 0 {
		if err := decodeMessage(message, memory, decoding); err != nil {
			return nil, err
		}
	}
	message.resolveStoredSQL(stored)
	return message, nil
}

// ServeMessage runs the request of message on the tenant's owner. It reports errors as ServeBody does.
func (s *Server) ServeMessage(ctx context.Context, writer http.ResponseWriter, message *Message, target Target) error {
	return s.serveDecoded(ctx, writer, message.toBody(), Format{message.encoding, message.request.kind == "open_cursor"}, target)
}

func (m *Message) toBody() *requestBody {
	body := &requestBody{baton: m.baton, requests: []streamRequest{m.request}, resultCount: m.resultCount, message: m}
	if m.request.kind == "open_cursor" {
		body.steps = m.request.steps
	}
	return body
}
