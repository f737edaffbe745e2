package gateway

import (
	"io"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/sourceapi"
)

// bufferSourceBody reads the binary body of an agent's call, whose memory counts like that of a SQL request.
func (g *Gateway) bufferSourceBody(c *Call) error {
	length := c.Request.ContentLength
	if length < 0 {
		return failure.Errorf(failure.InvalidRequest, "the request has no Content-Length")
	} else if length > sourceapi.MaxBodyBytes {
		return NewTooLargeError(sourceapi.MaxBodyBytes)
	}
	c.Memory = g.Resources.Memory.NewAllowance(c.GetOwner(), bulkRequestBytes)
	if err := c.Memory.Charge(length); err != nil {
		return err
	}
	c.Body = make([]byte, length)
	_, err := io.ReadFull(&bodyReader{call: c, limit: length}, c.Body)
	return err
}
