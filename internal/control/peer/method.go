package peer

import (
	"context"
	"encoding"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"bilberry.dev/bilberry/internal/base/delivery"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// maxRequestBytes admits any stored record in base64, because a request may carry a manifest or a part of a stream's index.
// Server reads a body only from a caller that has presented the cluster's secret.
const maxRequestBytes = objectstore.MaxObjectSize / 2 * 3

// Method is the name and the types of a call. They are sent as JSON, unless Response has a binary encoding.
type Method[Request, Response any] string

// Call invokes a method that is safe to repeat on the node at address. A transport error is failure.Unavailable.
func (m Method[Request, Response]) Call(ctx context.Context, client *Client, address Address, request Request) (Response, error) {
	return m.callRepeatable(ctx, client, address, request, func(httpRequest *http.Request) (*http.Response, error) {
		return client.sendAdmitted(httpRequest, address, client.options.Transport.RoundTrip)
	})
}

func (m Method[Request, Response]) callRepeatable(
	ctx context.Context, client *Client, address Address, request Request, send sendFunc,
) (result Response, err error) {
	httpRequest, err := m.encodeRequest(ctx, client, address, request)
	if err != nil {
		return result, err
	}
	// This makes the transport retry when a pooled connection turns out to be closed.
	httpRequest.Header["Idempotency-Key"] = nil
	if progress.IsSubscribed(ctx) {
		httpRequest = subscribeToProgress(httpRequest)
	}
	response, err := send(httpRequest)
	if remote, ok := errors.AsType[*failure.Error](err); ok && remote.Code == failure.Unauthorized {
		return result, remote
	}
	if err != nil {
		return result, failure.Errorf(failure.Unavailable, "call %s on node %s: %w", m, address.Node, err)
	}
	defer response.Body.Close()
	return m.decodeResponse(response, address)
}

// CallOnce invokes a method that must not be repeated, and passes its progress to the progress.Func of ctx.
// The error wraps delivery.ErrNotSent if the method did not run, and is failure.OutcomeUnknown if the reply was lost.
func (m Method[Request, Response]) CallOnce(
	ctx context.Context, client *Client, address Address, request Request,
) (result Response, err error) {
	httpRequest, err := m.encodeRequest(ctx, client, address, request)
	if err != nil {
		return result, err
	}
	response, err := delivery.SendRequest(client.NewTransport(address), subscribeToProgress(httpRequest))
	if err != nil {
		return result, err
	}
	defer response.Body.Close()
	switch result, err = m.decodeResponse(response, address); {
	case errors.Is(err, errUnknownMethod):
		err = failure.Errorf(failure.Unavailable, "%w: %w", delivery.ErrNotSent, err)
	case errors.Is(err, errUnreadableReply):
		err = delivery.NewLostResponseError(httpRequest, err)
	}
	return result, err
}

func (m Method[Request, Response]) encodeRequest(
	ctx context.Context, client *Client, address Address, request Request,
) (*http.Request, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	return client.newRequest(ctx, address, PathPrefix+string(m), body)
}

func (m Method[Request, Response]) decodeResponse(response *http.Response, address Address) (result Response, err error) {
	if response.StatusCode != http.StatusOK {
		return result, decodeError(response, address)
	}
	if err := readResult(response.Body, &result); err != nil {
		return result, failure.Errorf(failure.Unavailable, "%w of node %s to %s: %w", errUnreadableReply, address.Node, m, err)
	}
	return result, nil
}

// Handle makes server answer the method with handler.
func (m Method[Request, Response]) Handle(server *Server, handler func(context.Context, Request) (Response, error)) {
	server.mux.HandleFunc("POST "+PathPrefix+string(m), func(writer http.ResponseWriter, httpRequest *http.Request) {
		var request Request
		body, err := io.ReadAll(http.MaxBytesReader(writer, httpRequest.Body, maxRequestBytes))
		if err == nil {
			err = json.Unmarshal(body, &request)
		}
		if err != nil {
			writeJSON(writer, http.StatusBadRequest, failure.Errorf(failure.InvalidRequest, "decode the %s request: %w", m, err))
			return
		}
		var response Response
		runWithProgress(writer, httpRequest, func(ctx context.Context) { response, err = handler(ctx, request) })
		if err != nil {
			writeJSON(writer, http.StatusUnprocessableEntity, failure.From(err))
			return
		}
		writeResult(writer, response)
	})
}

func writeResult(writer http.ResponseWriter, result any) {
	marshaler, isBinary := result.(encoding.BinaryMarshaler)
	if !isBinary {
		writeJSON(writer, http.StatusOK, result)
	} else if data, err := marshaler.MarshalBinary(); err != nil {
		writeJSON(writer, http.StatusInternalServerError, failure.From(err))
	} else {
		writer.Header().Set("Content-Type", "application/octet-stream")
		_, _ = writer.Write(data) // The caller sees a truncated reply.
	}
}

func readResult(body io.Reader, result any) error {
	unmarshaler, isBinary := result.(encoding.BinaryUnmarshaler)
	if !isBinary {
		return json.NewDecoder(body).Decode(result)
	}
	data, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	return unmarshaler.UnmarshalBinary(data)
}
