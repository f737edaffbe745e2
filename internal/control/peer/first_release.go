package peer

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"strings"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

// maxListingCount is how often a listing, which may be stale, must lack the challenge.
const maxListingCount = 3

// challengeFirstRelease proves that a node which has no handshake uses this node's store. Such a node lists
// tenants even while it starts, without any other effect. It shows no entry for a name without a binding,
// but does return that name as the cursor of the next page, so the challenge is two such names.
func (c *Client) challengeFirstRelease(ctx context.Context, address Address) error {
	cursor := "challenge-" + strings.ToLower(rand.Text())
	first, second := cursor+"a", cursor+"b"
	return c.withTemporaryObjects(ctx, []string{"names/" + first + "/challenge", "names/" + second + "/challenge"}, func() error {
		for range maxListingCount {
			if next, err := c.fetchNextCursor(ctx, address, cursor); err != nil || next == first {
				return err
			}
		}
		return ErrOtherStore
	})
}

func (c *Client) fetchNextCursor(ctx context.Context, address Address, cursor string) (string, error) {
	request, err := c.newRequest(ctx, address, "/v1/tenants?limit=1&cursor="+cursor, nil)
	if err != nil {
		return "", err
	}
	request.Method = http.MethodGet
	response, err := c.options.Transport.RoundTrip(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return "", decodeError(response, address)
	}
	var page adminapi.TenantList
	err = json.NewDecoder(response.Body).Decode(&page)
	return page.NextCursor, err
}
