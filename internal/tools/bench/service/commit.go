package service

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/workload"
)

type commitBuffers struct {
	body, request []byte
	response      bytes.Buffer
}

var commitBufferPool = sync.Pool{New: func() any { return new(commitBuffers) }}

// Commit implements load.Target with one Hrana request. Over HTTP it goes to a random node
// if its entry node accepts no connection.
func (s *Service) Commit(ctx context.Context, tenant string, statements []workload.Statement) (uint64, error) {
	if s.Transport == TransportWebSocket {
		client, err := s.NewClient(ctx, tenant)
		if err != nil {
			return 0, err
		}
		defer client.Close()
		return client.CommitBatch(ctx, statements)
	}
	buffers := commitBufferPool.Get().(*commitBuffers)
	defer commitBufferPool.Put(buffers)
	buffers.body = append(appendBatch(append(buffers.body[:0], `{"requests":[`...), statements), `,{"type":"close"}]}`...)
	sendTo := func(target *Node) error { return s.postPipeline(ctx, &target.pool, tenant, buffers) }
	if err := s.CallReachableNode(s.selectEntry(tenant), sendTo); err != nil {
		return 0, err
	}
	return parseCommitResponse(buffers.response.Bytes())
}

func (s *Service) postPipeline(ctx context.Context, pool *connectionPool, tenant string, buffers *commitBuffers) error {
	buffers.request = fmt.Appendf(buffers.request[:0], "POST /db/%s/v3/pipeline HTTP/1.1\r\nHost: %s\r\n"+
		"Authorization: Bearer %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n",
		tenant, pool.address.Host, s.info.AdminToken, len(buffers.body))
	buffers.request = append(buffers.request, buffers.body...)
	return pool.sendRequest(ctx, buffers.request, &buffers.response)
}

// appendBatch encodes a batch in which each step runs only if the previous one succeeded.
func appendBatch(body []byte, statements []workload.Statement) []byte {
	body = append(body, `{"type":"batch","batch":{"steps":[{"stmt":{"sql":"BEGIN IMMEDIATE"}}`...)
	for index, statement := range statements {
		body = appendStep(body, index, statement)
	}
	return append(appendStep(body, len(statements), workload.Statement{SQL: "COMMIT"}), `]}}`...)
}

func appendStep(body []byte, previousStep int, statement workload.Statement) []byte {
	body = strconv.AppendInt(append(body, `,{"condition":{"type":"ok","step":`...), int64(previousStep), 10)
	return append(appendStatement(append(body, `},"stmt":`...), statement), '}')
}

func appendStatement(body []byte, statement workload.Statement) []byte {
	body, _ = jsontext.AppendQuote(append(body, `{"sql":`...), statement.SQL) // Workloads are valid UTF-8.
	body = append(body, `,"args":[`...)
	for index, argument := range statement.Arguments {
		if index > 0 {
			body = append(body, ',')
		}
		if text, isText := argument.(string); isText {
			body, _ = jsontext.AppendQuote(append(body, `{"type":"text","value":`...), text)
		} else {
			body = strconv.AppendInt(append(body, `{"type":"integer","value":"`...), argument.(int64), 10)
			body = append(body, '"')
		}
		body = append(body, '}')
	}
	return append(body, `]}`...)
}

// parseCommitResponse returns the txid of the last step. A quote
// inside a JSON string is escaped, so a search for a member name finds only that member.
func parseCommitResponse(body []byte) (uint64, error) {
	const codePrefix, txidPrefix = `"code":"`, `"replication_index":"`
	if _, rest, hasError := bytes.Cut(body, []byte(codePrefix)); hasError {
		code, _, _ := bytes.Cut(rest, []byte(`"`))
		return 0, failure.Errorf(failure.Code(code), "response %.2000s", body)
	}
	if offset := bytes.LastIndex(body, []byte(txidPrefix)); offset >= 0 {
		digits, _, _ := bytes.Cut(body[offset+len(txidPrefix):], []byte(`"`))
		if txid, err := strconv.ParseUint(string(digits), 10, 64); err == nil {
			return txid, nil
		}
	}
	return 0, failure.Errorf(failure.OutcomeUnknown, "the response has no replication_index: %.200q", body)
}
