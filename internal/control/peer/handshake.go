package peer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// greetingTimeout bounds the first call of a handshake, which needs no store request.
	greetingTimeout  = 2 * time.Second
	handshakeTimeout = 30 * time.Second
	// refusalLifetime limits the store requests that a node of another store causes.
	refusalLifetime = 2 * time.Second
	challengePrefix = "probes/challenge-"
)

// ErrOtherStore reports a node that does not see what this node writes to its store.
var ErrOtherStore = errors.New("it uses another store than this node, such as the original or a copy of this node's bucket")

// ErrOtherStoreInUse is ErrOtherStore for a node that has passed its own checks, and so writes to that store.
var ErrOtherStoreInUse = fmt.Errorf("%w, and has joined the cluster there", ErrOtherStore)

// ErrUnrelatedStore is ErrOtherStore for a node of another cluster or store epoch, or one that no
// cluster record has admitted. Such a node says nothing about this node's store.
var ErrUnrelatedStore = fmt.Errorf("%w, and is no member of this node's cluster", ErrOtherStore)

const handshakeMethod Method[handshakeRequest, handshakeResponse] = "handshake"

type handshakeRequest struct {
	// Locations holds the caller's id, then its earlier ones, by which the receiver may know it.
	Locations []LocationID `json:"locations"`
	// Challenge, if set, completes the key of an object that the caller has just written.
	Challenge string `json:"challenge,omitempty"`
	// Cluster is the argument of the caller's SetCluster.
	Cluster string `json:"cluster,omitempty"`
}

type handshakeResponse struct {
	IsAdmitted bool `json:"admitted"`
	// Location is set if the caller is proved to use the receiver's store.
	Location LocationID `json:"location,omitempty"`
	Process  LocationID `json:"process"`
	// HasJoined is set for a caller that is not proved, once the receiver has accepted its own store.
	HasJoined bool `json:"joined,omitempty"`
	// IsUnrelated is set for a caller that is not proved, unless the receiver may be of the caller's cluster.
	IsUnrelated bool `json:"unrelated,omitempty"`
}

// handshakeResult is the last conclusive handshake with an address.
type handshakeResult struct {
	err     error
	endTime time.Time
}

func (l *Location) answerHandshake(ctx context.Context, request handshakeRequest) (handshakeResponse, error) {
	if len(request.Locations) == 0 {
		return handshakeResponse{}, failure.Errorf(failure.InvalidRequest, "the handshake has no location id")
	}
	if l.isOtherCluster(request.Cluster) {
		return handshakeResponse{Process: l.processID, IsUnrelated: true}, nil
	}
	isProved := slices.ContainsFunc(request.Locations, l.isProved)
	if !isProved && request.Challenge != "" {
		_, err := l.store.Head(ctx, challengePrefix+request.Challenge)
		if isProved = err == nil; !isProved && !errors.Is(err, objectstore.ErrNotFound) {
			return handshakeResponse{}, failure.Errorf(failure.Unavailable, "read the caller's challenge: %w", err)
		}
	}
	if !isProved {
		return handshakeResponse{
			IsAdmitted: l.admitsCaller(request.Locations[0]), Process: l.processID, HasJoined: l.hasJoined.Load(),
			IsUnrelated: l.getCluster() == "",
		}, nil
	}
	l.addProvedID(request.Locations[0])
	return handshakeResponse{IsAdmitted: true, Location: l.GetID(), Process: l.processID}, nil
}

// Connect returns nil once the node at address has admitted this one, and ErrOtherStore if it uses another
// store. No other request precedes it.
func (c *Client) Connect(ctx context.Context, address Address) error {
	if value, found := c.handshakeResults.Load(address); found {
		if result, _ := value.(handshakeResult); result.err == nil || time.Since(result.endTime) < refusalLifetime {
			return result.err
		}
	}
	handshake := c.handshakes.DoChan(address.Node+" "+address.URL, func() (any, error) {
		// With a slow store, the handshake must outlast the probe that started it.
		ctx, cancel := context.WithTimeout(c.lifetime, handshakeTimeout)
		defer cancel()
		err := c.performHandshake(ctx, address)
		if err == nil || errors.Is(err, ErrOtherStore) {
			c.handshakeResults.Store(address, handshakeResult{err: err, endTime: time.Now()})
		}
		return nil, err
	})
	select {
	case result := <-handshake:
		return result.Err
	case <-ctx.Done():
		return fmt.Errorf("wait for the handshake: %w", context.Cause(ctx))
	}
}

// IsOtherProcessAt reports whether a process other than this one answers as the node of address.
func (c *Client) IsOtherProcessAt(ctx context.Context, address Address) bool {
	response, err := c.sendGreeting(ctx, address)
	return err == nil && response.Process != "" && response.Process != c.location.processID
}

func (c *Client) sendGreeting(ctx context.Context, address Address) (handshakeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	return c.sendHandshake(ctx, address, "")
}

func (c *Client) sendHandshake(ctx context.Context, address Address, challenge string) (handshakeResponse, error) {
	request := handshakeRequest{Locations: c.location.getHistory(), Challenge: challenge, Cluster: c.location.getCluster()}
	return handshakeMethod.callRepeatable(ctx, c, address, request, c.options.Transport.RoundTrip)
}

func (c *Client) performHandshake(ctx context.Context, address Address) error {
	response, err := c.sendGreeting(ctx, address)
	if err == nil && !response.IsAdmitted {
		challenge := rand.Text()
		err = c.withTemporaryObjects(ctx, []string{challengePrefix + challenge}, func() (err error) {
			response, err = c.sendHandshake(ctx, address, challenge)
			return err
		})
	}
	switch {
	case err != nil:
		return err
	case !response.IsAdmitted && response.IsUnrelated:
		return ErrUnrelatedStore
	case !response.IsAdmitted && response.HasJoined:
		return ErrOtherStoreInUse
	case !response.IsAdmitted:
		return ErrOtherStore
	case response.Location != "":
		c.location.addProvedID(response.Location)
	}
	return nil
}

// withTemporaryObjects runs use while the objects at keys exist.
func (c *Client) withTemporaryObjects(ctx context.Context, keys []string, use func() error) error {
	store := c.location.store
	defer func() {
		go func() {
			ctx, cancel := context.WithTimeout(c.lifetime, handshakeTimeout)
			defer cancel()
			_ = deletion.DeleteDisposable(ctx, store, keys...) // The age sweep deletes an object that remains.
		}()
	}()
	for _, key := range keys {
		if _, err := store.Put(ctx, key, []byte(key), objectstore.PutOptions{}); err != nil {
			return failure.Errorf(failure.Unavailable, "write the challenge of a handshake: %w", err)
		}
	}
	return use()
}
