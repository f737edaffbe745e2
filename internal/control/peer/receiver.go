package peer

import (
	"context"
)

// HandleWith makes server answer method with handler, on the receiver that getReceiver returns at each call.
func HandleWith[Receiver, Request, Response any](
	server *Server, getReceiver func() (Receiver, error),
	method Method[Request, Response], handler func(Receiver, context.Context, Request) (Response, error),
) {
	method.Handle(server, func(ctx context.Context, request Request) (response Response, err error) {
		receiver, err := getReceiver()
		if err != nil {
			return response, err
		}
		return handler(receiver, ctx, request)
	})
}
