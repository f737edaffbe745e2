package peer

import (
	"context"
	"crypto/rand"
)

// IsUnrelatedTo reports whether the process at address and its data directory know none of formerIDs.
// It is false without formerIDs, and for a release that keeps none.
func (c *Client) IsUnrelatedTo(ctx context.Context, address Address, formerIDs []LocationID) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	// Only a caller with an unproved id gets this answer.
	request := handshakeRequest{Locations: []LocationID{LocationID(rand.Text())}, FormerLocations: formerIDs}
	response, err := handshakeMethod.callRepeatable(ctx, c, address, request, c.options.Transport.RoundTrip)
	return response.IsUnrelated, err
}
